package dev.understudy.simulation.explore;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Fleet;
import java.util.ArrayList;
import java.util.List;

/** Short sequences of faults that must meet within milliseconds, which chance would hardly draw. */
final class TimedFaultSequences {
  /** None begins a fault later. */
  static final long LONGEST_MILLIS = 3000;

  private final Dice dice;
  private final Fleet fleet;
  private final long start;
  private final List<Fault> faults = new ArrayList<>();

  private TimedFaultSequences(Dice dice, Fleet fleet, long startMillis) {
    this.dice = dice;
    this.fleet = fleet;
    start = startMillis * MILLISECOND;
  }

  static List<Fault> draw(
      Dice dice,
      Fleet fleet,
      long startMillis,
      boolean mayDamageDisk,
      boolean leaseOutlastsSuspicion) {
    TimedFaultSequences ambush = new TimedFaultSequences(dice, fleet, startMillis);
    if (leaseOutlastsSuspicion && dice.oneIn(2)) {
      // With any other timing, a lease has run out before a successor is named.
      ambush.backupsForgetTheirGrants();
      return ambush.faults;
    }
    switch (dice.below(mayDamageDisk ? 13 : 5)) {
      case 0 -> ambush.deafAfterHandover();
      case 1 -> ambush.delayedProposal();
      case 2 -> ambush.backupsForgetTheirGrants();
      case 3 -> ambush.repeatedBlackouts();
      case 4 -> ambush.rollingPowerLoss(false);
      case 5 -> ambush.rollingPowerLoss(true);
      case 6 -> ambush.blackoutsAfterARepair();
      case 7 -> ambush.imageFromACleanStop();
      case 8 -> ambush.oldDiskBesideAbsentPeers();
      case 9 -> ambush.oldDisksAfterADrop();
      case 10 -> ambush.managersForgetADrop();
      case 11 -> ambush.blackoutWithLostDisks();
      default -> ambush.slightlyOldDiskAfterBlackout();
    }
    return ambush.faults;
  }

  /** A primary gives up its role, and never hears who got it. */
  private void deafAfterHandover() {
    faults.add(fault(0, dice.pick(Kind.RESTART, Kind.DRAIN), "primary:u0", 1500));
    long steps = 4 * fleet.latencyNanos() + 2 * fleet.diskSyncNanos();
    Fault deafen = fault(0, Kind.CUT, "all", 1500).withCut(FaultDraw.targets("primary:u0"), true);
    faults.add(deafen.withTimes(start + steps * dice.below(200) / 100, deafen.forNanos()));
  }

  /** The proposal to admit a returning backup is held up while the configuration moves on. */
  private void delayedProposal() {
    faults.add(fault(0, Kind.KILL, "backup:u0", 800));
    faults.add(
        fault(800 + dice.below(dice.pick(30, 300)), Kind.CUT, "primary:u0", 900)
            .withCut(FaultDraw.targets("managers"), true));
    faults.add(
        fault(
            1100 + dice.below(300),
            dice.pick(Kind.KILL, Kind.RESTART),
            dice.pick("backup:u0", "any:1"),
            600));
  }

  /** A primary that only clients can reach holds leases from backups that have restarted. */
  private void backupsForgetTheirGrants() {
    faults.add(fault(0, Kind.CUT, "primary:u0", 2500).withCut(FaultDraw.targets("all"), false));
    faults.add(fault(1 + dice.below(300), Kind.KILL, dice.pick("backups:u0", "backup:u0"), 1));
  }

  /** Each is a chance to catch some file between two syncs. */
  private void repeatedBlackouts() {
    for (int at = 0; at < LONGEST_MILLIS - 100; at += 20 + dice.below(dice.pick(50, 600))) {
      faults.add(fault(at, Kind.POWER_LOSS, dice.pick("nodes", "backups:u0"), 5));
    }
  }

  /**
   * The managers stay up and shrink each partition as its nodes go, so the last to go may be all
   * that they still count on. Refused connections give a killed node away sooner than silence does.
   */
  private void rollingPowerLoss(boolean losesDisk) {
    long allDown = 2400;
    int widestGap = (int) Math.min(dice.pick(100, 500, 1200), 2 * allDown / fleet.nodes());
    List<Integer> order = new ArrayList<>();
    for (int node = 0; node < fleet.nodes(); node++) {
      order.add(dice.below(node + 1), node);
    }
    Kind kind = dice.pick(Kind.POWER_LOSS, Kind.KILL);
    long at = 0;
    for (int node : order) {
      faults.add(fault(at, kind, "node:" + node, allDown - at + 1 + dice.below(500)));
      at = Math.min(allDown, at + dice.below(widestGap));
    }
    String last = "node:" + order.get(order.size() - 1);
    if (losesDisk) {
      faults.add(fault(allDown, Kind.WIPE, dice.pick(last, last, "primary:u0", "any:1"), 500));
    } else if (dice.oneIn(3)) {
      Fault gone = fault(allDown, Kind.POWER_LOSS, last, 0);
      faults.add(gone.withTimes(gone.atNanos(), Fault.NEVER));
    }
  }

  /** The damage is still in the log when later boots find a torn write or a recycled file. */
  private void blackoutsAfterARepair() {
    String node = oneNode();
    faults.add(Fault.of(start, Kind.CORRUPT_DISK, FaultDraw.targets(node), Fault.NEVER));
    for (int at = dice.pick(0, 300); at < LONGEST_MILLIS - 100; at += 100 + dice.below(900)) {
      faults.add(fault(at, Kind.POWER_LOSS, node, 5));
    }
  }

  private void slightlyOldDiskAfterBlackout() {
    faults.add(
        fault(500, Kind.ROLLBACK, dice.pick("primary:u0", "backup:u0"), 100)
            .withRollback(start + dice.below(500) * MILLISECOND));
    faults.add(fault(500, Kind.POWER_LOSS, "nodes", 100));
  }

  /** The image carries a record that says that nothing came after it. */
  private void imageFromACleanStop() {
    String target = dice.pick(oneNode(), oneNode(), "manager:" + dice.below(fleet.managers()));
    faults.add(fault(0, Kind.RESTART, target, 400).withReboot(dice.oneIn(2)));
    long at = 500L + dice.below(dice.pick(200, 1500));
    faults.add(rollback(at, target, 390, 1 + dice.below(300)));
    faults.add(
        fault(
            at,
            dice.pick(Kind.POWER_LOSS, Kind.KILL),
            dice.pick("nodes", "all", "any:2"),
            1 + dice.below(1000)));
  }

  /** The old disk is back first, and its peers only after any wait for them would have ended. */
  private void oldDiskBesideAbsentPeers() {
    long at = 1L + dice.below(2000);
    boolean isPrimary = dice.oneIn(2);
    faults.add(rollback(at, isPrimary ? "primary:u0" : "backups:u0", 0, 100));
    faults.add(
        fault(
            at,
            Kind.POWER_LOSS,
            isPrimary ? "backups:u0" : "primary:u0",
            dice.pick(900, 7000, 12_000)));
    if (dice.oneIn(2)) {
      faults.add(fault(0, Kind.POWER_LOSS, "managers", at + dice.below(500)));
    }
  }

  /** The only disk that is left with some write may be one that has just been dropped. */
  private void oldDisksAfterADrop() {
    faults.add(fault(300, dice.pick(Kind.KILL, Kind.ISOLATE), "backup:u0", 2500));
    long at = 550L + dice.below(dice.pick(100, 1000));
    long to = dice.below((int) at);
    faults.add(rollback(at, "backups:u0", to, 100));
    faults.add(rollback(at, "primary:u0", to, 100));
  }

  /** A decision that two managers hold is rolled back on one, while the other is away. */
  private void managersForgetADrop() {
    faults.add(fault(0, Kind.ISOLATE, "manager:" + dice.below(fleet.managers()), 1600));
    faults.add(fault(600, Kind.KILL, "backup:u0", 1000));
    long at = 900L + dice.below(600);
    faults.add(rollback(at, "manager:leader", dice.below(900), 100));
    faults.add(fault(1500, Kind.KILL, "primary:u0", dice.pick(1400, 7000)));
    faults.add(
        fault(
            at, Kind.POWER_LOSS, "manager:" + dice.below(fleet.managers()), dice.pick(1400, 7000)));
  }

  private void blackoutWithLostDisks() {
    for (String target : List.of("backups:u0", dice.pick("primary:u0", "manager:leader"))) {
      faults.add(
          dice.oneIn(2)
              ? fault(500, Kind.WIPE, target, 1 + dice.below(2000))
              : rollback(500, target, dice.below(500), 1 + dice.below(2000)));
    }
    faults.add(fault(500, Kind.POWER_LOSS, "all", 1 + dice.below(1000)));
  }

  private String oneNode() {
    return "node:" + dice.below(fleet.nodes());
  }

  private Fault rollback(long atMillis, String target, long toMillis, long forMillis) {
    return fault(atMillis, Kind.ROLLBACK, target, forMillis)
        .withRollback(start + toMillis * MILLISECOND)
        .withReboot(!dice.oneIn(3));
  }

  private Fault fault(long atMillis, Kind kind, String target, long forMillis) {
    return Fault.of(
        start + atMillis * MILLISECOND, kind, FaultDraw.targets(target), forMillis * MILLISECOND);
  }
}
