package dev.understudy.state.saved;

import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.rows.ServiceStore;
import dev.understudy.service.saved.StateCheck;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.GuardedStore;
import dev.understudy.state.work.Invocation;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Passes a state from one instance to the next, under one rule: a new instance that has loaded a
 * state must save that state. It holds for what a write leaves, and for what it finds in the rows
 * as far as {@code Migrates} does not waive it.
 *
 * <p>Going on only with what has been loaded makes every write a rehearsal of a failover. A save
 * may change its instance, so one that has saved is never used again.
 */
public final class Saving {
  private Saving() {}

  /** Drops the call, and shows in the log where the service's code has failed. */
  private static final class Failed extends Invocation.Breach {
    private static final long serialVersionUID = 1;
    private final Exception thrown;

    Failed(String what, Exception thrown) {
      super(what + ": " + Invocation.textOf(thrown));
      this.thrown = thrown;
    }

    @Override
    public StackTraceElement[] getStackTrace() {
      return thrown.getStackTrace();
    }
  }

  /** Throws the error that would drop a write which found that state, and left it as it was. */
  public static void rehearseWrite(Service code, byte[] tagged) {
    TaggedValue state = TaggedValue.decode(tagged);
    byte[] stored = state.value();
    Supplier<StateMachine> instances = () -> openAlone(code, state.service());
    requireStoredIsKept(stored, instances.get());
    requireWrittenIsKept(save(load(stored, instances.get())), instances.get());
  }

  /**
   * The same within the time of a call, which a heap state may exceed. A slow one is tried again,
   * since no call is stopped for loading its classes, or for a pause of its process.
   */
  public static void rehearseWrite(
      Service code, byte[] tagged, long limitNanos, LongSupplier clock) {
    for (int tries = 0; tries < 2; tries++) {
      long beganNanos = clock.getAsLong();
      rehearseWrite(code, tagged);
      if (!code.hasKeyState() || clock.getAsLong() - beganNanos <= limitNanos) {
        return;
      }
    }
    throw new Invocation.Breach(
        "would spend over %d ms (call_time) in load and save".formatted(limitNanos / 1_000_000));
  }

  /** A new instance that belongs to no partition. */
  public static StateMachine openAlone(Service code, String service) {
    return code.open(ServiceStore.of(new GuardedStore(new GroupTable(0)), service));
  }

  public static byte[] save(StateMachine instance) {
    try {
      return instance.saveState();
    } catch (Exception thrown) {
      throw new Failed("left a state that cannot be saved", thrown);
    }
  }

  public static StateMachine load(byte[] saved, StateMachine fresh) {
    try {
      fresh.loadState(saved);
      return fresh;
    } catch (Exception thrown) {
      throw new UnreadableState(thrown);
    }
  }

  /** The rule for a state from the rows. It uses up a new instance. */
  static void requireStoredIsKept(byte[] stored, StateMachine fresh) {
    var unused = isStoredKept(stored, fresh, false);
  }

  /**
   * The same, but a read is dropped only for a loss. New values or a new order leave its answer
   * right, as does a later version's field, so it returns false for those.
   */
  static boolean isStoredKept(byte[] stored, StateMachine fresh, boolean isRead) {
    StateCheck check = fresh.check();
    if (check.waivesAll()) {
      return true;
    }
    byte[] result;
    String objection;
    try {
      if (isRead && check.hasLaterFields(stored)) {
        return false;
      }
      fresh.loadState(stored);
      result = fresh.saveState();
      objection = check.objectionToChange(stored, result);
    } catch (Exception thrown) {
      throw new UnreadableState(thrown);
    }
    if (objection != null && (!isRead || check.loses(stored, result))) {
      throw new UnreadableState(objection);
    }
    return objection == null;
  }

  /** The rule for the state that a write leaves. It uses up a new instance. */
  static void requireWrittenIsKept(byte[] written, StateMachine fresh) {
    String field;
    try {
      fresh.loadState(written);
      field = fresh.check().differingField(written, fresh.saveState());
    } catch (Exception thrown) {
      throw new Failed("left a state that cannot be loaded and saved again", thrown);
    }
    if (field != null) {
      throw new Invocation.Breach(
          ("left a state that differs once it is loaded, in the values or the order of %s:"
                  + " load does not take all that save gives, or save adds something of its own")
              .formatted(field));
    }
  }

  static void requireFormat(int found, int known) {
    if (found != known) {
      throw new Invocation.Breach("found a state of the unknown format " + found);
    }
  }
}
