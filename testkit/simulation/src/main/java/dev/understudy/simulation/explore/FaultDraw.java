package dev.understudy.simulation.explore;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.node.Timing;
import dev.understudy.settings.Tuning;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Fleet;
import dev.understudy.workload.scenario.Pauses;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;

/**
 * Draws a storm of faults, all undone by its end, and then some that last for good.
 *
 * <p>A run uses only some of the kinds, and often aims a fault at the machines or the moment of the
 * one before, since that is where recoveries overlap. Any number of disks may be hit, since the run
 * itself spares the last one that holds a write.
 */
final class FaultDraw {

  /** Longer than the default wait before a full copy replaces a node. */
  static final long LONG_ABSENCE_MILLIS = 61_000;

  private final Dice dice;
  private final Fleet fleet;
  private final int clients;
  private final boolean leaseOutlastsSuspicion;
  private final boolean ownFaults;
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
    ownFaults = !scenario.faults().isEmpty();
    nodeDisksLeft = ownFaults ? 0 : dice.pick(1, 2, 4, 12);
    managerDisksLeft = ownFaults || fleet.managers() < 3 ? 0 : dice.pick(1, 1, 4);
    joined = ownFaults;
    kinds.add(dice.pick(Kind.KILL, Kind.POWER_LOSS, Kind.ISOLATE, Kind.PAUSE));
    boolean onDisk = scenario.settings().text("store", "disk").equals("disk");
    for (Kind kind : EnumSet.range(Kind.KILL, Kind.REPLACE_MANAGER)) {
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
      faults.add(
          Fault.of(
              stormMillis * MILLISECOND,
              forGood,
              targets(dice.oneIn(8) ? "backups:u0" : oneNode()),
              Fault.NEVER));
    }
    if (fleet.managers() >= 3 && dice.oneIn(2)) {
      faults.add(Fault.of(stormMillis * MILLISECOND, forGood, targets(oneManager()), Fault.NEVER));
    }
    if (dice.oneIn(3)) {
      faults.add(lastingPartialFault());
    }
    if (stormMillis > LONG_ABSENCE_MILLIS) {
      long at = dice.below((int) (stormMillis - LONG_ABSENCE_MILLIS));
      long away = LONG_ABSENCE_MILLIS + dice.below((int) (stormMillis - LONG_ABSENCE_MILLIS - at));
      faults.add(
          Fault.of(
              at * MILLISECOND,
              forGood,
              targets(dice.pick(oneNode(), oneNode(), "backups:u0", oneManager())),
              away * MILLISECOND));
    }
    if (dice.oneIn(2)) {
      long start = dice.below((int) Math.max(1, stormMillis - TimedFaultSequences.LONGEST_MILLIS));
      if (dice.oneIn(2)) {
        // A storm would often have moved the roles that an ambush aims at.
        faults.removeIf(
            fault ->
                fault.forNanos() != Fault.NEVER
                    && fault.atNanos()
                        < (start + TimedFaultSequences.LONGEST_MILLIS) * MILLISECOND);
      }
      faults.addAll(
          TimedFaultSequences.draw(dice, fleet, start, !ownFaults, leaseOutlastsSuspicion));
    }
    if (dice.oneIn(4) && faults.stream().noneMatch(fault -> fault.kind() == Kind.CLOCK_JUMP)) {
      oneWrongClock();
    }
    faults.sort(Comparator.comparingLong(Fault::atNanos));
    return faults;
  }

  /** It lasts through the other faults, and through a restart, which forgets how wrong it is. */
  private void oneWrongClock() {
    String node = "node:" + dice.below(fleet.nodes());
    faults.add(detail(Fault.of(0, Kind.CLOCK_JUMP, targets(node), stormMillis * MILLISECOND)));
    long at = dice.below((int) stormMillis);
    long lasting = Math.min(stormMillis - at, dice.pick(10, 1500));
    faults.add(
        Fault.of(
            at * MILLISECOND, Kind.KILL, targets(dice.pick(node, "nodes")), lasting * MILLISECOND));
  }

  /** It begins about when others go down for good, and leaves P4 in force for most partitions. */
  private Fault lastingPartialFault() {
    long at =
        Math.max(0, stormMillis - dice.pick(0, dice.below(300), dice.below(3000))) * MILLISECOND;
    List<Target> some = targets(dice.pick(oneNode(), oneManager(), "rack:0", "nodes", "all"));
    return switch (dice.below(6)) {
      case 0 ->
          Fault.of(at, Kind.SLOW_DISK, some, Fault.NEVER)
              .withSync(dice.pick(50, 200, 800) * MILLISECOND);
      case 1 ->
          Fault.of(at, Kind.BAD_NETWORK, some, Fault.NEVER)
              .withNetwork(dice.pick(0.02, 0.1, 0.4), dice.pick(1, 20) * MILLISECOND);
      default -> {
        List<String> sides =
            new ArrayList<>(
                dice.pick(
                    List.of(oneManager(), dice.pick("nodes", "rack:0", oneNode())),
                    List.of(oneManager(), dice.pick(oneManager(), "managers", "clients")),
                    List.of(oneNode(), dice.pick(oneNode(), "backups:u0", "nodes", "managers")),
                    List.of("client:0", dice.pick(oneManager(), "backup:u0"))));
        Collections.rotate(sides, dice.below(2));
        yield Fault.of(at, Kind.CUT, targets(sides.get(0)), Fault.NEVER)
            .withCut(targets(sides.get(1)), dice.oneIn(3));
      }
    };
  }

  private void add(Kind kind) {
    long at = moment();
    long lasting =
        Math.min(
            stormMillis - at,
            1L
                + dice.below(
                    dice.pick(50, 50, 700, 700, 1500, 1500, 3000, 3000, 8000, 8000, 40_000)));
    List<Target> target = target(kind);
    if (target.isEmpty()) {
      return;
    }
    boolean instant =
        kind == Kind.CORRUPT_DISK
            || kind == Kind.CORRUPT_STORE
            || kind == Kind.JOIN
            || kind == Kind.REPLACE_MANAGER;
    faults.add(
        detail(
            Fault.of(
                at * MILLISECOND, kind, target, instant ? Fault.NEVER : lasting * MILLISECOND)));
    if (kind == Kind.CORRUPT_DISK && !dice.oneIn(4)) {
      // Most damage shows only when the files are read again.
      faults.add(Fault.of(at * MILLISECOND, Kind.KILL, target, lasting * MILLISECOND));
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
      return managerDisksLeft-- > 0
          ? targets(dice.oneIn(5) ? "managers" : oneManager())
          : List.of();
    }
    return nodeDisksLeft-- > 0
        ? targets(dice.oneIn(4) ? dice.pick("backups:u0", "any:2", "nodes") : oneNode())
        : List.of();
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
      case RESTART -> fault.withReboot(dice.oneIn(2));
      case ROLLBACK -> {
        int oldest = (int) (fault.atNanos() / MILLISECOND);
        long age = dice.below(Math.min(oldest, dice.pick(10, 300, 3000, oldest)) + 1) * MILLISECOND;
        yield fault.withRollback(fault.atNanos() - age).withReboot(!dice.oneIn(3));
      }
      case BAD_NETWORK ->
          fault.withNetwork(
              dice.pick(0.0, 0.02, 0.1, 0.4), dice.pick(1, 20, 150, 400) * MILLISECOND);
      case SLOW_DISK -> fault.withSync(dice.pick(20, 200, 900, 3000) * MILLISECOND);
      case SLOW_STORE -> fault.withDelay(dice.pick(2, 20, 300, 10_000) * MILLISECOND);
      case CLOCK_DRIFT -> fault.withDrift(dice.pick(500, -500, 30_000, -30_000));
      case CLOCK_JUMP ->
          fault.withJump(dice.pick(-1, 1) * dice.pick(300L, 5000L, 3_600_000L) * MILLISECOND);
      default -> fault;
    };
  }

  private void crashLoop() {
    List<Target> target = targets("node:" + dice.below(fleet.nodes()));
    Kind kind = dice.pick(Kind.KILL, Kind.POWER_LOSS);
    long at = dice.below((int) stormMillis);
    for (int crash = 0; crash < 6 && at + 10 < stormMillis; crash++) {
      faults.add(Fault.of(at * MILLISECOND, kind, target, 10 * MILLISECOND));
      at += 11 + dice.below(dice.pick(10, 100, 1000));
    }
  }

  /** A new client has only the cluster to tell it the time, and some of its clocks may be wrong. */
  private void lateClient() {
    long at = moment();
    if (dice.oneIn(2)) {
      List<Target> wrong = targets(dice.pick(oneManager(), "managers", oneNode()));
      faults.add(detail(Fault.of(0, Kind.CLOCK_JUMP, wrong, stormMillis * MILLISECOND)));
    }
    faults.add(
        Fault.of(at * MILLISECOND, Kind.JOIN, targets("client:" + (clients - 1)), Fault.NEVER));
  }

  private String oneNode() {
    return dice.pick("primary:u0", "primary:u0", "backup:u0", "node:" + dice.below(fleet.nodes()));
  }

  private String oneManager() {
    return dice.pick("manager:leader", "manager:" + dice.below(fleet.managers()));
  }

  /** In half of the runs the roll is the only fault, so that nothing excuses a last copy. */
  static void addRoll(Dice dice, List<Fault> faults, long stormMillis) {
    if (dice.oneIn(2)) {
      faults.clear();
    }
    long at = dice.below((int) stormMillis / 2) * MILLISECOND;
    List<Target> hosts = targets(dice.pick("nodes", "nodes", "all", "managers"));
    faults.add(Fault.of(at, Kind.ROLL, hosts, dice.pick(0, 0, 300, 4000) * MILLISECOND));
    faults.sort(Comparator.comparingLong(Fault::atNanos));
  }

  /** The node is often away as it is removed, and returns with its directory. */
  static void addRemoval(Dice dice, List<Fault> faults, Fleet fleet, long stormMillis) {
    List<Target> node = targets("node:" + dice.below(fleet.nodes()));
    int at = dice.below((int) stormMillis / 2);
    int left = (int) stormMillis - at;
    if (dice.oneIn(2)) {
      Kind away = dice.pick(Kind.KILL, Kind.POWER_LOSS, Kind.ISOLATE, Kind.PAUSE);
      faults.add(Fault.of(at * MILLISECOND, away, node, (1 + dice.below(left)) * MILLISECOND));
    }
    long lasting = dice.oneIn(3) ? Fault.NEVER : (1 + dice.below(left)) * MILLISECOND;
    faults.add(Fault.of(at * MILLISECOND, Kind.REMOVE, node, lasting));
    faults.sort(Comparator.comparingLong(Fault::atNanos));
  }

  /** They last through most of the storm, or for good. */
  static void addRepeatedPauses(Dice dice, List<Fault> faults, long stormMillis) {
    int at = dice.below((int) stormMillis / 2);
    long lasting = dice.oneIn(3) ? Fault.NEVER : (stormMillis - at) * MILLISECOND;
    List<Target> hit = targets(dice.pick("primary:u0", "backup:u0", "rack:0", "nodes", "all"));
    Pauses shape =
        dice.pick(
            new Pauses(3000 * MILLISECOND, 5 * MILLISECOND, 300 * MILLISECOND, false),
            new Pauses(30 * MILLISECOND, 5 * MILLISECOND, 50 * MILLISECOND, false),
            new Pauses(500 * MILLISECOND, 50 * MILLISECOND, 200 * MILLISECOND, dice.oneIn(2)),
            // About as long as a lease, a grace or a suspicion.
            new Pauses(1000 * MILLISECOND, 150 * MILLISECOND, 900 * MILLISECOND, false));
    faults.add(Fault.of(at * MILLISECOND, Kind.REPEATED_PAUSES, hit, lasting).withPauses(shape));
    faults.sort(Comparator.comparingLong(Fault::atNanos));
  }

  /** For a fleet of at least two zones. */
  static void addZoneFault(Dice dice, List<Fault> faults, long stormMillis) {
    int at = dice.below((int) stormMillis / 2);
    long lasting = (1 + dice.below((int) stormMillis - at)) * MILLISECOND;
    Kind kind = dice.pick(Kind.CUT, Kind.CUT, Kind.POWER_LOSS, Kind.ISOLATE);
    int zone = dice.below(2);
    Fault fault = Fault.of(at * MILLISECOND, kind, targets("zone:" + zone), lasting);
    faults.add(
        kind == Kind.CUT ? fault.withCut(targets("zone:" + (1 - zone)), dice.oneIn(4)) : fault);
    faults.sort(Comparator.comparingLong(Fault::atNanos));
  }

  static List<Target> targets(String... names) {
    return Arrays.stream(names).map(Target::parse).toList();
  }
}
