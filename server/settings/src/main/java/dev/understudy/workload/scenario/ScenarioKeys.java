package dev.understudy.workload.scenario;

import static dev.understudy.env.Nanos.MILLISECOND;
import static dev.understudy.env.Nanos.SECOND;
import static dev.understudy.workload.scenario.Form.FLAG;
import static dev.understudy.workload.scenario.Form.LONGEST_NANOS;
import static dev.understudy.workload.scenario.Form.SIZE;
import static dev.understudy.workload.scenario.Form.TARGETS;
import static dev.understudy.workload.scenario.Form.TIME;
import static dev.understudy.workload.scenario.Form.choice;
import static dev.understudy.workload.scenario.Form.range;
import static dev.understudy.workload.scenario.Form.real;
import static dev.understudy.workload.scenario.Form.size;
import static dev.understudy.workload.scenario.Form.time;
import static dev.understudy.workload.scenario.Form.weights;
import static dev.understudy.workload.scenario.Form.whole;

import dev.understudy.env.Work;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Every key of a scenario file, with its limits and default. */
final class ScenarioKeys {

  static final ScenarioKey<Long> NODES = new ScenarioKey<>("nodes", whole(1, 100_000), 6L);
  static final ScenarioKey<Long> RACKS = new ScenarioKey<>("racks", whole(1, 100_000), 3L);
  static final ScenarioKey<Long> ZONES = new ScenarioKey<>("zones", whole(1, 100_000), 1L);
  static final ScenarioKey<Long> MANAGERS = new ScenarioKey<>("managers", whole(1, 9), 3L);
  static final ScenarioKey<Long> PARTITIONS =
      new ScenarioKey<>("partitions", whole(1, 10_000_000), 60L);
  static final ScenarioKey<Long> REPLICAS = new ScenarioKey<>("replicas", whole(1, 7), 3L);
  static final ScenarioKey<Long> LOOPS =
      new ScenarioKey<>("loops", whole(1, NodeIds.MAX_LOOPS), 1L);
  static final ScenarioKey<Long> NETWORK =
      new ScenarioKey<>("network_mbit", whole(1, 10_000_000), 10_000L);
  static final ScenarioKey<Long> UPLINK =
      new ScenarioKey<>("rack_uplink_mbit", whole(0, 1_000_000_000), 0L);
  static final ScenarioKey<Long> LATENCY = new ScenarioKey<>("latency", time(1000), 250_000L);
  static final ScenarioKey<Long> ZONE_LATENCY =
      new ScenarioKey<>("zone_latency", time(1000), MILLISECOND);
  static final ScenarioKey<Long> DISK_SYNC = new ScenarioKey<>("disk_sync", TIME, MILLISECOND);
  static final ScenarioKey<Long> DISK_RATE =
      new ScenarioKey<>("disk_mb_s", whole(1, 1_000_000), 400L);
  static final ScenarioKey<Long> BALLAST =
      new ScenarioKey<>("ballast", size(0, 1_000_000_000_000L), 0L);
  static final ScenarioKey<List<Long>> DISK_SIZE =
      new ScenarioKey<>("disk_size", Form.oneOrMore(SIZE), List.of(0L));
  static final List<ScenarioKey<?>> FLEET =
      List.of(
          NODES,
          RACKS,
          ZONES,
          MANAGERS,
          PARTITIONS,
          REPLICAS,
          LOOPS,
          NETWORK,
          UPLINK,
          LATENCY,
          ZONE_LATENCY,
          DISK_SYNC,
          DISK_RATE,
          BALLAST,
          DISK_SIZE);

  static final ScenarioKey<Long> USERS =
      new ScenarioKey<>("users", whole(1, 1_000_000_000), 10_000L);
  static final ScenarioKey<Double> ZIPF = new ScenarioKey<>("zipf", real(0, 10), 0.8);
  static final ScenarioKey<Long> CLIENTS = new ScenarioKey<>("clients", whole(1, 100_000), 4L);
  static final ScenarioKey<Double> RATE = new ScenarioKey<>("rate", real(0, 1e8), 1000.0);
  static final ScenarioKey<Long> IN_FLIGHT =
      new ScenarioKey<>("in_flight", whole(1, 10_000_000), 0L);
  static final ScenarioKey<Long> TIMEOUT = new ScenarioKey<>("timeout", time(MILLISECOND), 0L);
  static final ScenarioKey<Long> WARMUP = new ScenarioKey<>("warmup", TIME, SECOND);
  static final ScenarioKey<Long> DURATION =
      new ScenarioKey<>("duration", time(MILLISECOND), 10 * SECOND);
  static final ScenarioKey<List<Long>> BODY_BYTES =
      new ScenarioKey<>("body_bytes", range(4_000_000), List.of(20L, 300L));
  static final ScenarioKey<Map<String, Double>> MIX = new ScenarioKey<>("mix", weights(), Map.of());
  static final ScenarioKey<Long> KEEP = new ScenarioKey<>("keep", whole(1, 1_000_000_000), 1000L);
  static final ScenarioKey<Long> PRELOAD = new ScenarioKey<>("preload", whole(0, 100_000_000), 0L);
  static final List<ScenarioKey<?>> WORKLOAD =
      List.of(
          USERS,
          ZIPF,
          CLIENTS,
          RATE,
          IN_FLIGHT,
          TIMEOUT,
          WARMUP,
          DURATION,
          BODY_BYTES,
          MIX,
          KEEP,
          PRELOAD);

  static final ScenarioKey<Long> AT = new ScenarioKey<>("at", TIME, 0L);
  static final ScenarioKey<Long> BURST_FOR = new ScenarioKey<>("for", time(1), SECOND);
  static final ScenarioKey<Long> BURST_USERS = new ScenarioKey<>("users", USERS.form(), 1000L);
  static final List<ScenarioKey<?>> BURST = List.of(AT, BURST_FOR, RATE, BURST_USERS);

  static final ScenarioKey<String> SERVICE = new ScenarioKey<>("service", Form.TEXT, "");
  static final ScenarioKey<Map<String, String>> SERVICE_SETTINGS =
      new ScenarioKey<>("settings", Form.TEXTS_BY_NAME, Map.of());
  static final ScenarioKey<List<Origin.Call>> CALLS =
      new ScenarioKey<>("calls", Form.CALLS, List.of());
  static final List<ScenarioKey<?>> ORIGIN = List.of(SERVICE, SERVICE_SETTINGS, CALLS);

  static final ScenarioKey<Fault.Kind> DO =
      new ScenarioKey<>("do", choice("fault", Fault.Kind.values()), Fault.Kind.KILL);
  static final ScenarioKey<List<Target>> TARGET =
      new ScenarioKey<>("target", TARGETS, List.of(Target.parse("any:1")));
  static final ScenarioKey<Long> FOR = new ScenarioKey<>("for", TIME, Fault.NEVER);
  static final ScenarioKey<List<Target>> FROM =
      new ScenarioKey<>("from", TARGETS, List.of(Target.parse("all")));
  static final ScenarioKey<Boolean> ONE_WAY = new ScenarioKey<>("one_way", FLAG, false);
  static final ScenarioKey<Long> TO = new ScenarioKey<>("to", TIME, 0L);
  static final ScenarioKey<Boolean> RESTART_REBOOTS = new ScenarioKey<>("reboot", FLAG, false);
  static final ScenarioKey<Boolean> ROLLBACK_REBOOTS = new ScenarioKey<>("reboot", FLAG, true);
  static final ScenarioKey<Double> LOSS = new ScenarioKey<>("loss", real(0, 1), 0.0);
  static final ScenarioKey<Long> EACH = new ScenarioKey<>("each", TIME, 50_000_000L);
  static final ScenarioKey<Long> DELAY = new ScenarioKey<>("delay", TIME, 0L);
  static final ScenarioKey<Long> SYNC = new ScenarioKey<>("sync", TIME, 200 * MILLISECOND);
  static final ScenarioKey<Long> PPM = new ScenarioKey<>("ppm", whole(-900_000, 900_000), 500L);
  static final ScenarioKey<Long> BY = new ScenarioKey<>("by", time(-LONGEST_NANOS), -3600 * SECOND);
  static final ScenarioKey<Long> GAP = new ScenarioKey<>("gap", time(MILLISECOND), 3 * SECOND);
  static final ScenarioKey<Long> SHORTEST =
      new ScenarioKey<>("shortest", time(MILLISECOND), 5 * MILLISECOND);
  static final ScenarioKey<Long> LONGEST =
      new ScenarioKey<>("longest", time(MILLISECOND), 300 * MILLISECOND);
  static final ScenarioKey<Boolean> TOGETHER = new ScenarioKey<>("together", FLAG, false);
  static final List<ScenarioKey<?>> FAULT =
      List.of(
          AT,
          DO,
          TARGET,
          FOR,
          FROM,
          ONE_WAY,
          TO,
          RESTART_REBOOTS,
          LOSS,
          DELAY,
          SYNC,
          EACH,
          PPM,
          BY,
          GAP,
          SHORTEST,
          LONGEST,
          TOGETHER);

  /** The settings that real servers take. Their defaults stay with the code that they configure. */
  static final Map<String, Form<?>> SERVER_SETTINGS =
      Map.ofEntries(
          Map.entry("heartbeat", time(MILLISECOND)),
          Map.entry("lease", TIME),
          Map.entry("grace", TIME),
          Map.entry("suspicion", time(MILLISECOND)),
          Map.entry("disk_stall", time(MILLISECOND)),
          Map.entry("store", choice("store", new String[] {"memory", "disk"})),
          Map.entry("workers", whole(1, 32)),
          Map.entry("min_copies", whole(1, 2)),
          Map.entry("copysets", whole(0, 1000)),
          Map.entry("streams", whole(0, 1_000_000)),
          Map.entry("auto_streams", FLAG),
          Map.entry("regroup", whole(0, 1000)),
          Map.entry("leave_out", FLAG),
          Map.entry("id_window", time(MILLISECOND)),
          Map.entry("segment_bytes", size(1, 1L << 30)),
          Map.entry("log_bytes", SIZE),
          Map.entry("kept_log_bytes", SIZE),
          Map.entry("log_age", time(SECOND)),
          Map.entry("checkpoint_bytes", SIZE),
          Map.entry("copy_delay", TIME),
          Map.entry("turn_gap", TIME),
          Map.entry("pacing", FLAG),
          Map.entry("outbox_backlog", size(1, 1L << 40)),
          Map.entry("call_time", time(100 * MILLISECOND)),
          Map.entry("call_memory", size(32 << 20, 1L << 40)),
          Map.entry("slow_call", time(MILLISECOND)),
          Map.entry("log_keys", FLAG),
          Map.entry("traces_to", Form.TEXT),
          Map.entry("logged_by", Form.TEXT));

  private static final Map<String, Form<?>> EMULATOR_SETTINGS =
      Map.ofEntries(
          Map.entry("mixed_settings", FLAG),
          Map.entry("misbehaving", FLAG),
          Map.entry("early_reads", FLAG),
          Map.entry("companions", FLAG),
          Map.entry("store_cache", size(1, 1L << 30)),
          Map.entry("set_aside_call", TIME),
          Map.entry("cold_reads", TIME),
          Map.entry("inbox_messages", FLAG),
          Map.entry("inbox_timers", FLAG),
          Map.entry("inbox_events", FLAG),
          Map.entry("inbox_services", FLAG),
          Map.entry("consumers", FLAG),
          Map.entry("erasures", FLAG),
          Map.entry(
              "inbox_state", choice("inbox_state", new String[] {"store", "own", "key", "heap"})),
          Map.entry("recover", FLAG),
          Map.entry("backup", FLAG),
          Map.entry("compare_rows", FLAG),
          Map.entry("max_events", whole(1, 1L << 50)),
          Map.entry("disk_faults", choice("rule", new String[] {"any", "spare_one", "noticeable"})),
          Map.entry("rare_branches", real(0, 1)),
          Map.entry("cold_start", TIME),
          Map.entry("cpu_percent", whole(0, 100_000)),
          Map.entry("message_cpu", TIME));

  /** The keys of {@code [settings]}. */
  static final Map<String, Form<?>> SETTINGS = allSettings();

  private ScenarioKeys() {}

  private static Map<String, Form<?>> allSettings() {
    Map<String, Form<?>> all = new TreeMap<>(SERVER_SETTINGS);
    all.putAll(EMULATOR_SETTINGS);
    for (Work work : Work.values()) {
      all.put(work.setting(), TIME);
    }
    return Collections.unmodifiableMap(all);
  }

  /** The header of the table in which a key is valid, or null. */
  static @Nullable String tableOf(String name) {
    Predicate<List<ScenarioKey<?>>> has =
        keys -> keys.stream().anyMatch(key -> key.name().equals(name));
    return has.test(FLEET)
        ? "[fleet]"
        : has.test(WORKLOAD)
            ? "[workload]"
            : has.test(FAULT) ? "[[fault]]" : SETTINGS.containsKey(name) ? "[settings]" : null;
  }

  /** The keys that make sense for one kind of fault. */
  static List<ScenarioKey<?>> of(Fault.Kind kind) {
    List<ScenarioKey<?>> keys = new ArrayList<>(List.of(AT, DO, TARGET, FOR));
    keys.addAll(
        switch (kind) {
          case CUT -> List.of(FROM, ONE_WAY);
          case RESTART -> List.of(RESTART_REBOOTS);
          case ROLLBACK -> List.of(TO, ROLLBACK_REBOOTS);
          case BAD_NETWORK -> List.of(LOSS, DELAY);
          case SLOW_DISK -> List.of(SYNC);
          case SLOW_STORE -> List.of(EACH);
          case CLOCK_DRIFT -> List.of(PPM);
          case CLOCK_JUMP -> List.of(BY);
          case REPEATED_PAUSES -> List.of(GAP, SHORTEST, LONGEST, TOGETHER);
          default -> List.<ScenarioKey<?>>of();
        });
    return keys;
  }
}
