package dev.understudy.manager.serve;

import dev.understudy.protocol.operations.OperatorMessage.Progress;

/**
 * Lets one group of processes at a time restart, such as a rack. A turn is not released: it is over
 * when the cluster is whole again, so a command that is interrupted leaves nothing locked.
 */
final class RestartTurns {
  /** For how long the group's other machines may join a turn. They ask five times a second. */
  private static final long OPEN_NANOS = 1_500_000_000L;

  /** By then, whoever got a turn is seen to be stopping. */
  private static final long UNSEEN_NANOS = 5_000_000_000L;

  /** A balance that has not come by then may never come. */
  static final long LONGEST_UNEVEN_NANOS = 60_000_000_000L;

  /** How far the cluster has got over the last turn. */
  enum Recovery {
    SHORT_OF_REPLICAS,
    /**
     * Restarted nodes still lead little. They are cold, and would get all that others hand over.
     */
    UNEVEN,
    COMPLETE
  }

  private String holder = "";
  private long begunNanos;
  private long lastShortNanos;

  /** An earlier leader may just have given a turn, so a new one starts as if it had. */
  RestartTurns(long nowNanos) {
    begunNanos = nowNanos;
    lastShortNanos = nowNanos;
  }

  Progress ask(String group, long nowNanos, Recovery recovery) {
    if (recovery == Recovery.SHORT_OF_REPLICAS) {
      lastShortNanos = nowNanos;
    } else if (nowNanos - begunNanos >= UNSEEN_NANOS
        && (recovery == Recovery.COMPLETE || nowNanos - lastShortNanos >= LONGEST_UNEVEN_NANOS)) {
      holder = group;
      begunNanos = nowNanos;
    }
    if (group.equals(holder) && nowNanos - begunNanos < OPEN_NANOS) {
      return new Progress(true, 0, "it is the turn of " + group);
    }
    String last = holder.isEmpty() ? "" : "; the last was that of " + holder;
    return new Progress(false, 1, "waiting for a whole cluster and the turn of " + group + last);
  }
}
