package dev.understudy.workload.scenario;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns TOML into a checked scenario. */
final class ScenarioReader {
  static final int MAX_BYTES = 1 << 20;
  private static final int MAX_FAULTS = 10_000;
  private static final int MAX_BURSTS = 100;
  private static final TomlMapper TOML = new TomlMapper();

  private ScenarioReader() {}

  /** The mix may name only the given operations; any at all if there are none. */
  static Scenario parse(String text, Collection<String> operations) {
    String toml = text.startsWith("\uFEFF") ? text.substring(1) : text;
    return read(
        new Table(tree(toml), "", path -> "line " + new Lines(toml).of(path) + ": "), operations);
  }

  static Scenario change(Scenario scenario, String key, @Nullable Object value) {
    ObjectNode root = tree(scenario.toToml());
    int dot = key.indexOf('.');
    if (dot < 0) {
      throw new ScenarioException(Spelling.quote(key) + " needs its table, as in fleet.nodes");
    }
    ObjectNode table = root.withObjectProperty(key.substring(0, dot));
    String name = key.substring(dot + 1);
    if (value == null) {
      table.remove(name);
    } else {
      if (key.equals("workload.rate") || key.equals("workload.in_flight")) {
        table.remove(List.of(ScenarioKeys.RATE.name(), ScenarioKeys.IN_FLIGHT.name()));
      }
      JsonNode node =
          TOML.valueToTree(
              value instanceof Duration time ? Quantity.TIME.format(time.toNanos()) : value);
      table.set(name, node);
    }
    return read(new Table(root, "", path -> ""), List.of());
  }

  private static ObjectNode tree(String toml) {
    try {
      return TOML.readTree(toml) instanceof ObjectNode root ? root : TOML.createObjectNode();
    } catch (JacksonException bad) {
      throw syntaxError(toml, bad);
    }
  }

  private static ScenarioException syntaxError(String toml, JacksonException bad) {
    JsonLocation where = bad.getLocation();
    List<String> lines = toml.lines().toList();
    int number = Math.max(1, Math.min(lines.size(), where == null ? 1 : where.getLineNr()));
    // The parser notices a second definition only once it has read what follows.
    if (bad.getOriginalMessage().startsWith("Duplicate key")) {
      number = firstBadLine(lines, number);
    }
    String line = lines.get(number - 1).strip();
    String hint =
        line.matches("[^=\"]+=\\s*-?[0-9._]*\\s*\\p{L}[^\"]*")
            ? ". Text and values with units go in quotes, as in \"3s\""
            : "";
    return new ScenarioException(
        "line %s: %s is not valid TOML (%s)%s"
            .formatted(number, Spelling.quote(line), bad.getOriginalMessage(), hint));
  }

  private static int firstBadLine(List<String> lines, int noticedAt) {
    int number = noticedAt;
    while (number > Math.max(1, noticedAt - 50)
        && hasDuplicate(String.join("\n", lines.subList(0, number - 1)))) {
      number--;
    }
    return number;
  }

  private static boolean hasDuplicate(String toml) {
    try {
      TOML.readTree(toml);
      return false;
    } catch (IOException bad) {
      return String.valueOf(bad.getMessage()).startsWith("Duplicate key");
    }
  }

  private static Scenario read(Table root, Collection<String> operations) {
    root.allowNames(
        "table", List.of("fleet", "workload", "settings", "burst", "fault", "expect", "origin"));
    Fleet fleet = fleet(root.table("fleet").allow(ScenarioKeys.FLEET));
    Traffic traffic = traffic(root.table("workload").allow(ScenarioKeys.WORKLOAD));
    if (!operations.isEmpty()) {
      root.table("workload").table(ScenarioKeys.MIX.name()).allowNames("operation", operations);
    }
    Table settings = root.table("settings").allowNames("setting", ScenarioKeys.SETTINGS.keySet());
    Map<String, Object> values = new TreeMap<>();
    settings
        .names()
        .forEach(
            name ->
                values.put(
                    name,
                    settings.get(name, Objects.requireNonNull(ScenarioKeys.SETTINGS.get(name)))));
    Table expect = root.table("expect").allowNames("report number", ReportNumbers.NUMBERS);
    Map<String, Double> limits = new LinkedHashMap<>();
    expect.names().forEach(name -> limits.put(name, expect.get(name, Form.real(0, 1e18))));
    Table origin = root.table("origin").allow(ScenarioKeys.ORIGIN);
    return new Scenario(
        fleet,
        traffic,
        new Settings(Collections.unmodifiableMap(values)),
        root.tables("burst", MAX_BURSTS).stream()
            .map(table -> burst(table.allow(ScenarioKeys.BURST), traffic))
            .toList(),
        root.tables("fault", MAX_FAULTS).stream()
            .map(table -> fault(table.allow(ScenarioKeys.FAULT), fleet, traffic))
            .toList(),
        Collections.unmodifiableMap(limits),
        new Origin(
            origin.get(ScenarioKeys.SERVICE),
            origin.get(ScenarioKeys.SERVICE_SETTINGS),
            origin.get(ScenarioKeys.CALLS)));
  }

  private static Fleet fleet(Table table) {
    int nodes = table.count(ScenarioKeys.NODES);
    int zones = fewerThanNodes(table, ScenarioKeys.ZONES, nodes);
    int racks = fewerThanNodes(table, ScenarioKeys.RACKS, nodes);
    table.require(
        ScenarioKeys.ZONES.name(),
        zones <= racks || !table.has(ScenarioKeys.RACKS),
        zones + " is more than the " + racks + " racks");
    return new Fleet(
        nodes,
        Math.max(racks, zones),
        zones,
        table.count(ScenarioKeys.MANAGERS),
        table.count(ScenarioKeys.PARTITIONS),
        fewerThanNodes(table, ScenarioKeys.REPLICAS, nodes),
        table.count(ScenarioKeys.LOOPS),
        table.get(ScenarioKeys.NETWORK),
        table.get(ScenarioKeys.UPLINK),
        table.get(ScenarioKeys.LATENCY),
        table.get(ScenarioKeys.ZONE_LATENCY),
        table.get(ScenarioKeys.DISK_SYNC),
        table.get(ScenarioKeys.DISK_RATE),
        table.get(ScenarioKeys.BALLAST),
        table.get(ScenarioKeys.DISK_SIZE));
  }

  /** A default gives way to a small fleet, but a value that was written down must fit. */
  private static int fewerThanNodes(Table table, ScenarioKey<Long> key, int nodes) {
    int value = table.count(key);
    table.require(
        key.name(),
        value <= nodes || !table.has(key),
        value + " is more than the " + nodes + " nodes");
    return Math.min(value, nodes);
  }

  private static Traffic traffic(Table table) {
    boolean closed = table.has(ScenarioKeys.IN_FLIGHT);
    table.require(
        ScenarioKeys.IN_FLIGHT.name(),
        !closed || !table.has(ScenarioKeys.RATE),
        "give either rate, for an open loop, or in_flight, but not both");
    List<Long> body = table.get(ScenarioKeys.BODY_BYTES);
    return new Traffic(
        table.count(ScenarioKeys.USERS),
        table.get(ScenarioKeys.ZIPF),
        table.count(ScenarioKeys.CLIENTS),
        closed ? 0 : table.get(ScenarioKeys.RATE),
        table.count(ScenarioKeys.IN_FLIGHT),
        table.get(ScenarioKeys.TIMEOUT),
        table.get(ScenarioKeys.WARMUP),
        table.get(ScenarioKeys.DURATION),
        body.get(0).intValue(),
        body.get(1).intValue(),
        table.get(ScenarioKeys.MIX),
        table.count(ScenarioKeys.KEEP),
        table.count(ScenarioKeys.PRELOAD));
  }

  private static Burst burst(Table table, Traffic traffic) {
    int users = table.count(ScenarioKeys.BURST_USERS);
    table.require(
        "users",
        users <= traffic.users() || !table.has(ScenarioKeys.BURST_USERS),
        users + " is more than the workload's " + traffic.users());
    return new Burst(
        table.get(ScenarioKeys.AT),
        table.get(ScenarioKeys.BURST_FOR),
        table.get(ScenarioKeys.RATE),
        Math.min(users, traffic.users()));
  }

  private static Fault fault(Table table, Fleet fleet, Traffic traffic) {
    Fault.Kind kind = table.get(ScenarioKeys.DO);
    List<String> usable = ScenarioKeys.of(kind).stream().map(ScenarioKey::name).toList();
    table
        .names()
        .forEach(
            name ->
                table.require(
                    name,
                    usable.contains(name),
                    kind + " takes only " + String.join(", ", usable)));
    Fault fault =
        Fault.of(
            table.get(ScenarioKeys.AT),
            kind,
            targets(table, ScenarioKeys.TARGET, fleet, traffic),
            table.get(ScenarioKeys.FOR));
    table.require(
        "to",
        table.get(ScenarioKeys.TO) <= fault.atNanos(),
        "a disk can go back only to a time before the fault's 'at'");
    return switch (kind) {
      case CUT ->
          fault.withCut(
              targets(table, ScenarioKeys.FROM, fleet, traffic), table.get(ScenarioKeys.ONE_WAY));
      case RESTART -> fault.withReboot(table.get(ScenarioKeys.RESTART_REBOOTS));
      case ROLLBACK ->
          fault
              .withRollback(table.get(ScenarioKeys.TO))
              .withReboot(table.get(ScenarioKeys.ROLLBACK_REBOOTS));
      case BAD_NETWORK ->
          fault.withNetwork(table.get(ScenarioKeys.LOSS), table.get(ScenarioKeys.DELAY));
      case SLOW_DISK -> fault.withSync(table.get(ScenarioKeys.SYNC));
      case SLOW_STORE -> fault.withDelay(table.get(ScenarioKeys.EACH));
      case CLOCK_DRIFT -> fault.withDrift(table.get(ScenarioKeys.PPM));
      case CLOCK_JUMP -> fault.withJump(table.get(ScenarioKeys.BY));
      case REPEATED_PAUSES -> fault.withPauses(pauses(table));
      default -> fault;
    };
  }

  private static Pauses pauses(Table table) {
    long shortest = table.get(ScenarioKeys.SHORTEST);
    long longest = table.get(ScenarioKeys.LONGEST);
    table.require(
        table.has(ScenarioKeys.LONGEST) ? "longest" : "shortest",
        shortest <= longest,
        "the shortest pause must be no longer than the longest");
    return new Pauses(
        table.get(ScenarioKeys.GAP), shortest, longest, table.get(ScenarioKeys.TOGETHER));
  }

  private static List<Target> targets(
      Table table, ScenarioKey<List<Target>> key, Fleet fleet, Traffic traffic) {
    List<Target> targets = table.get(key);
    for (Target target : targets) {
      int highest =
          switch (target.kind()) {
            case NODE -> fleet.nodes() - 1;
            case RACK -> fleet.racks() - 1;
            case ZONE -> fleet.zones() - 1;
            case MANAGER -> target.argument().equals(Target.LEADER) ? -1 : fleet.managers() - 1;
            case CLIENT -> traffic.clients() - 1;
            case ANY -> fleet.nodes();
            default -> -1;
          };
      table.require(
          key.name(),
          highest < 0 || Integer.parseInt(target.argument()) <= highest,
          "this fleet has no " + target + "; the highest is " + target.kind() + ":" + highest);
    }
    return targets;
  }
}
