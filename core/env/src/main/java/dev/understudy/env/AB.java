package dev.understudy.env;

import java.io.PrintStream;
import java.util.SplittableRandom;

/** Throwaway: draws switches anew every 400 ms, alike in all processes, and counts writes. */
@SuppressWarnings("all")
public final class AB {
  private static volatile int bits;
  private static long writes;
  private static long slow;
  private static long nanos;

  private AB() {}

  public static boolean on(int bit) {
    return (bits >> bit & 1) != 0;
  }

  public static void count(long took) {
    writes++;
    nanos += took;
    slow += took > 15_000_000 ? 1 : 0;
  }

  private static long[] cpu() {
    Thread[] all = new Thread[200];
    long[] sum = new long[2];
    for (int i = root().enumerate(all) - 1; i >= 0; i--) {
      String name = all[i].getName();
      if (name.contains("worker") || name.matches("node:[-0-9.]*")) {
        sum[name.contains("worker") ? 1 : 0] +=
            java.lang.management.ManagementFactory.getThreadMXBean().getThreadCpuTime(all[i].getId());
      }
    }
    return sum;
  }

  private static ThreadGroup root() {ThreadGroup g = Thread.currentThread().getThreadGroup(); while (g.getParent() != null) g = g.getParent(); return g;}
  static {
    String file = System.getProperty("ab");
    int mask = Integer.getInteger("ab.mask", 0);
    int fixed = Integer.getInteger("ab.on", 0);
    bits = fixed;
    if (file != null) {
      Thread t = new Thread(() -> {
        try (PrintStream out = new PrintStream(file + "." + ProcessHandle.current().pid(), "UTF-8")) {
          while (true) {
            long phase = System.currentTimeMillis() / 400;
            bits = (new SplittableRandom(phase).nextInt() & mask) | fixed;
            Thread.sleep(80);
            long w = writes, s = slow, n = nanos, t0 = System.nanoTime(); long[] c = cpu();
            Thread.sleep(Math.max(1, (phase + 1) * 400 - System.currentTimeMillis()));
            long[] d = cpu();
            out.println(phase + " " + bits + " " + (writes - w) * 1e9 / (System.nanoTime() - t0) + " " + (slow - s) / (writes - w + 1.0) + " " + (nanos - n) / 1e6 / (writes - w + 1.0) + " " + (d[0] - c[0]) / (writes - w + 1.0) + " " + (d[1] - c[1]) / (writes - w + 1.0));
          }
        } catch (Exception e) {
          throw new IllegalStateException(e);
        }
      });
      t.setDaemon(true);
      t.start();
    }
  }
}
