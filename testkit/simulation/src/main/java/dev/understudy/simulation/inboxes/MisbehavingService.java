package dev.understudy.simulation.inboxes;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.service.ForwardingMachine;
import dev.understudy.service.Service;
import dev.understudy.service.WrappedService;

/**
 * Makes some calls of a service fail badly once they have done their work. The history counts such
 * a call as refused, so its check finds any trace that one leaves.
 */
public final class MisbehavingService extends ForwardingMachine {
  private static final int ONE_CALL_IN = 30;

  /** Filling a limit takes real time. */
  private static final int ONE_FAILURE_IN_FILLS = 50;

  private static final byte[] FILLER = new byte[1 << 20];

  private final Store store;
  private long luck = 1;
  private boolean failed;

  private MisbehavingService(Service service, Store store) {
    super(service.open(store));
    this.store = store;
  }

  public static Service of(Service service) {
    return new WrappedService(service, store -> new MisbehavingService(service, store));
  }

  /** The seed follows the entry, so a retry that ran again would fare differently. */
  @Override
  public byte[] write(byte[] command, long wallMillis, long seed) {
    luck = seed;
    return afterwards(super.write(command, wallMillis, seed), true);
  }

  @Override
  public byte[] read(byte[] command) {
    return afterwards(super.read(command), false);
  }

  private byte[] afterwards(byte[] result, boolean writing) {
    if (failed) {
      // An instance must not be used after a dropped call. No check takes this for an answer.
      return new byte[0];
    }
    luck = SeededRandom.mix(luck, 1) >>> 1;
    failed = luck % ONE_CALL_IN == 0;
    if (failed) {
      fail(luck / ONE_CALL_IN, writing);
    }
    return result;
  }

  private void fail(long how, boolean writing) {
    if (!writing || how % ONE_FAILURE_IN_FILLS != 0) {
      throw how % 2 == 0 ? new StackOverflowError() : new OutOfMemoryError("on purpose");
    }
    try {
      for (long row = 0; ; row++) {
        store.rows("filler").put(Rows.key(row), FILLER);
      }
    } catch (Error caught) {
      // The call is dropped all the same.
    }
  }
}
