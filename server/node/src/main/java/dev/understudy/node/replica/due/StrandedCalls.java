package dev.understudy.node.replica.due;

import dev.understudy.node.replica.LedPartition;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.ListBacklogs;
import dev.understudy.state.machine.ListDue;
import dev.understudy.state.machine.SystemCommand;
import java.util.function.Predicate;

/**
 * Looks for timers and messages that wait in a partition which can commit only by going on alone.
 * Its {@link SystemWork} may be unable to log them, or even to list them.
 */
public final class StrandedCalls {
  private static final long LOOK_NANOS = 500_000_000;
  private static final int MOST_LISTED = 32;

  private final LedPartition led;
  private final Primary primary;
  private long nextLookNanos;

  public StrandedCalls(LedPartition led) {
    this.led = led;
    primary = led.primary;
  }

  public void onTick(long nowNanos) {
    if (!led.node.hasLaterCalls
        || !primary.commitWait.decidesOnGoingAlone()
        || primary.commitWait.nanos() > 0
        || nowNanos < nextLookNanos) {
      return;
    }
    nextLookNanos = nowNanos + LOOK_NANOS;
    if (primary.isServing() ? led.writes.hasOpenSystemWrite() : !primary.isHistorySettled()) {
      // No look can tell what such entries have left.
      primary.commitWait.noteUnloggedCall();
    } else if (led.canRead(0)) {
      look(new ListBacklogs(0), found -> !ListBacklogs.RESULT.fromBytes(found).isEmpty());
      look(
          new ListDue(0, led.node.parts.clock().steadyMillis(), MOST_LISTED),
          StrandedCalls::hasTimer);
    }
  }

  private static boolean hasTimer(byte[] due) {
    return ListDue.Found.CODEC.fromBytes(due).commands().stream()
        .anyMatch(command -> SystemCommand.in(command, 0, command.length) instanceof Fire);
  }

  private void look(SystemCommand listing, Predicate<byte[]> showsACall) {
    led.state.read(
        listing.encode(),
        (status, found) -> {
          if (status == Status.OK && primary.isLeading() && showsACall.test(found)) {
            primary.commitWait.noteUnloggedCall();
          }
        });
  }
}
