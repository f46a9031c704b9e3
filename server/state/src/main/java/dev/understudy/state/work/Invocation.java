package dev.understudy.state.work;

import dev.understudy.protocol.Write;
import dev.understudy.service.CutShort;
import dev.understudy.service.VersionGap;
import dev.understudy.service.call.DroppedResults;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * One run of a service's code, which may throw anything or never return.
 *
 * <p>A thread cannot be stopped, so a call is revoked. It sets {@link #inState} and then reads
 * {@link #failure}, and the revoker does the reverse. So once the revoker has seen it outside the
 * state, it never gets in again.
 */
public abstract class Invocation {
  private static final int SHOWN_FRAMES = 6;
  private static final AtomicIntegerFieldUpdater<Invocation> SETTLED =
      AtomicIntegerFieldUpdater.newUpdater(Invocation.class, "settled");

  // These two are set without calling a method, for which the stack may have no room left.
  /** Whether the call is in the framework's code, using the partition's state. */
  protected volatile boolean inState;

  /** Why the call has failed, whether or not its code has caught that. */
  protected volatile @Nullable Throwable failure;

  /** How often it has entered the state. It wraps. */
  int entries;

  @SuppressWarnings("UnusedVariable") // The updater reads it.
  private volatile int settled;

  /** A limit that a call has broken. It is an error, so that services do not catch it by chance. */
  public static class Breach extends Error {
    private static final long serialVersionUID = 1;

    /** Takes what the call did, as in "ran for over 5 s". */
    public Breach(String what) {
      super(what, null, false, false);
    }
  }

  /** It may have seen what a stopped call left half done, and is to run again in new classes. */
  public static final class Retired extends Breach {
    private static final long serialVersionUID = 1;

    public Retired() {
      super("ran in classes in which another call was stopped");
    }
  }

  /** Fails a call whose result stands for one that was too long. */
  public static void requireFits(byte[] result) {
    if (DroppedResults.isOverlong(result)) {
      throw new Breach("returned over " + (Write.MAX_COMMAND_BYTES >> 20) + " MiB");
    }
  }

  /** The service's code. */
  protected abstract void body();

  /** Names the method, the partition and the request, for an operator. */
  protected abstract String name();

  /** Whether nobody waits for the outcome any more. It is asked on the loop. */
  protected boolean isAbandoned() {
    return false;
  }

  /** False for work that may be set aside, and is never revoked. */
  protected boolean isLimited() {
    return true;
  }

  /** How many times the limit on a call's time it may take. It is asked on the loop. */
  protected int patience() {
    return 1;
  }

  /** Whether it may be blamed for a heap that fills while it runs. It is asked on the loop. */
  protected boolean mayBeBlamedForHeap() {
    return true;
  }

  /** It is not blamed for that before it has allocated this much. It is asked on the loop. */
  protected long explainedBytes() {
    return 0;
  }

  /** Whether that holds even if it is seen to keep most of the heap. */
  protected boolean mayTakeTheHeap() {
    return false;
  }

  /** Counts the parts of its work that have ended. Each part has the limits to itself. */
  protected int part() {
    return 0;
  }

  /** What it may allocate once it runs aside. It is asked on the loop. */
  protected abstract long memoryBytes();

  /** Its command, if it is a read that only its primary runs. It is asked on the loop. */
  protected byte @Nullable [] readCommand() {
    return null;
  }

  /** Runs on the loop when the call is left to its thread. */
  protected void onSetAside() {}

  /**
   * Its code is being ended at a place that it could not foresee: by the watchdog, which tells
   * first, or by the JVM, for lack of heap or stack. It may come again, and on any thread.
   */
  protected void onStopped() {}

  /** Whether its code is known to have ended. It is asked on the loop. */
  protected boolean hasReturned() {
    return false;
  }

  /** Comes on its thread, just before its code. */
  protected void onBegun() {}

  /** Comes after it, and after any {@link #onStopped}. False if a stop has retired its classes. */
  protected boolean tryEnd() {
    return true;
  }

  /** Whether its classes replace retired ones. It is then not dropped for what they cost. */
  protected boolean isInReloadedClasses() {
    return false;
  }

  /** Whether its classes have been retired. */
  protected boolean hasLostItsClasses() {
    return false;
  }

  /** Null if the call returned and broke no limit. */
  public final @Nullable Throwable failure() {
    return failure;
  }

  /** What a call did to fail, as in "overflowed its stack". */
  public static String causeOf(Throwable failure) {
    if (failure instanceof Breach || failure instanceof VersionGap || failure instanceof CutShort) {
      return String.valueOf(failure.getMessage());
    }
    return failure instanceof StackOverflowError
        ? "overflowed its stack"
        : "threw " + textOf(failure);
  }

  /** It is a service's own code that describes its error, and that may fail in turn. */
  public static String textOf(Throwable failure) {
    try {
      return failure.toString();
    } catch (Throwable speechless) {
      return failure.getClass().getName();
    }
  }

  /** The same for the log, with where it happened. */
  public static String describe(Throwable failure) {
    StringBuilder text = new StringBuilder(causeOf(failure));
    Arrays.stream(failure.getStackTrace())
        .limit(SHOWN_FRAMES)
        .forEach(frame -> text.append("\n\tat ").append(frame));
    return text.toString();
  }

  /** Comes before each use of the state, inside a try that clears {@link #inState} at its end. */
  protected final void enter() {
    inState = true;
    entries++;
    if (failure != null) {
      throw new Breach("has been dropped, and may not use its store");
    }
  }

  final void run() {
    Throwable thrown = null;
    onBegun();
    try {
      body();
    } catch (Throwable any) {
      thrown = any;
    }
    if (thrown instanceof VirtualMachineError) {
      onStopped();
    }
    if (!tryEnd() && !(thrown instanceof VirtualMachineError)) {
      thrown = new Retired();
    }
    if (thrown != null && failure == null) {
      failure = thrown;
    }
    inState = false;
  }

  /** Succeeds for whichever comes first: the call's return, or the watchdog that sets it aside. */
  final boolean trySettle() {
    return SETTLED.compareAndSet(this, 0, 1);
  }

  /** Returns whether the call is out of the state for good. If not, it must be tried again. */
  final boolean tryRevoke(String why) {
    if (failure == null) {
      failure = new Breach(why);
    }
    return !inState;
  }
}
