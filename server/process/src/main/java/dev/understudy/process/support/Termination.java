package dev.understudy.process.support;

import dev.understudy.runtime.Halt;
import dev.understudy.runtime.OwnThreads;

/** How a server ends. SIGTERM gives exit code 0, also before there is anything to hand over. */
public final class Termination {
  private static volatile Runnable lastWork = () -> {};
  private static volatile int exitCode;
  private static volatile boolean failed;

  private Termination() {}

  /** Comes first in a server's process, since the JVM alone would exit with 143. */
  public static void expect() {
    Thread hook = new Thread(Termination::end, "termination");
    OwnThreads.add(hook);
    Runtime.getRuntime().addShutdownHook(hook);
  }

  /** Sets what must be done before the process ends, in place of any earlier work. */
  public static void before(Runnable work) {
    lastWork = work;
  }

  /** Ends the process of its own accord, after that work. */
  public static void exit(int code) {
    exitCode = code;
    System.exit(code);
  }

  /** Lets that work turn exit code 0 into 1. */
  public static void fail() {
    failed = true;
  }

  private static void end() {
    // A start-up that the signal has broken off may still fail, which is no news.
    int code = exitCode;
    lastWork.run();
    Halt.withCode(failed ? Math.max(1, code) : code);
  }
}
