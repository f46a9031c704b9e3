package dev.understudy.runtime;

import dev.understudy.env.LeftThread;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedList;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.BaseStream;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A thread whose work can be told to end, if that work calls {@link #check} now and then. */
public final class Leash extends Thread implements LeftThread {
  private static final long LARGEST_ARRAY_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A look at the stack takes as long as hundreds of additions to a list. */
  private static final int ITEMS_PER_LOOK = 1024;

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private static final int NODE_BYTES = 24;
  private static final Class<?> COPIES = Collections.nCopies(0, "").getClass();
  private static final Set<Class<?>> LINKED =
      Set.of(
          LinkedList.class,
          ConcurrentLinkedQueue.class,
          ConcurrentLinkedDeque.class,
          LinkedBlockingQueue.class,
          LinkedBlockingDeque.class,
          LinkedTransferQueue.class);

  /** Those that run on any thread, since any call may be waiting for their classes. */
  private static final AtomicInteger ALL_INITIALISERS = new AtomicInteger();

  private final Object lock = new Object();
  private final LeashCheckChoice leashCheckChoice = new LeashCheckChoice();
  private volatile boolean pulled;
  private volatile boolean hasSlack = true;

  /** How many static initialisers it is in. Only this thread changes it. */
  private int initialisers;

  /** What it has allocated in those that have ended. */
  private long endedInitialiserBytes;

  private long bytesBeforeInitialiser;

  /** What it has put in the JDK's collections since it was pulled, or last looked at its stack. */
  private int items;

  /** Unwinds the work. A service that catches it meets it again once it has no slack. */
  private static final class Pulled extends Error {
    private static final long serialVersionUID = 1;

    Pulled() {
      super("the call has been dropped", null, false, false);
    }
  }

  public Leash(Runnable work, String name) {
    super(work, name);
    setDaemon(true);
  }

  /** Comes in each turn of a loop. */
  public static void check() {
    if (currentThread() instanceof Leash leash && leash.pulled) {
      leash.endIfDue(true);
    }
  }

  /** Comes at the start of each method. */
  public static void checkEntry() {
    if (currentThread() instanceof Leash leash && leash.pulled) {
      leash.endIfDue(false);
    }
  }

  private void endIfDue(boolean isLoop) {
    if (initialisers > 0) {
      return;
    }
    if (!hasSlack || leashCheckChoice.endsAt(isLoop, System.nanoTime(), allocatedBytes())) {
      if (hasSlack && leashCheckChoice.isCleaningUp()) {
        // A finally block may use a call that an interrupt fails, as to give a buffer back.
        var unused = interrupted();
      } else {
        interrupt();
      }
      throw new Pulled();
    } else if (isLoop && !leashCheckChoice.hasThrown()) {
      // A loop that has swallowed its interrupt must not go back to sleep.
      interrupt();
    }
  }

  /**
   * The same where one of the JDK's collections takes an item, which any code may have asked of it.
   */
  public static void checkInJdk() {
    if (currentThread() instanceof Leash leash && leash.pulled && ++leash.items == ITEMS_PER_LOOK) {
      try {
        if (STACK.walk(Leash::isCalledByTheService)) {
          check();
        }
      } finally {
        // Not before, since the look uses collections too.
        leash.items = 0;
      }
    }
  }

  /** The framework's own code must go on, and so must the loading or linking of a class. */
  private static boolean isCalledByTheService(Stream<StackWalker.StackFrame> frames) {
    return frames
        .skip(1)
        .filter(
            frame ->
                !isOfJdk(frame.getDeclaringClass())
                    || frame.getMethodName().equals("<clinit>")
                    || frame.getClassName().startsWith("java.lang.invoke.")
                    || ClassLoader.class.isAssignableFrom(frame.getDeclaringClass()))
        .findFirst()
        .map(StackWalker.StackFrame::getDeclaringClass)
        .filter(type -> !isOfJdk(type) && type.getClassLoader() != Leash.class.getClassLoader())
        .isPresent();
  }

  private static boolean isOfJdk(Class<?> type) {
    return type.getModule().isNamed();
  }

  /**
   * Begins a static initialiser, or the loading of a class, which must run to its end. The JVM
   * would refuse that class to every later call.
   */
  public static void enterInitialiser() {
    if (currentThread() instanceof Leash leash) {
      synchronized (leash.lock) {
        // This comes before the counts, since it may overflow the stack.
        if (leash.initialisers == 0) {
          leash.bytesBeforeInitialiser = leash.allocatedBytes();
        }
        leash.initialisers++;
        if (leash.pulled) {
          var unused = interrupted();
        }
      }
    }
    ALL_INITIALISERS.incrementAndGet();
  }

  public static void leaveInitialiser() {
    ALL_INITIALISERS.decrementAndGet();
    if (currentThread() instanceof Leash leash) {
      synchronized (leash.lock) {
        if (--leash.initialisers == 0) {
          leash.endedInitialiserBytes += leash.allocatedBytes() - leash.bytesBeforeInitialiser;
        }
        leash.interruptIfDue();
      }
    }
  }

  /** Comes before an array is made. The JVM would stop every thread before it gave up on one. */
  public static void checkArray(int length, int elementBytes) {
    long bytes = (long) length * elementBytes;
    if (bytes > LARGEST_ARRAY_BYTES) {
      throw new OutOfMemoryError(
          "an array of " + (bytes >> 20) + " MiB is over a quarter of the heap");
    }
  }

  /**
   * Comes before a linked list or queue is made of a collection. {@link Collections#nCopies} takes
   * no room, and the loop in which the JDK links its items cannot be ended.
   */
  public static void checkLinkedCopy(@Nullable Collection<?> source) {
    if (source != null && COPIES.isInstance(source)) {
      long bytes = (long) NODE_BYTES * source.size();
      if (bytes > LARGEST_ARRAY_BYTES) {
        throw new OutOfMemoryError(
            "a linked list of " + (bytes >> 20) + " MiB is over a quarter of the heap");
      }
    }
  }

  /** The same before {@link Collection#addAll}. */
  public static void checkAddAll(@Nullable Object target, @Nullable Collection<?> source) {
    if (target != null && COPIES.isInstance(source) && LINKED.contains(target.getClass())) {
      checkLinkedCopy(source);
    }
  }

  /** Stands in for {@link System#exit}, which would end each node that the call is sent to. */
  @SuppressWarnings("DoNotCallSuggester") // Only rewritten classes call it.
  public static void exit(int status) {
    throw new Error("a service may not call System.exit(" + status + ")");
  }

  /** Stands in for {@link Runtime#exit} and {@link Runtime#halt}. */
  @SuppressWarnings("DoNotCallSuggester") // Only rewritten classes call it.
  public static void exit(Runtime runtime, int status) {
    throw new Error("a service may not end the process, as it tried to with status " + status);
  }

  /** Comes before a call by reflection. */
  public static void checkMethod(Method method) {
    if (exits(method)) {
      throw new Error("a service may not end the process, as it tried to by reflection");
    }
  }

  /** Takes a handle that has just been looked up, and gives the stand-in for one that exits. */
  public static MethodHandle checked(MethodHandle found) throws ReflectiveOperationException {
    try {
      return exits(MethodHandles.reflectAs(Method.class, found))
          ? MethodHandles.lookup().findStatic(Leash.class, "exit", found.type())
          : found;
    } catch (IllegalArgumentException | ClassCastException ofNoPlainMethod) {
      return found;
    }
  }

  private static boolean exits(Method method) {
    return (method.getDeclaringClass() == System.class
            || method.getDeclaringClass() == Runtime.class)
        && (method.getName().equals("exit") || method.getName().equals("halt"));
  }

  /** Keeps a call's stream on its own thread, since no limit would count or end the pool's work. */
  public static @Nullable BaseStream<?, ?> confined(@Nullable BaseStream<?, ?> stream) {
    return stream != null && currentThread() instanceof Leash ? stream.sequential() : stream;
  }

  // These take a stream that the JDK makes from nothing, and may fill the heap with. It may outlive
  // the call that made it.
  public static <T> Stream<T> checked(Stream<T> source) {
    return source.peek(each -> check());
  }

  public static IntStream checked(IntStream source) {
    return source.peek(each -> check());
  }

  public static LongStream checked(LongStream source) {
    return source.peek(each -> check());
  }

  public static DoubleStream checked(DoubleStream source) {
    return source.peek(each -> check());
  }

  @Override
  public long allocatedBytes() {
    return Heap.allocatedBy(this);
  }

  @Override
  public long initialiserBytes() {
    synchronized (lock) {
      return endedInitialiserBytes
          + (initialisers == 0 ? 0 : allocatedBytes() - bytesBeforeInitialiser);
    }
  }

  @Override
  public boolean mayWaitForAClass() {
    return ALL_INITIALISERS.get() > 0;
  }

  @Override
  @SuppressWarnings("deprecation") // Java 17 has no threadId.
  public long lockOwner() {
    ThreadInfo own = ManagementFactory.getThreadMXBean().getThreadInfo(getId());
    return own == null ? NOBODY : own.getLockOwnerId();
  }

  @Override
  public void pull() {
    hasSlack = false;
    askToEnd();
  }

  @Override
  public void askToEnd() {
    synchronized (lock) {
      pulled = true;
      interruptIfDue();
    }
  }

  private void interruptIfDue() {
    if (pulled && initialisers == 0) {
      interrupt();
    }
  }
}
