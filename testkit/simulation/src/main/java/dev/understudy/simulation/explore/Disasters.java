package dev.understudy.simulation.explore;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * More than the promises cover: backups fall behind, and about when they return every member is
 * lost. Some members come back later, with the writes that an operator has given up by then.
 */
final class Disasters {
  /** None lasts longer. */
  static final long LONGEST_MILLIS = 20_000;

  private Disasters() {}

  static List<Fault> draw(Dice dice, long fromMillis) {
    List<Fault> faults = new ArrayList<>();
    long lossAt = fromMillis + 2000L + dice.below(8000);
    for (int absences = dice.pick(0, 1, 1, 1, 2); absences > 0; absences--) {
      long at = fromMillis + dice.below((int) (lossAt - fromMillis) - 1000);
      long back = lossAt + dice.pick(-1, -1, 1) * dice.below(dice.pick(50, 300, 1000));
      Kind kind = dice.pick(Kind.KILL, Kind.POWER_LOSS, Kind.ISOLATE, Kind.PAUSE);
      faults.add(fault(at, kind, dice.pick("backup:u0", "backup:u0", "primary:u0"), back - at));
    }
    for (String target :
        List.of(dice.pick("backups:u0", "backups:u0", "backup:u0"), "primary:u0")) {
      lossAt += dice.pick(0, 0, dice.below(1000));
      faults.add(
          dice.oneIn(3)
              ? fault(lossAt, Kind.WIPE, target, 1 + dice.below(4000))
              : fault(lossAt, Kind.POWER_LOSS, target, 3000 + dice.below(5000)));
    }
    return faults;
  }

  /** Half of the managers' disks or more are emptied, perhaps amid a change or a blackout. */
  static List<Fault> drawForManagers(Dice dice, int managers) {
    List<Fault> faults = new ArrayList<>();
    long at = 1000L + dice.below(8000);
    if (dice.oneIn(2)) {
      faults.add(
          fault(
              at - 250 - dice.below(200),
              Kind.KILL,
              dice.pick("backup:u0", "backups:u0", "primary:u0"),
              1 + dice.below(4000)));
    }
    if (dice.oneIn(4)) {
      // Whoever has left by then holds an old copy, and nobody is left who knows that.
      long awayAt = dice.below((int) at - 500);
      String away = dice.pick("backup:u0", "backups:u0", "primary:u0");
      Kind kind = dice.pick(Kind.KILL, Kind.POWER_LOSS, Kind.ISOLATE);
      faults.add(fault(awayAt, kind, away, at - awayAt + 1 + dice.below(2000)));
      faults.add(fault(at, Kind.WIPE, "backups:u0", 1 + dice.below(4000)));
      faults.add(fault(at, Kind.WIPE, "primary:u0", 1 + dice.below(4000)));
    }
    int first = dice.below(managers);
    for (int each = dice.pick(managers, managers / 2 + 1); each > 0; each--) {
      faults.add(
          fault(at, Kind.WIPE, "manager:" + (first + each) % managers, 1 + dice.below(2000)));
    }
    if (dice.oneIn(2)) {
      Kind kind = dice.pick(Kind.POWER_LOSS, Kind.POWER_LOSS, Kind.WIPE);
      String target =
          kind == Kind.WIPE ? "primary:u0" : dice.pick("nodes", "primary:u0", "managers");
      faults.add(fault(at + dice.pick(0, dice.below(4000)), kind, target, 1 + dice.below(4000)));
    }
    return faults;
  }

  /** Every manager is put back to an image, from before some members left. */
  static List<Fault> drawImagesOfManagers(Dice dice) {
    List<Fault> faults = new ArrayList<>();
    long at = 3000L + dice.below(10_000);
    long imageAt = dice.below((int) at - 1000);
    long awayAt = imageAt + dice.below((int) (at - imageAt));
    String away = dice.pick("backup:u0", "backups:u0", "backups:u0", "primary:u0");
    Kind kind = dice.pick(Kind.KILL, Kind.KILL, Kind.POWER_LOSS, Kind.ISOLATE);
    faults.add(fault(awayAt, kind, away, at - awayAt + 1 + dice.below(1000)));
    if (!dice.oneIn(4)) {
      for (String latest : List.of("backups:u0", "primary:u0")) {
        faults.add(fault(at, dice.pick(Kind.KILL, Kind.POWER_LOSS), latest, 1 + dice.below(6000)));
      }
    }
    faults.add(image(at, "managers", imageAt, 1 + dice.below(1000)));
    return faults;
  }

  /** Everything reboots and a manager is late, so the rest rebuild, perhaps from old images. */
  static List<Fault> drawBlackout(Dice dice, int managers) {
    List<Fault> faults = new ArrayList<>();
    long at = 1000L + dice.below(6000);
    if (dice.oneIn(2)) {
      String target = dice.pick("backup:u0", "backups:u0", "primary:u0");
      faults.add(image(at, target, dice.below((int) at), 1 + dice.below(1000)));
    }
    faults.add(
        fault(at, Kind.POWER_LOSS, "manager:" + dice.below(managers), 6000 + dice.below(6000)));
    faults.add(fault(at, Kind.POWER_LOSS, "managers", 1 + dice.below(1000)));
    faults.add(fault(at, Kind.POWER_LOSS, "nodes", 1 + dice.below(1000)));
    return faults;
  }

  private static Fault image(long atMillis, String target, long fromMillis, long forMillis) {
    return fault(atMillis, Kind.ROLLBACK, target, forMillis)
        .withRollback(fromMillis * MILLISECOND)
        .withReboot(true);
  }

  private static Fault fault(long atMillis, Kind kind, String target, long forMillis) {
    return Fault.of(
        atMillis * MILLISECOND, kind, FaultDraw.targets(target), forMillis * MILLISECOND);
  }
}
