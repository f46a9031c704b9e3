package dev.understudy.env;
@SuppressWarnings("all")
public final class Stalls {
  static final String DIR = System.getProperty("stalls", "");
  static final boolean ON = !DIR.isEmpty();
  static final java.lang.management.ThreadMXBean MX = java.lang.management.ManagementFactory.getThreadMXBean();
  static final java.util.concurrent.ConcurrentLinkedQueue<Object[]> Q = new java.util.concurrent.ConcurrentLinkedQueue<>();
  static {
    if (ON) { Thread t = new Thread(() -> {
      try (var out = new java.io.PrintStream(new java.io.BufferedOutputStream(new java.io.FileOutputStream(DIR + "/stalls-" + ProcessHandle.current().pid())), false, java.nio.charset.StandardCharsets.UTF_8)) {
        while (true) { for (Object[] e = Q.poll(); e != null; e = Q.poll()) { for (Object o : e) { out.print(o); out.print(' '); } out.println(); } out.flush(); Thread.sleep(500); }
      } catch (Exception e) { throw new IllegalStateException(e); } }); t.setDaemon(true); t.start(); }
  }
  public static long cpu() { return ON ? MX.getCurrentThreadCpuTime() : 0; }
  public static void slow(String what, long nanos, long a, long b) { if (ON && nanos > 12_000_000 && (System.nanoTime() / 100) % 8 == 0) { Q.add(new Object[] {"S", what, System.nanoTime(), nanos, a, b}); } }
  public static void note(long t0, long c0, Object task) {
    if (!ON) { return; }
    long took = System.nanoTime() - t0;
    if (took > 2_000_000) { Q.add(new Object[] {t0, took, cpu() - c0, Thread.currentThread().getName(), task.getClass().getName()}); }
  }
  public static int mode; public static int phase = 7; static long since; public static final long[] COUNT = new long[16];
  public static boolean on(int bit) { return (mode & bit) != 0; }
  static { String[] ms = System.getProperty("modes", "0").split("/"); mode = Integer.parseInt(ms[0]);
    if (ms.length > 1) { Thread t = new Thread(() -> { try { while (true) { Thread.sleep(500 - System.currentTimeMillis() % 500); long n = (System.currentTimeMillis() + 20) / 500;
      var order = new java.util.ArrayList<Integer>(); for (int i = 0; i < ms.length; i++) { order.add(i); } java.util.Collections.shuffle(order, new java.util.Random((n / ms.length) * 0x9E3779B97F4A7C15L >>> 9));
      int nx = order.get((int) (n % ms.length)); mode = Integer.parseInt(ms[nx]); COUNT[8 + phase] += System.nanoTime() / 1000 - since; phase = 7; Thread.sleep(90); since = System.nanoTime() / 1000; phase = nx;
      if (n % ms.length == 0 && COUNT[0] > 0) { java.nio.file.Files.writeString(java.nio.file.Path.of(System.getProperty("counts") + ProcessHandle.current().pid()), java.util.Arrays.toString(COUNT)); } } } catch (Exception e) { throw new IllegalStateException(e); } }); t.setDaemon(true); t.start(); } }
  private Stalls() {}
}
