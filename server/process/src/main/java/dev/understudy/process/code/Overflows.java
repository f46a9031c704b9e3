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
 * Holds calls back while the JVM's error for stack or heap may be on its way out of another call.
 * That one's locks are free long before its classes are retired, and a full stack has no room to
 * tell anybody. So {@link OverflowMarks} only stores the error, and each call that ends meanwhile
 * waits until those that were running have ended too.
 */
public final class Overflows {
  /** Only rewritten classes set it. */
  @SuppressWarnings("NonFinalStaticField")
  public static volatile @Nullable Throwable latest;

  /** A call that has waited so long is sent back, so that its worker is free again. */
  private static final long LONGEST_WAIT_NANOS = 250_000_000;

  private static final long POLL_NANOS = 200_000;

  private static final VarHandle LATEST = handleOfLatest();

  private final Set<Runs> all = Collections.newSetFromMap(new WeakHashMap<>());
  private final ThreadLocal<Runs> own = ThreadLocal.withInitial(this::register);

  /** One thread's calls. */
  private static final class Runs {
    /** It rises as each begins and ends, so it is odd during one. */
    final AtomicLong edges = new AtomicLong();

    /** A thread that hangs in retired classes holds nobody back. */
    int generation;
  }

  private synchronized Runs register() {
    Runs runs = new Runs();
    all.add(runs);
    return runs;
  }

  private synchronized List<Runs> threads() {
    return List.copyOf(all);
  }

  void onBegun(int generation) {
    Runs runs = own.get();
    runs.generation = generation;
    runs.edges.setRelease((runs.edges.getPlain() + 2) | 1);
  }

  void onEnded() {
    AtomicLong edges = own.get().edges;
    edges.setRelease((edges.getPlain() | 1) + 1);
  }

  /** Comes after this thread's call has ended. Returns false if it gives up. */
  boolean awaitOthers(int generation, BooleanSupplier isRetired) {
    Throwable seen = latest;
    if (seen == null) {
      return true;
    }
    long beganNanos = System.nanoTime();
    for (Runs other : threads()) {
      long edges = other.edges.get();
      while (edges % 2 == 1 && other.generation == generation && other.edges.get() == edges) {
        if (isRetired.getAsBoolean() || System.nanoTime() - beganNanos > LONGEST_WAIT_NANOS) {
          return false;
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
    if (!isRetired.getAsBoolean()) {
      var unused = LATEST.compareAndSet(seen, (Throwable) null);
    }
    return true;
  }

  private static VarHandle handleOfLatest() {
    try {
      return MethodHandles.lookup().findStaticVarHandle(Overflows.class, "latest", Throwable.class);
    } catch (ReflectiveOperationException impossible) {
      throw new LinkageError("latest", impossible);
    }
  }
}
