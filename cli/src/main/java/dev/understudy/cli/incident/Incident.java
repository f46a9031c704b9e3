package dev.understudy.cli.incident;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.node.Timing;
import dev.understudy.process.NodeStart;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.PolicyStatus;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.service.schema.Schema;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Origin;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Settings;
import dev.understudy.workload.scenario.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Infers faults from what the managers saw. They see symptoms, a little late: a silent node that
 * returns in the same boot may have been paused or cut off, and becomes an {@code isolate} here.
 */
public final class Incident {
  private static final long LEAD_MILLIS = 2_000;
  private static final long AFTERMATH_MILLIS = 15_000;

  /** Longer than the delay before a full copy, so that shortening a lull changes little. */
  private static final long LONGEST_LULL_MILLIS = 90_000;

  /** Alike faults whose starts, and whose ends, are this close are taken for one. */
  private static final long TOGETHER_MILLIS = 1_000;

  private static final long ELECTION_MILLIS = 5_000;

  /** The managers never hear that a cut has healed. */
  private static final long CUT_MILLIS = 5_000;

  /** Far from any fault, a longer pause between calls only costs time. */
  private static final long LONGEST_CALM_MILLIS = 2_000;

  /** Few, so that made-up calls meet each other. */
  private static final long MADE_UP_USERS = 100;

  private static final long MADE_UP_RATE = 100;

  private final Status status;
  private final int loops;
  private final int racks;
  private final int zones;
  private final int nodes;

  /**
   * A scenario puts node i in rack i % racks and rack r in zone r % zones, so machines are numbered
   * anew to keep their places.
   */
  private final Map<Integer, Integer> numbers = new TreeMap<>();

  private final List<Outage> outages = new ArrayList<>();
  private final Map<Integer, Outage> open = new TreeMap<>();
  private final Map<Integer, Outage> drains = new TreeMap<>();
  private boolean recovered;

  private static final class Outage {
    final long startMillis;
    Target target;
    Kind kind;
    long endMillis = Long.MAX_VALUE;
    List<Target> from = List.of();

    Outage(long startMillis, Kind kind, Target target) {
      this.startMillis = startMillis;
      this.kind = kind;
      this.target = target;
    }

    boolean isWith(Outage first) {
      return kind == first.kind
          && from.equals(first.from)
          && startMillis - first.startMillis <= TOGETHER_MILLIS
          && Math.abs(endMillis - first.endMillis) <= TOGETHER_MILLIS;
    }
  }

  private Incident(Status status, List<NodeStatus> fleet) {
    this.status = status;
    loops = fleet.stream().mapToInt(node -> NodeIds.loop(node.node()) + 1).max().orElse(1);
    zones = (int) Math.max(1, fleet.stream().mapToInt(NodeStatus::zone).distinct().count());
    Map<Rack, Set<Integer>> byRack = new TreeMap<>();
    fleet.forEach(
        node ->
            byRack
                .computeIfAbsent(new Rack(node.zone(), node.rack()), rack -> new TreeSet<>())
                .add(NodeIds.machine(node.node())));
    Map<Integer, List<Rack>> byZone =
        byRack.keySet().stream()
            .collect(Collectors.groupingBy(Rack::zone, TreeMap::new, Collectors.toList()));
    racks = zones * byZone.values().stream().mapToInt(List::size).max().orElse(1);
    List<Integer> zoneNumbers = List.copyOf(byZone.keySet());
    for (Map.Entry<Rack, Set<Integer>> rack : byRack.entrySet()) {
      int zone = rack.getKey().zone();
      int number =
          zoneNumbers.indexOf(zone)
              + zones * byZone.getOrDefault(zone, List.of()).indexOf(rack.getKey());
      for (int machine : rack.getValue()) {
        numbers.put(machine, number);
        number += racks;
      }
    }
    nodes = numbers.values().stream().mapToInt(number -> number + 1).max().orElse(1);
  }

  /** The events are oldest first. */
  public static Incident of(Status status, List<NodeStatus> fleet, List<Event> events) {
    Incident incident = new Incident(status, fleet);
    boolean founding = events.stream().anyMatch(event -> event.kind() == Event.Kind.LAID_OUT);
    for (Event event : events) {
      founding &= event.kind() != Event.Kind.LAID_OUT;
      if (!founding) {
        incident.read(event);
      }
    }
    incident.outages.sort(Comparator.comparingLong(outage -> outage.startMillis));
    return incident;
  }

  /** When faults began or ended, by the wall clock. */
  public TreeSet<Long> moments() {
    return outages.stream()
        .flatMap(outage -> Stream.of(outage.startMillis, outage.endMillis))
        .filter(millis -> millis != Long.MAX_VALUE)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void read(Event event) {
    long seen = event.wallMillis();
    long silentSince = seen - Timing.DEFAULTS.suspicionNanos() / MILLISECOND;
    if (event.kind() == Event.Kind.MANAGER_ELECTED) {
      Outage election = new Outage(silentSince, Kind.KILL, Target.parse("manager:leader"));
      election.endMillis = seen + ELECTION_MILLIS;
      outages.add(election);
      return;
    }
    recovered |= event.kind() == Event.Kind.PARTITION_FORCED;
    Integer node = numbers.get(NodeIds.machine(event.subject()));
    if (node == null) {
      return;
    }
    switch (event.kind()) {
      case NODE_DEAD -> begin(node, seen, Kind.KILL);
      case NODE_SILENT, NODE_STALLED -> begin(node, silentSince, Kind.ISOLATE);
      case NODE_LEAVING -> begin(node, seen, Kind.RESTART);
      case DISK_STOPPED ->
          begin(node, seen - Timing.DEFAULTS.diskStallNanos() / MILLISECOND, Kind.STALL_DISK);
      case DISK_SLOW -> begin(node, seen, Kind.SLOW_DISK);
      case CUT ->
          cut(node, numbers.getOrDefault(NodeIds.machine(event.other()), node), silentSince);
      case NODE_BACK -> end(node, seen);
      case NODE_RESTARTED ->
          restart(
              event,
              node,
              kind -> kind == Kind.KILL || kind == Kind.RESTART ? kind : Kind.POWER_LOSS);
      case DISK_REPLACED -> restart(event, node, kind -> Kind.WIPE);
      case DISK_ROLLED_BACK -> restart(event, node, kind -> Kind.ROLLBACK);
      case DISK_DAMAGED -> outages.add(new Outage(seen, Kind.CORRUPT_DISK, target(node)));
      case NODE_JOINED -> outages.add(new Outage(seen, Kind.JOIN, target(node)));
      case NODE_OPERATED -> operate(event, node);
      default -> {}
    }
  }

  /** The emulator's own operator writes nodes off when that is called for. */
  private void operate(Event event, int node) {
    if (event.reason().endsWith(Event.DRAINED)) {
      if (drains.putIfAbsent(node, new Outage(event.wallMillis(), Kind.DRAIN, target(node)))
          == null) {
        outages.add(drains.get(node));
      }
    } else if (event.reason().endsWith(Event.UNDRAINED)) {
      Outage drain = drains.remove(node);
      if (drain != null) {
        drain.endMillis = event.wallMillis();
      }
    } else {
      recovered = true;
    }
  }

  private void cut(int node, int other, long millis) {
    Outage cut = new Outage(millis, Kind.CUT, target(node));
    cut.from = List.of(target(other));
    cut.endMillis = millis + CUT_MILLIS;
    outages.add(cut);
  }

  private Outage begin(int node, long millis, Kind kind) {
    return open.computeIfAbsent(
        node,
        absent -> {
          outages.add(new Outage(millis, kind, target(node)));
          return outages.get(outages.size() - 1);
        });
  }

  private void end(int node, long millis) {
    Outage outage = open.remove(node);
    if (outage != null) {
      outage.endMillis = Math.max(millis, outage.startMillis);
    }
  }

  /**
   * How a node comes back tells what had happened to it. Each loop comes back, so one is heeded.
   */
  private void restart(Event event, int node, UnaryOperator<Kind> cause) {
    if (NodeIds.loop(event.subject()) == 0) {
      Outage outage = begin(node, event.wallMillis(), Kind.KILL);
      outage.kind = cause.apply(outage.kind);
      end(node, event.wallMillis());
    }
  }

  /** What only managers use need not have been given to a node, and is not in force if it was. */
  private Settings withManagers(Settings ofNode) {
    Map<String, Object> all = new TreeMap<>(ofNode.values());
    all.put("min_copies", (long) status.minCopies());
    all.put("copysets", (long) status.copysets());
    all.put("streams", (long) status.streams());
    PolicyStatus policy = status.policy();
    if (policy != null) {
      all.put("copy_delay", policy.copyDelayNanos());
      all.put("regroup", (long) policy.streamsPerLoop());
    }
    return new Settings(all);
  }

  /** With the cluster's settings, and real calls among the faults. */
  public Scenario toScenario(NodeStart start, Schema schema, LoggedCalls logged) {
    aimAtPrimaries(logged);
    List<LoggedCalls.Logged> calls = logged.inOrder();
    TreeMap<Long, Long> times =
        timeline(calls.stream().map(LoggedCalls.Logged::wallMillis).toList());
    Origin origin =
        new Origin(
            start.service(),
            schema.settingValues(),
            calls.stream()
                .map(
                    call ->
                        new Origin.Call(
                            times.getOrDefault(call.wallMillis(), 0L) * MILLISECOND,
                            call.op(),
                            call.args()))
                .toList());
    Scenario scenario =
        scenario(times).withSettings(withManagers(start.settings())).withOrigin(origin);
    return (recovered ? scenario.with("settings.recover", true) : scenario)
        .with("workload.rate", calls.isEmpty() ? MADE_UP_RATE : 0);
  }

  /**
   * The emulator starts from the cluster's first placement, which may have changed since. If a
   * partition with calls got a new primary as one node failed alone, that node was its primary.
   */
  private void aimAtPrimaries(LoggedCalls logged) {
    for (Outage outage : outages) {
      String key =
          logged.takenOver(
              outage.startMillis - TOGETHER_MILLIS / 4, outage.startMillis + 2 * TOGETHER_MILLIS);
      boolean isAlone =
          outages.stream()
              .noneMatch(
                  other ->
                      other != outage
                          && other.startMillis <= outage.endMillis
                          && other.endMillis >= outage.startMillis - 2 * TOGETHER_MILLIS);
      if (key != null
          && isAlone
          && outage.target.kind() == Target.Kind.NODE
          && outage.kind != Kind.JOIN
          && outage.kind != Kind.CUT) {
        outage.target = Target.parse("primary:" + key);
      }
    }
  }

  /** The shape and the faults alone. */
  Scenario toScenario() {
    return scenario(timeline(List.of()));
  }

  private Scenario scenario(TreeMap<Long, Long> times) {
    List<Fault> faults = new ArrayList<>();
    List<Outage> left = new ArrayList<>(outages);
    while (!left.isEmpty()) {
      Outage first = left.get(0);
      List<Target> hit =
          left.stream()
              .filter(each -> each.isWith(first))
              .map(each -> each.target)
              .distinct()
              .toList();
      left.removeIf(each -> each.isWith(first));
      long at = times.getOrDefault(first.startMillis, 0L);
      long lasting =
          first.endMillis == Long.MAX_VALUE
              ? Fault.NEVER
              : (times.getOrDefault(first.endMillis, at) - at) * MILLISECOND;
      Fault fault = Fault.of(at * MILLISECOND, first.kind, byRacks(hit), lasting);
      faults.add(
          switch (first.kind) {
            case CUT -> fault.withCut(first.from, false);
            case SLOW_DISK -> fault.withSync(200 * MILLISECOND);
            default -> fault;
          });
    }
    long lastMillis = times.isEmpty() ? 0 : times.lastEntry().getValue();
    return Scenario.parse("fleet = { racks = 1, replicas = 1 }")
        .with("fleet.nodes", Math.max(Math.max(nodes, racks), status.replicas()))
        .with("fleet.racks", racks)
        .with("fleet.zones", zones)
        .with("fleet.loops", loops)
        .with("fleet.managers", status.managers().size())
        .with("fleet.partitions", status.partitions())
        .with("fleet.replicas", status.replicas())
        .with("workload.users", MADE_UP_USERS)
        .with("workload.duration", Duration.ofMillis(lastMillis + AFTERMATH_MILLIS))
        .withFaults(faults);
  }

  /** The scenario's time for each start and end, and for each call. */
  private TreeMap<Long, Long> timeline(List<Long> callMillis) {
    TreeSet<Long> moments = moments();
    TreeSet<Long> all = new TreeSet<>(moments);
    all.addAll(callMillis);
    TreeMap<Long, Long> times = new TreeMap<>();
    long time = LEAD_MILLIS;
    for (long millis : all) {
      Long before = times.isEmpty() ? null : times.lastKey();
      if (before != null) {
        Long moment = moments.floor(before);
        long ofLull = moment == null ? 0 : moment + LONGEST_LULL_MILLIS - before;
        time += Math.min(millis - before, Math.max(LONGEST_CALM_MILLIS, ofLull));
      }
      times.put(millis, time);
    }
    return times;
  }

  private List<Target> byRacks(List<Target> hit) {
    List<Target> targets = new ArrayList<>(hit);
    for (int rack = 0; rack < racks; rack++) {
      List<Target> members =
          IntStream.iterate(rack, node -> node < nodes, node -> node + racks)
              .mapToObj(Incident::target)
              .toList();
      if (members.size() > 1 && targets.containsAll(members)) {
        targets.removeAll(members);
        targets.add(Target.parse("rack:" + rack));
      }
    }
    return targets;
  }

  private static Target target(int node) {
    return Target.parse("node:" + node);
  }
}
