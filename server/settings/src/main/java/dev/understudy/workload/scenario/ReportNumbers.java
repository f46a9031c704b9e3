package dev.understudy.workload.scenario;

import java.util.List;
import java.util.stream.Stream;

/** The names of the numbers in a report, by how the parts of a load combine them. */
public final class ReportNumbers {
  public static final String UNDECIDED_KEYS = "undecided_keys";
  public static final String GOODPUT = "goodput_per_s";
  public static final String UNREAD_KEYS = "unread_keys";
  public static final String UNFINISHED_ACTIONS = "unfinished_actions";
  public static final String UNFIRED_FAULTS = "unfired_faults";

  public static final List<String> SUMMED =
      List.of(
          "acked_writes",
          "writes_per_s",
          "reads_per_s",
          GOODPUT,
          "writes_over_1s",
          "unanswered",
          "refused",
          "overloads",
          "requests_checked",
          UNDECIDED_KEYS,
          UNREAD_KEYS,
          UNFINISHED_ACTIONS);

  /** Every part of a load sees the same cluster, so these do not add up. */
  public static final List<String> OF_CLUSTER =
      List.of(
          "reconfigurations",
          "full_copies",
          "bytes_copied",
          "under_replicated_s",
          "manager_messages_per_s");

  public static final List<String> OF_EMULATOR =
      List.of(
          "events",
          "wall_s",
          "untouched_write_p99_ms",
          "settled_s",
          "refused_for_space",
          "last_refusal_for_space_s",
          "fullest_disk_percent",
          "cluster_start_s",
          "clients_start_s",
          "node_frames_per_s",
          "node_cores",
          "client_cores",
          "manager_cores",
          "node_longest_turn_ms",
          "most_held_over_mean",
          "most_led_over_mean",
          "manager_longest_turn_ms",
          "heap_mb",
          "manager_heap_kb",
          "node_heap_kb");

  public static final String LONGEST = "longest_write_wait_ms";

  /** Of parts, the worst is reported. */
  public static final List<String> OF_OVERLOADS = List.of("overload_p50_ms", "overload_p99_ms");

  /** The names that {@code [expect]} may use. */
  public static final List<String> NUMBERS =
      Stream.of(
              SUMMED,
              OF_OVERLOADS,
              OF_CLUSTER,
              List.of(LONGEST, "write_p50_ms", "write_p99_ms", "write_p999_ms", "read_p99_ms"),
              List.of(UNFIRED_FAULTS),
              OF_EMULATOR)
          .flatMap(List::stream)
          .toList();

  private ReportNumbers() {}
}
