package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.rows.TimerTable;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.PartitionMachine;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a timer. */
record FireHandler(Fire fire) implements SystemHandler {
  static final long RETRY_MILLIS = 3000;
  private static final long SPREAD_MILLIS_EACH = 10;
  private static final long SPREAD_BYTES_A_MILLI = 256;
  private static final long LONGEST_SPREAD_MILLIS = 600_000;

  /** The clock may have gone back since the timer was found due. */
  @Override
  public @Nullable Effect screen(Runner by, PartitionMachine machine, Request request) {
    return request.entry().wallMillis() < fire.atMillis() ? Runner.NO_ROOM : null;
  }

  @Override
  public boolean keepsItsCall() {
    return true;
  }

  @Override
  public boolean claim(KeyedStore store, Instance instance) {
    return fire.claim(store);
  }

  /** A call that is to blame would most likely fail again. Any other timer is put off. */
  @Override
  public Effect afterDrop(Runner by, PartitionMachine machine, Request request, Effect dropped) {
    return SystemRowChange.of(
        by,
        machine,
        rows -> {
          long retryMillis =
              retryOf(request) + (dropped.equals(Runner.HELD) ? spreadMillis(rows, request) : 0);
          new TimerTable(rows, fire.group())
              .setBack(fire.name(), fire.atMillis(), fire.call(), failureIn(dropped), retryMillis);
          return dropped.result();
        });
  }

  /** Thousands that all came again at once would keep the partition's other timers waiting. */
  private long spreadMillis(SystemRows rows, Request request) {
    long eachMillis = SPREAD_MILLIS_EACH + fire.call().length / SPREAD_BYTES_A_MILLI;
    long spanMillis = Math.min(LONGEST_SPREAD_MILLIS, OverdueCounts.in(rows).putOff() * eachMillis);
    return Math.floorMod(PartitionMachine.seedOf(request.entry(), request.write()), spanMillis + 1);
  }

  /** Empty if the call is not to blame. */
  static String failureIn(Effect dropped) {
    byte[] result = dropped.result();
    return result.length == 0 ? "" : Objects.requireNonNull(CallPeek.thrownIn(result)).detail();
  }

  static long retryOf(Request putOff) {
    return putOff.entry().wallMillis() + RETRY_MILLIS;
  }
}
