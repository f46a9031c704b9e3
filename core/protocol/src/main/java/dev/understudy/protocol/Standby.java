package dev.understudy.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The partitions that stand between two clusters, among some.
 *
 * @param following those of a standby
 * @param lagMillis each of those has every write that its source acknowledged this long ago
 * @param copying those of them that need a full copy
 * @param forked those of them that hold writes which the source has given up
 * @param sealed those that are handing over to a standby, or have done so
 * @param succeeding those that were promoted by force, and have yet to tell the old cluster
 * @param rival the address of another cluster to which the source has handed over, or empty
 * @param aheadMillis the least by which their time was ahead of their source's when they last heard
 *     it. It is negative if they were behind, and 0 within {@link #MOST_SKEW_MILLIS}.
 * @param inStep those of a standby whose time is known to be within that of their source's
 */
public record Standby(
    int following,
    long lagMillis,
    int copying,
    int forked,
    int sealed,
    int succeeding,
    String rival,
    long aheadMillis,
    int inStep) {
  public static final Standby NONE = new Standby(0, 0, 0, 0, 0, 0, "", 0, 0);

  /** A cluster follows a step of its own clocks of so much. */
  public static final long MOST_SKEW_MILLIS = 1000;

  public static String describeSkew(long aheadMillis) {
    return "the standby's time is %d ms %s the source's, so after a switch %s. Set the wrong clocks right, and run `accept-clocks` there"
        .formatted(
            Math.abs(aheadMillis),
            aheadMillis < 0 ? "behind" : "ahead of",
            aheadMillis < 0 ? "timers would fire late" : "timers would fire early");
  }

  public Standby plus(Standby other) {
    return new Standby(
        following + other.following,
        Math.max(lagMillis, other.lagMillis),
        copying + other.copying,
        forked + other.forked,
        sealed + other.sealed,
        succeeding + other.succeeding,
        rival.isEmpty() ? other.rival : rival,
        Math.abs(aheadMillis) < Math.abs(other.aheadMillis) ? other.aheadMillis : aheadMillis,
        inStep + other.inStep);
  }

  /** Otherwise its timers could fire early after a forced switch. */
  public boolean isKnownInStep() {
    return following > 0 && inStep == following;
  }

  /** What is still known of them that much later. */
  public Standby after(long millis) {
    return following == 0 ? this : plus(new Standby(0, lagMillis + millis, 0, 0, 0, 0, "", 0, 0));
  }

  /** What an operator should know. The successor is empty unless a cluster has taken over. */
  public List<String> warnings(String successor) {
    List<String> warnings = new ArrayList<>();
    if (copying > 0) {
      warnings.add(copying + " partitions of this standby wait for a full copy");
    }
    if (forked > 0) {
      warnings.add(
          forked
              + " partitions of this standby may hold writes that its source has lost, and no longer follow it. Keep them with `promote --force`, or drop them with `standby --accept-loss`");
    }
    if (!rival.isEmpty()) {
      warnings.add(
          "this standby gets no more writes, since its source has handed over to %s. Make a new standby of that cluster"
              .formatted(rival));
    }
    if (aheadMillis != 0) {
      warnings.add(describeSkew(aheadMillis));
    }
    if (!successor.isEmpty()) {
      warnings.add(
          "this cluster has handed over to %s for good. If `promote` was interrupted, run it again there"
              .formatted(successor));
    } else if (sealed > 0) {
      warnings.add(
          sealed
              + " partitions have stopped for a standby to take over. If `promote` was interrupted, run it again, or run `promote --give-up` here");
    }
    if (succeeding > 0) {
      warnings.add(
          "the old cluster has yet to hear that %d partitions were promoted, and may still serve them"
              .formatted(succeeding));
    }
    return warnings;
  }
}
