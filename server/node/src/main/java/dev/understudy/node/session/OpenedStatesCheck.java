package dev.understudy.node.session;

import dev.understudy.api.ServiceException;
import dev.understudy.env.Environment;
import dev.understudy.node.replica.LedPartition;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.service.call.CallPeek;
import dev.understudy.state.machine.CheckStates;
import dev.understudy.state.saved.HeapRows;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Raises an alarm for each partition that a restore or a forced switch has opened with a key's
 * state that the service cannot write to. Neither may wait for a check, nor end a node for it. So
 * the primary makes it afterwards, one partition at a time, as reads with the limits of any other.
 */
public final class OpenedStatesCheck implements StoredStateScan.Taker {
  private static final long RETRY_NANOS = 100_000_000;

  /** So many states share a call, behind which their partition's callers wait. */
  private static final int STATES_PER_CALL = 32;

  private final Environment env;
  private final Replicas replicas;

  /** The one that is being checked, or -1. */
  private int partition = -1;

  public OpenedStatesCheck(Replicas replicas) {
    this.replicas = replicas;
    env = replicas.parts.env();
  }

  public void onTick() {
    while (partition < 0) {
      int opened = replicas.parts.state().modes().takeOpenedUnchecked();
      if (opened < 0) {
        return;
      }
      LedPartition led = replicas.led(opened);
      if (led != null && led.state.exists()) {
        partition = opened;
        new StoredStateScan(partition, this).begin(led.state);
      }
    }
  }

  @Override
  public void onKeyStates(List<byte[]> states, Consumer<Boolean> wantsMore) {
    check(states, 0, STATES_PER_CALL, wantsMore);
  }

  private void check(List<byte[]> states, int from, int most, Consumer<Boolean> wantsMore) {
    LedPartition led = replicas.led(partition);
    if (led == null || from == states.size()) {
      wantsMore.accept(led != null);
      return;
    }
    Runnable again = () -> check(states, from, most, wantsMore);
    PrimaryTerm term = new PrimaryTerm(led);
    if (!term.canRun()) {
      env.schedule(RETRY_NANOS, again);
      return;
    }
    int to = Math.min(states.size(), from + most);
    term.read(
        new CheckStates(states.subList(from, to)),
        (status, result) -> {
          ServiceException dropped =
              status != Status.OK || result.length == 0 ? null : CallPeek.thrownIn(result);
          if (status != Status.OK) {
            env.schedule(RETRY_NANOS, again);
          } else if (dropped == null) {
            env.schedule(0, () -> check(states, to, most, wantsMore));
          } else if (to - from > 1) {
            // Several may also fail for their length, so only a single state's verdict counts.
            env.schedule(0, () -> check(states, from, 1, wantsMore));
          } else {
            raiseAlarm(dropped.detail());
            wantsMore.accept(false);
          }
        });
  }

  private void raiseAlarm(String reason) {
    env.log(
        Environment.Level.ALARM,
        ("Partition %d has opened with a state that this jar cannot write to, and may read wrongly:"
                + " %s. `check-service` names its key. Deploy a mended jar.")
            .formatted(partition, reason));
  }

  @Override
  public void onEnd(HeapRows.@Nullable Saved heapState) {
    partition = -1;
  }
}
