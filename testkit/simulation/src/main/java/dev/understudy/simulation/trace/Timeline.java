package dev.understudy.simulation.trace;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Gathers a run's faults, roles, leases and notable requests, and writes them as one HTML page. */
public final class Timeline {
  /** Keeps the page small enough for a browser. Faults and requests are always kept. */
  private static final int MAX_ITEMS = 200_000;

  private final List<Item> items = new ArrayList<>();
  private final Set<String> processes = new LinkedHashSet<>();
  private final Map<String, Item> open = new HashMap<>();
  private final Map<String, Set<String>> roles = new HashMap<>();
  private final Map<Integer, Long> versions = new HashMap<>();
  private boolean truncated;

  /** A span, or a moment. */
  private static final class Item {
    final String kind;
    final String process;
    final int partition;
    final String text;
    final long start;
    long end = Long.MAX_VALUE;

    Item(String kind, String process, int partition, String text, long start) {
      this.kind = kind;
      this.process = process;
      this.partition = partition;
      this.text = text;
      this.start = start;
    }
  }

  public void onRunning(long nanos, String process, boolean running) {
    processes.add(process);
    close("down " + process, nanos);
    if (!running) {
      for (String key : roles.getOrDefault(process, Set.of())) {
        close(key, nanos);
      }
      open.put("down " + process, add("down", process, -1, "not running", nanos));
    }
  }

  /** Gives the way to end the fault. */
  public LongConsumer onFault(long nanos, String process, String text) {
    Item item = add("fault", process, -1, text, nanos);
    return end -> item.end = end;
  }

  public void onRole(long nanos, String process, int partition, String role) {
    String key = "role " + process + " " + partition;
    close(key, nanos);
    if (hasRoom()) {
      roles
          .computeIfAbsent(process.replaceFirst("[.][0-9]+$", ""), host -> new LinkedHashSet<>())
          .add(key);
      open.put(key, add("role", process, partition, role, nanos));
    }
  }

  /** Renewals that overlap make one span. */
  public void onLease(long nanos, long until, String process, String peer) {
    Item last = open.get("lease " + process + " " + peer);
    if (last != null && last.end >= nanos) {
      last.end = Math.max(nanos, until);
    } else if (until > nanos && hasRoom()) {
      Item lease = add("lease", process, -1, peer, nanos);
      lease.end = until;
      open.put("lease " + process + " " + peer, lease);
    }
  }

  public void onConfigured(long nanos, String process, Config config) {
    if (hasRoom() && versions.getOrDefault(config.partition(), 0L) < config.version()) {
      versions.put(config.partition(), config.version());
      add("config", process, config.partition(), describe(config), nanos).end = nanos;
    }
  }

  public void onNote(long nanos, String process, int partition, String text) {
    if (hasRoom()) {
      add("note", process, partition, text, nanos).end = nanos;
    }
  }

  public void onViolation(long nanos, int partition, String text) {
    add("violation", "", partition, text, nanos).end = nanos;
  }

  public void onRequest(
      long start, long end, String process, int partition, String text, boolean offending) {
    add(offending ? "offender" : "request", process, partition, text, start).end = end;
  }

  /** A configuration in a few words. */
  public static String describe(Config config) {
    Config.Evidence evidence = config.evidence();
    return "version "
        + config.version()
        + ", term "
        + config.term()
        + ", primary "
        + config.primary()
        + ", members "
        + config.members()
        + ", floor "
        + evidence.floor().index()
        + " of term "
        + evidence.floor().term()
        + listed("filling", config.filling())
        + listed("dismissed", config.dismissed())
        + listed("vouchers", evidence.vouchers())
        + (config.learners().isEmpty()
            ? ""
            : ", learners " + config.learners().stream().map(Config.Learner::node).toList())
        + (config.formers().isEmpty() ? "" : ", formers " + config.formers())
        + (config.successor() == NodeIds.NONE ? "" : ", successor " + config.successor())
        + (config.solo() == Config.Solo.FORBIDDEN ? "" : ", solo " + config.solo());
  }

  private static String listed(String name, List<Integer> nodes) {
    return nodes.isEmpty() ? "" : ", " + name + " " + nodes;
  }

  /** Writes the page. The times of the scenario count from {@code zero}, the end of the warm-up. */
  public void write(Path file, String title, long zero, long end) throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    for (Item item : items) {
      rows.add(
          List.of(
              item.kind,
              item.process,
              item.partition,
              item.text,
              item.start / 1000,
              Math.min(end, item.end) / 1000));
    }
    Map<String, Object> run =
        new TreeMap<>(
            Map.of(
                "title",
                title,
                "processes",
                processes,
                "items",
                rows,
                "zero",
                zero / 1000,
                "to",
                end / 1000,
                "truncated",
                truncated));
    // Users' text must not be able to end the script element that holds it.
    String json = new ObjectMapper().writeValueAsString(run).replace("<", "\\u003c");
    try (InputStream page =
        Objects.requireNonNull(Timeline.class.getResourceAsStream("timeline.html"))) {
      Files.writeString(
          file,
          new String(page.readAllBytes(), StandardCharsets.UTF_8).replace("RUN_AS_JSON", json));
    }
  }

  private boolean hasRoom() {
    truncated |= items.size() >= MAX_ITEMS;
    return !truncated;
  }

  private Item add(String kind, String process, int partition, String text, long start) {
    Item item = new Item(kind, process, partition, text, start);
    items.add(item);
    return item;
  }

  private void close(String key, long nanos) {
    Item item = open.remove(key);
    if (item != null) {
      item.end = nanos;
    }
  }
}
