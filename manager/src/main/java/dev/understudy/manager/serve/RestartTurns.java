package dev.understudy.manager.serve;

import dev.understudy.protocol.operations.OperatorMessage.Progress;
import java.util.function.BooleanSupplier;

/**
 * Lets one group of processes at a time restart, such as a rack. A turn is not released: it is over
 * when the cluster is whole again, so a command that is interrupted leaves nothing locked.
 */
final class RestartTurns {
  /** For how long the group's other machines may join a turn. They ask five times a second. */
  private static final long OPEN_NANOS = 1_500_000_000L;

  /** By then, whoever got a turn is seen to be stopping. */
  private static final long UNSEEN_NANOS = 5_000_000_000L;

  private String holder = "";
  private long begunNanos;

  /** An earlier leader may just have given a turn, so a new one starts as if it had. */
  RestartTurns(long nowNanos) {
    begunNanos = nowNanos;
  }

  Progress ask(String group, long nowNanos, BooleanSupplier isWhole) {
    if (nowNanos - begunNanos >= UNSEEN_NANOS && isWhole.getAsBoolean()) {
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
