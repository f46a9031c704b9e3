package dev.understudy.workload.scenario;

import java.util.List;
import java.util.Locale;

/**
 * One {@code [[fault]]}. Values that its kind does not use are zero or empty.
 *
 * @param forNanos how long until it is undone, or {@link #NEVER}
 * @param from the other side of a cut
 * @param toNanos the scenario time to which a disk is rolled back
 * @param byNanos how far a wall clock jumps
 * @param reboot whether the machine boots again with a restart or a rollback
 */
public record Fault(
    long atNanos,
    Kind kind,
    List<Target> target,
    long forNanos,
    List<Target> from,
    boolean oneWay,
    long toNanos,
    double loss,
    long delayNanos,
    long syncNanos,
    long ppm,
    long byNanos,
    boolean reboot,
    Pauses pauses) {
  public static final long NEVER = -1;

  /** A fault with no values of its own. The {@code with} methods add them. */
  public static Fault of(long atNanos, Kind kind, List<Target> target, long forNanos) {
    return new Fault(
        atNanos,
        kind,
        target,
        forNanos,
        List.of(),
        false,
        0,
        0,
        0,
        0,
        0,
        0,
        kind == Kind.ROLLBACK,
        Pauses.NONE);
  }

  public Fault withTimes(long at, long lasting) {
    return placed(at, target, lasting);
  }

  private Fault placed(long at, List<Target> on, long lasting) {
    return new Fault(
        at,
        kind,
        on,
        lasting,
        from,
        oneWay,
        toNanos,
        loss,
        delayNanos,
        syncNanos,
        ppm,
        byNanos,
        reboot,
        pauses);
  }

  public Fault withTarget(List<Target> others) {
    return placed(atNanos, others, forNanos);
  }

  public Fault withCut(List<Target> otherSide, boolean onlyOneWay) {
    return new Fault(
        atNanos, kind, target, forNanos, otherSide, onlyOneWay, 0, 0, 0, 0, 0, 0, reboot, pauses);
  }

  public Fault withRollback(long to) {
    return new Fault(
        atNanos, kind, target, forNanos, from, false, to, 0, 0, 0, 0, 0, reboot, pauses);
  }

  public Fault withNetwork(double lossShare, long delay) {
    return new Fault(
        atNanos, kind, target, forNanos, from, false, 0, lossShare, delay, 0, 0, 0, reboot, pauses);
  }

  public Fault withSync(long sync) {
    return new Fault(
        atNanos, kind, target, forNanos, from, false, 0, 0, 0, sync, 0, 0, reboot, pauses);
  }

  public Fault withDelay(long delay) {
    return withNetwork(0, delay);
  }

  public Fault withDrift(long partsPerMillion) {
    return new Fault(
        atNanos,
        kind,
        target,
        forNanos,
        from,
        false,
        0,
        0,
        0,
        0,
        partsPerMillion,
        0,
        reboot,
        pauses);
  }

  public Fault withJump(long by) {
    return new Fault(
        atNanos, kind, target, forNanos, from, false, 0, 0, 0, 0, 0, by, reboot, pauses);
  }

  public Fault withReboot(boolean boots) {
    return new Fault(
        atNanos, kind, target, forNanos, from, false, toNanos, 0, 0, 0, 0, 0, boots, pauses);
  }

  public Fault withPauses(Pauses shape) {
    return new Fault(atNanos, kind, target, forNanos, from, false, 0, 0, 0, 0, 0, 0, reboot, shape);
  }

  /** The values of {@code do}. */
  public enum Kind {
    KILL,
    POWER_LOSS,
    RESTART,
    PAUSE,
    WIPE,
    ROLLBACK,
    ISOLATE,
    CUT,
    BAD_NETWORK,
    SLOW_DISK,
    STALL_DISK,
    FULL_DISK,
    CORRUPT_DISK,
    /** Each read and write of the disk store blocks, while the log goes on. */
    SLOW_STORE,
    /** A block of the disk store is damaged, which shows only when it is read. */
    CORRUPT_STORE,
    CLOCK_DRIFT,
    CLOCK_JUMP,
    /** An operator moves everything off the nodes. The undo takes them into use again. */
    DRAIN,
    /** The nodes are left out of the first placement, and start only now. */
    JOIN,
    /** An operator replaces the manager with one that has an empty disk. */
    REPLACE_MANAGER,
    /** An operator removes the nodes. The undo starts them on empty disks, once they are out. */
    REMOVE,
    /** A supervisor gives each an empty disk in turn, as soon as every process is ready. */
    ROLL,
    /** A planned restart with a build of the next feature level. */
    UPGRADE,
    /** The same with this build. An operator puts the other one back if it is refused. */
    DOWNGRADE,
    /** The process freezes again and again, and runs in between. */
    REPEATED_PAUSES;

    /** The name in a scenario file. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
