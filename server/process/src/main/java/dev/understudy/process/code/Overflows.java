package dev.understudy.process.code;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds calls back while the JVM's error for stack or heap may be on its way out of another call,
 * whose locks are free long before its classes are retired. That call is a <i>suspect</i> until it
 * ends. A full stack may have no room to say which it is, and then all that are running are.
 */
public final class Overflows {
  /** An error whose call is not known. Only {@link OverflowMarks} sets it. */
  @SuppressWarnings("NonFinalStaticField")
  public static volatile @Nullable Throwable unclaimed;

  /** A call that has waited so long is sent back, so that its worker is free again. */
  private static final long LONGEST_WAIT_NANOS = 250_000_000;

  private static final long POLL_NANOS = 200_000;
  private static final VarHandle UNCLAIMED = handleOfUnclaimed();
  private static final Set<Runs> ALL = Collections.newSetFromMap(new WeakHashMap<>());
  private static final ThreadLocal<@Nullable Runs> OWN = new ThreadLocal<>();

  /** It rises after a call has become a suspect. */
  private static final AtomicLong SUSPICIONS = new AtomicLong();

  /** So many were known to be over. */
  private volatile long settled;

  /** One thread's calls. */
  private static final class Runs {
    /** It rises as each begins and ends, so it is odd during one. */
    final AtomicLong edges = new AtomicLong();

    volatile long suspectAt;

    /** A thread that hangs in retired classes holds nobody back. */
    int generation;

    void suspect() {
      suspectAt = edges.get();
    }

    boolean isSuspectIn(int asked) {
      long at = suspectAt;
      return at % 2 == 1 && edges.get() == at && generation == asked;
    }
  }

  /** Only rewritten classes call it, just after they have stored the error. */
  public static void claim(Throwable error) {
    Runs runs = OWN.get();
    if (runs != null) {
      runs.suspect();
    }
    onSuspected(error);
  }

  private static void onSuspected(Throwable error) {
    SUSPICIONS.incrementAndGet();
    var unused = UNCLAIMED.compareAndSet(error, (Throwable) null);
  }

  private static List<Runs> threads() {
    synchronized (ALL) {
      return List.copyOf(ALL);
    }
  }

  private static Runs own() {
    Runs runs = OWN.get();
    if (runs == null) {
      runs = new Runs();
      OWN.set(runs);
      synchronized (ALL) {
        ALL.add(runs);
      }
    }
    return runs;
  }

  void onBegun(int generation) {
    Runs runs = own();
    runs.generation = generation;
    runs.edges.setRelease((runs.edges.getPlain() + 2) | 1);
  }

  void onEnded() {
    AtomicLong edges = own().edges;
    edges.setRelease((edges.getPlain() | 1) + 1);
  }

  /** Comes after this thread's call has ended. Returns false if it gives up. */
  boolean awaitSuspects(int generation, BooleanSupplier isRetired) {
    Throwable error = unclaimed;
    if (error != null) {
      threads().forEach(Runs::suspect);
      onSuspected(error);
    }
    long known = SUSPICIONS.get();
    if (known == settled) {
      return true;
    }
    long beganNanos = System.nanoTime();
    for (Runs other : threads()) {
      while (other.isSuspectIn(generation)) {
        if (isRetired.getAsBoolean() || System.nanoTime() - beganNanos > LONGEST_WAIT_NANOS) {
          return false;
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
    if (!isRetired.getAsBoolean()) {
      settled = known;
    }
    return true;
  }

  private static VarHandle handleOfUnclaimed() {
    try {
      return MethodHandles.lookup()
          .findStaticVarHandle(Overflows.class, "unclaimed", Throwable.class);
    } catch (ReflectiveOperationException impossible) {
      throw new LinkageError("unclaimed", impossible);
    }
  }

  static {
    // Linking takes far more stack than a call that has overflowed may have.
    claim(new StackOverflowError());
  }
}
