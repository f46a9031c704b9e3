package dev.understudy.runtime;

import dev.understudy.env.LeftThread;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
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

  private final Object lock = new Object();
  private volatile boolean pulled;

  /** How many static initialisers it is in. Only this thread changes it. */
  private int initialisers;

  /** What it has put in the JDK's collections since it was pulled, or last looked at its stack. */
  private int items;

  /** Unwinds the work. A service that catches it meets it again at its next check. */
  private static final class Pulled extends Error {
    private static final long serialVersionUID = 1;

    Pulled() {
      super("the call has been dropped", null, false, false);
    }
  }

  Leash(Runnable work, String name) {
    super(work, name);
    setDaemon(true);
  }

  public static void check() {
    check(currentThread());
  }

  private static void check(Thread caller) {
    if (caller instanceof Leash leash && leash.pulled && leash.initialisers == 0) {
      throw new Pulled();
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
   * Begins a static initialiser, which must run to its end. The JVM would refuse its class to every
   * later call.
   */
  public static void enterInitialiser() {
    if (currentThread() instanceof Leash leash) {
      synchronized (leash.lock) {
        leash.initialisers++;
        if (leash.pulled) {
          var unused = interrupted();
        }
      }
    }
  }

  public static void leaveInitialiser() {
    if (currentThread() instanceof Leash leash) {
      synchronized (leash.lock) {
        leash.initialisers--;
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

  // These take a stream that the JDK makes from nothing, and may fill the heap with. A parallel
  // one runs on other threads too.
  public static <T> Stream<T> checked(Stream<T> source) {
    Thread caller = currentThread();
    return source.peek(each -> check(caller));
  }

  public static IntStream checked(IntStream source) {
    Thread caller = currentThread();
    return source.peek(each -> check(caller));
  }

  public static LongStream checked(LongStream source) {
    Thread caller = currentThread();
    return source.peek(each -> check(caller));
  }

  public static DoubleStream checked(DoubleStream source) {
    Thread caller = currentThread();
    return source.peek(each -> check(caller));
  }

  @Override
  public long allocatedBytes() {
    return Heap.allocatedBy(this);
  }

  @Override
  public void pull() {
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
