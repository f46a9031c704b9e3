package dev.understudy.simulation.explore;

import dev.understudy.node.Timing;
import dev.understudy.simulation.Tuning;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Fleet;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Draws a storm of faults, all undone by its end, and then takes a minority down for good.
 *
 * <p>A run uses only some of the kinds, and often aims a fault at the machines or the moment of the
 * one before, since that is where recoveries overlap. Disks are damaged on fewer nodes than a
 * partition has replicas, and on a minority of the managers: no promise covers more.
 */
final class FaultDraw {
  private static final long MILLIS = 1_000_000;

  /** A manager's image from the last moment before a crash cannot be told from its real disk. */
  private static final long LEAST_MANAGER_ROLLBACK_MILLIS = 2500;

  private final Dice dice;
  private final Fleet fleet;
  private final int clients;
  private final boolean leaseOutlastsSuspicion;
  private final long stormMillis;
  private final List<Kind> kinds = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private int nodeDisksLeft;
  private int managerDisksLeft;
  private boolean joined;
  private long lastAt;
  private long lastEnd;
  private List<Target> lastTarget = targets("primary:u0");

  FaultDraw(Dice dice, Scenario scenario, long stormMillis) {
    this.dice = dice;
    this.stormMillis = stormMillis;
    fleet = scenario.fleet();
    clients = scenario.workload().clients();
    Timing timing = Tuning.timing(scenario.settings());
    leaseOutlastsSuspicion = timing.leaseNanos() > timing.suspicionNanos();
    boolean ownFaults = !scenario.faults().isEmpty();
    nodeDisksLeft = ownFaults ? 0 : fleet.replicas() - 1;
    managerDisksLeft = ownFaults || fleet.managers() < 3 ? 0 : 1;
    joined = ownFaults;
    kinds.add(dice.pick(Kind.KILL, Kind.POWER_LOSS, Kind.ISOLATE, Kind.PAUSE));
    boolean onDisk = scenario.settings().text("store", "memory").equals("disk");
    for (Kind kind : Kind.values()) {
      if ((kind == Kind.SLOW_STORE || kind == Kind.CORRUPT_STORE)
          ? (onDisk && dice.oneIn(2))
          : dice.oneIn(3)) {
        kinds.add(kind);
      }
    }
  }

  List<Fault> faults() {
    for (int count = dice.pick(2, 4, 8, 12, 20); count > 0; count--) {
      add(dice.from(kinds));
    }
    if (dice.oneIn(10)) {
      crashLoop();
    }
    if (clients > 1 && dice.oneIn(4)) {
      lateClient();
    }
    Kind forGood = dice.pick(Kind.POWER_LOSS, Kind.KILL, Kind.ISOLATE, Kind.PAUSE, Kind.STALL_DISK);
    if (fleet.replicas() > 1 && !dice.oneIn(4)) {
      faults.add(Fault.of(stormMillis * MILLIS, forGood, targets(oneNode()), Fault.NEVER));
    }
    if (fleet.managers() >= 3 && dice.oneIn(2)) {
      faults.add(Fault.of(stormMillis * MILLIS, forGood, targets(oneManager()), Fault.NEVER));
    }
    if (dice.oneIn(2)) {
      long start = dice.below((int) Math.max(1, stormMillis - Ambushes.LONGEST_MILLIS));
      if (dice.oneIn(2)) {
        // A storm would often have moved the roles that an ambush aims at.
        faults.removeIf(
            fault ->
                fault.forNanos() != Fault.NEVER
                    && fault.atNanos() < (start + Ambushes.LONGEST_MILLIS) * MILLIS);
      }
      faults.addAll(Ambushes.draw(dice, fleet, start, nodeDisksLeft > 0, leaseOutlastsSuspicion));
    }
    faults.sort(Comparator.comparingLong(Fault::atNanos));
    return faults;
  }

  private void add(Kind kind) {
    long at = moment();
    long lasting =
        Math.min(stormMillis - at, 1L + dice.below(dice.pick(50, 700, 1500, 3000, 8000)));
    List<Target> target = target(kind);
    if (target.isEmpty() || (kind == Kind.ROLLBACK && at < leastRollbackMillis(target))) {
      return;
    }
    boolean instant =
        kind == Kind.CORRUPT_DISK
            || kind == Kind.CORRUPT_STORE
            || kind == Kind.JOIN
            || kind == Kind.REPLACE_MANAGER;
    faults.add(
        detail(Fault.of(at * MILLIS, kind, target, instant ? Fault.NEVER : lasting * MILLIS)));
    if (kind == Kind.CORRUPT_DISK && !dice.oneIn(4)) {
      // Most damage shows only when the files are read again.
      faults.add(Fault.of(at * MILLIS, Kind.KILL, target, lasting * MILLIS));
    }
    lastAt = at;
    lastEnd = at + lasting;
    lastTarget = target;
  }

  private long moment() {
    long at =
        switch (dice.below(5)) {
          case 0 -> lastAt + dice.below(dice.pick(5, 100, 1500));
          case 1 -> lastEnd + dice.below(dice.pick(5, 100, 1500));
          // About when a failover that the last fault caused is under way.
          case 2 -> lastAt + 600 + dice.below(300);
          default -> stormMillis;
        };
    return at < stormMillis ? at : dice.below((int) stormMillis);
  }

  private List<Target> target(Kind kind) {
    return switch (kind) {
      case WIPE, ROLLBACK, CORRUPT_DISK -> diskToDamage();
      case CORRUPT_STORE -> nodeDisksLeft-- > 0 ? targets(oneNode()) : List.of();
      case REPLACE_MANAGER -> managerDisksLeft-- > 0 ? targets(oneManager()) : List.of();
      case DRAIN -> fleet.nodes() > fleet.replicas() ? targets(oneNode()) : List.of();
      case JOIN -> {
        boolean room = !joined && fleet.nodes() > fleet.replicas();
        joined = true;
        yield room ? targets("node:" + (fleet.nodes() - 1)) : List.of();
      }
      case CLOCK_JUMP, BAD_NETWORK -> dice.oneIn(4) ? targets("client:0") : anyMachines();
      default -> anyMachines();
    };
  }

  private List<Target> diskToDamage() {
    if (dice.oneIn(4)) {
      return managerDisksLeft-- > 0 ? targets(oneManager()) : List.of();
    }
    return nodeDisksLeft-- > 0 ? targets(oneNode()) : List.of();
  }

  private List<Target> anyMachines() {
    return switch (dice.below(16)) {
      case 0, 1 -> lastTarget;
      case 2, 3 -> targets("backups:u0");
      case 4 -> targets("rack:" + dice.below(fleet.racks()));
      case 5 -> targets(dice.pick("all", "nodes", "managers", "any:2"));
      case 6, 7 -> targets(oneManager());
      case 8 -> targets(oneNode(), "manager:leader");
      default -> targets(oneNode());
    };
  }

  private Fault detail(Fault fault) {
    return switch (fault.kind()) {
      case CUT ->
          fault.withCut(
              dice.pick(
                  targets(oneNode()),
                  targets("backups:u0"),
                  targets("managers"),
                  targets("nodes"),
                  targets("all"),
                  targets("clients")),
              dice.oneIn(3));
      case ROLLBACK ->
          fault.withRollback(
              dice.below((int) (fault.atNanos() / MILLIS - leastRollbackMillis(fault.target()) + 1))
                  * MILLIS);
      case BAD_NETWORK ->
          fault.withNetwork(dice.pick(0.0, 0.02, 0.1, 0.4), dice.pick(1, 20, 150, 400) * MILLIS);
      case SLOW_DISK -> fault.withSync(dice.pick(20, 200, 900, 3000) * MILLIS);
      case SLOW_STORE -> fault.withDelay(dice.pick(2, 20, 300, 10_000) * MILLIS);
      case CLOCK_DRIFT -> fault.withDrift(dice.pick(500, -500, 30_000, -30_000));
      case CLOCK_JUMP ->
          fault.withJump(dice.pick(-1, 1) * dice.pick(300L, 5000L, 3_600_000L) * MILLIS);
      default -> fault;
    };
  }

  private static long leastRollbackMillis(List<Target> target) {
    return target.get(0).kind() == Target.Kind.MANAGER ? LEAST_MANAGER_ROLLBACK_MILLIS : 0;
  }

  private void crashLoop() {
    List<Target> target = targets("node:" + dice.below(fleet.nodes()));
    Kind kind = dice.pick(Kind.KILL, Kind.POWER_LOSS);
    long at = dice.below((int) stormMillis);
    for (int crash = 0; crash < 6 && at + 10 < stormMillis; crash++) {
      faults.add(Fault.of(at * MILLIS, kind, target, 10 * MILLIS));
      at += 11 + dice.below(dice.pick(10, 100, 1000));
    }
  }

  /** A new client has only the cluster to tell it the time, and some of its clocks may be wrong. */
  private void lateClient() {
    long at = moment();
    if (dice.oneIn(2)) {
      List<Target> wrong = targets(dice.pick(oneManager(), "managers", oneNode()));
      faults.add(detail(Fault.of(0, Kind.CLOCK_JUMP, wrong, stormMillis * MILLIS)));
    }
    faults.add(Fault.of(at * MILLIS, Kind.JOIN, targets("client:" + (clients - 1)), Fault.NEVER));
  }

  private String oneNode() {
    return dice.pick("primary:u0", "primary:u0", "backup:u0", "node:" + dice.below(fleet.nodes()));
  }

  private String oneManager() {
    return dice.pick("manager:leader", "manager:" + dice.below(fleet.managers()));
  }

  static List<Target> targets(String... names) {
    return Arrays.stream(names).map(Target::parse).toList();
  }
}
