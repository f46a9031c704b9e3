package dev.understudy.state.saved;

import dev.understudy.service.StateMachine;
import dev.understudy.service.saved.StateChange;
import dev.understudy.service.saved.StateCheck;
import dev.understudy.service.schema.CodeHistory;
import dev.understudy.state.work.Invocation;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes a state from one instance to the next. Going on only with what has been loaded makes every
 * write a rehearsal of a failover, so a real one changes nothing.
 *
 * <p>A save may change its instance, so one that has saved serves no call. The one that does has
 * loaded what that saved. That also turns back a queue which load has reversed, and does no harm to
 * a list of what a hash table holds.
 */
final class Saving {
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

  static byte[] save(StateMachine instance) {
    try {
      return instance.saveState();
    } catch (Exception thrown) {
      throw new Failed("left a state that cannot be saved", thrown);
    }
  }

  /**
   * A new instance with a state from the rows.
   *
   * @param lostField one whose stored values a save would erase, or null
   */
  record Restored(StateMachine instance, @Nullable String lostField) {
    void requireWhole() {
      if (lostField != null) {
        throw new UnreadableState(
            new IllegalStateException(
                "load and save lose stored values of %s, or their order. If that is meant, mark the class @Migrates"
                    .formatted(lostField)));
      }
    }
  }

  /** What the same code has saved was checked at that write. */
  static Restored restore(
      byte[] saved, boolean mayBeOfOtherCode, Supplier<StateMachine> instances) {
    StateMachine first = load(instances.get(), saved);
    StateCheck check = first.check();
    if (check.isLoadedInPart) {
      // It may be read, and refuses to be saved.
      return new Restored(first, null);
    }
    byte[] again = save(first);
    Function<byte[], StateMachine> load = state -> load(instances.get(), state);
    String lostField =
        mayBeOfOtherCode && !check.migrates && !Arrays.equals(saved, again)
            ? new RoundTrip(saved, first, again, load).lostField()
            : null;
    return new Restored(load.apply(again), lostField);
  }

  private static StateMachine load(StateMachine fresh, byte[] saved) {
    try {
      fresh.loadState(saved);
      return fresh;
    } catch (Exception thrown) {
      throw new UnreadableState(thrown);
    }
  }

  /**
   * Gives a new instance what the old one has just saved, and fails if that loses something.
   *
   * @param isUnchecked see {@link CodeHistory#isUnchecked}
   */
  static StateMachine reload(
      StateMachine old, byte[] saved, boolean isUnchecked, Supplier<StateMachine> instances) {
    StateMachine first = instances.get();
    byte[] again;
    try {
      first.loadState(saved);
      again = first.saveState();
    } catch (Exception thrown) {
      throw new Failed("left a state that cannot be loaded and saved again", thrown);
    }
    Function<byte[], StateMachine> load = state -> load(instances.get(), state);
    if (!Arrays.equals(saved, again)) {
      if (differ(old, saved, again, isUnchecked)) {
        throw new Invocation.Breach(
            "left a state that differs once it is loaded, so load does not take all that save gives");
      }
      String reordered = isUnchecked ? null : new RoundTrip(saved, first, again, load).lostOrder();
      if (reordered != null) {
        throw new Invocation.Breach(
            "left a state that differs once it is loaded, as load changes the order of "
                + reordered);
      }
    }
    return load.apply(again);
  }

  private static boolean differ(StateMachine old, byte[] saved, byte[] again, boolean isUnchecked) {
    StateCheck check = old.check();
    if (check.sameContent(saved, again)) {
      return false;
    }
    byte[] next = save(old);
    return check.sameContent(saved, next)
        || (!isUnchecked
            && (losesAny(check.change(saved, again, saved, next))
                || losesAny(check.change(again, saved, saved, next))));
  }

  /**
   * The old instance has saved before and after the new one, so a noted time has moved there too.
   */
  private static boolean losesAny(StateChange change) {
    return change.changesTimes() || change.lostValues() != null;
  }

  static void requireFormat(int found, int known) {
    if (found != known) {
      throw new Invocation.Breach("found a state of the unknown format " + found);
    }
  }
}
