package dev.understudy.state.saved;

import dev.understudy.service.StateCheck;
import dev.understudy.service.StateMachine;
import dev.understudy.state.work.Invocation;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes a state from one instance to the next. Going on only with what has been loaded makes every
 * write a rehearsal of a failover, so a real one changes nothing.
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
                "load and save lose stored values of %s. If that is meant, mark the class @Migrates"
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
    String lost =
        mayBeOfOtherCode && !check.migrates && !Arrays.equals(saved, again)
            ? check.lostField(saved, again, again, save(first))
            : null;
    return new Restored(inOrder(first, saved, again, instances), lost);
  }

  /**
   * Follows every load. If the instance saves something else, that is loaded in its turn. That
   * turns back a queue which load has reversed, and does no harm to a list of what a hash table
   * holds.
   */
  static StateMachine inOrder(
      StateMachine first, byte[] loaded, byte[] savedAgain, Supplier<StateMachine> instances) {
    return Arrays.equals(loaded, savedAgain) ? first : load(instances.get(), savedAgain);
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
   * @return what the new one saves
   */
  static byte[] reload(StateMachine old, byte[] saved, StateMachine fresh) {
    byte[] again;
    try {
      fresh.loadState(saved);
      again = fresh.saveState();
    } catch (Exception thrown) {
      throw new Failed("left a state that cannot be loaded and saved again", thrown);
    }
    if (!Arrays.equals(saved, again) && differ(old, saved, again)) {
      throw new Invocation.Breach(
          "left a state that differs once it is loaded, so load does not take all that save gives");
    }
    return again;
  }

  private static boolean differ(StateMachine old, byte[] saved, byte[] again) {
    StateCheck check = old.check();
    if (check.sameContent(saved, again)) {
      return false;
    }
    byte[] next = save(old);
    return check.sameContent(saved, next)
        || check.lostField(saved, again, saved, next) != null
        || check.lostField(again, saved, saved, next) != null;
  }

  static void requireFormat(int found, int known) {
    if (found != known) {
      throw new Invocation.Breach("found a state of the unknown format " + found);
    }
  }
}
