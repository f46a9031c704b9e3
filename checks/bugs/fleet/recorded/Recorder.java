import dev.understudy.api.*;
import dev.understudy.client.*;
import dev.understudy.remote.*;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
/** Sends a mix of calls through several clients with TLS, and writes down each attempt and each event. Lines on stdin: "rate N", "stop", "final FILE". */
public class Recorder {
  static PrintWriter out; static List<Cluster> clusters = new ArrayList<>(); static List<Remote<Ledger>> remotes = new ArrayList<>();
  static volatile boolean stop; static volatile int rate; static AtomicInteger open = new AtomicInteger(); static AtomicLongArray seen;
  static ScheduledExecutorService later = Executors.newSingleThreadScheduledExecutor(); static int me;
  static int I(String n, int d) { return Integer.getInteger(n, d); }
  static void attempt(int c, String op, int k, long token, int arg, RequestId id, Function<Ledger, Ledger.Head> f, int left) {
    long t0 = System.nanoTime(); open.incrementAndGet();
    remotes.get(c).async(id, f).whenComplete((h, e) -> {
      long t1 = System.nanoTime(); String res; boolean failed = false;
      if (e instanceof CompletionException) e = e.getCause();
      if (e == null) {
        res = (h.applied() ? "ok " : "saw ") + h.n() + " " + h.hash(); seen.set(k, h.n());
        if (h.pad().length > 0) { byte[] p = new byte[h.pad().length]; new Random(h.hash()).nextBytes(p); if (!Arrays.equals(p, h.pad())) res = "odd 0 0 pad"; }
      }
      else if (e instanceof ServiceException s) res = !s.wasDropped() && s.type().contains("IllegalState") && s.detail().matches("[-0-9]+ [-0-9]+") ? "ok " + s.detail() : (s.wasDropped() ? "dropped" : "odd") + " 0 0 " + s.getMessage().replace('\n', ' ');
      else if (e instanceof CallFailedException x) { res = x.outcome() + " 0 0 " + x.reason().replace('\n', ' '); failed = true; }
      else res = "odd 0 0 " + e;
      out.println(t0 + " " + t1 + " " + (me * 100 + c) + " " + op + " " + k + " " + token + " " + arg + " " + res);
      ThreadLocalRandom q = ThreadLocalRandom.current();
      if (id != null && left > 0 && !stop && (failed ? q.nextInt(4) > 0 : q.nextInt(8) == 0))
        later.schedule(() -> { if (!stop) attempt(any(), op, k, token, arg, id, f, left - 1); }, q.nextInt(3) == 0 ? q.nextInt(I("late", 20000)) : q.nextInt(100), TimeUnit.MILLISECONDS);
      // A read at once after an answer is the likeliest to be stale.
      if (e == null && token != 0 && !stop && q.nextInt(6) == 0) { String key = "k" + k; attempt(any(), "read", k, 0, 0, null, s -> s.head(key), 0); }
      open.decrementAndGet();
    });
  }
  static int any() { return ThreadLocalRandom.current().nextInt(remotes.size()); }
  static void event(String op, int reader, Event<Ledger.Added> e) { long t = System.nanoTime(); out.println("0 " + t + " " + (me * 100 + reader) + " " + op + " " + e.key().substring(1) + " 0 0 saw " + e.value().n() + " " + e.value().hash()); }
  public static void main(String[] a) throws Exception {
    out = new PrintWriter(new BufferedWriter(new FileWriter(a[1]), 1 << 16)); int keys = I("keys", 120), big = I("big", 2000), slow = I("slow", 10), large = I("large", 0), result = I("result", 20);
    rate = I("rate", 400); seen = new AtomicLongArray(keys); me = Integer.parseInt(a[2]); int flows = I("flows", 1), drop = I("drop", 3), reads = I("reads", 4000), maxOpen = I("open", 20000), skew = I("skew", 3);
    for (String ms : System.getProperty("timeouts", "30000,30000,1500,150").split(",")) {
      Cluster c = null;
      for (int i = 0; c == null; i++) try { c = Cluster.connect(a[0], java.nio.file.Path.of(a[3]), ClientSettings.DEFAULTS.withTimeoutNanos(Long.parseLong(ms) * 1000000)); } catch (CallFailedException e) { if (i > 40) throw e; }
      clusters.add(c); remotes.add(c.service(Ledger.class));
    }
    if (I("watch", 1) > 0) {
      RemoteEvents<Ledger.Added> ev = clusters.get(0).events(Ledger.Added.class); Executor ex = Executors.newSingleThreadExecutor();
      for (int k = 0; k < Math.min(keys, 2000); k++) if (("k" + k).hashCode() % 2 == 0) {
        int kk = k; out.println("0 0 " + me * 100 + " watching " + k + " 0 0 - 0 0");
        ev.watch("k" + k, Cursor.OLDEST, ex, e -> event("event", 0, e)).whenComplete((x, e) -> out.println("0 " + System.nanoTime() + " " + me * 100 + " watchend " + kk + " 0 0 odd 0 0 " + e));
      }
      for (int k = 0; k < keys; k++) if (("k" + k).hashCode() % 2 == 0) out.println("0 0 " + (me * 100 + 1) + " watching " + k + " 0 0 - 0 0");
      Thread feed = new Thread(() -> {
        String at = null;
        for (int round = 0; round < 100000; round++) try (Feed<Ledger.Added> f = ev.feed(at == null ? FeedCursor.OLDEST : FeedCursor.parse(at))) {
          for (int i = ThreadLocalRandom.current().nextInt(3000); i >= 0; i--) { var b = f.next().join(); b.events().forEach(e -> event("event", 1, e)); if (i == 0) at = b.cursor().toString(); }
        } catch (RuntimeException e) { out.println("0 " + System.nanoTime() + " 1 feedend 0 0 0 odd 0 0 " + e); return; }
      }); feed.setDaemon(true); feed.start();
    }
    Thread load = new Thread(() -> {
      Random r = new Random(); long token = me * 1000000000L, next = System.nanoTime();
      while (!stop) {
        int now = rate; if (now == 0) { LockSupport.parkNanos(5000000); continue; }
        next = Math.max(next + 1000000000L / now, System.nanoTime() - 50000000); if (next - System.nanoTime() > 500000) LockSupport.parkNanos(next - System.nanoTime());
        if (open.get() > maxOpen) continue;
        int k = (int) (keys * Math.pow(r.nextDouble(), skew)), c = any(), x = r.nextInt(10000), arg = 0; String key = "k" + k; long t = ++token;
        if (k >= keys * 9 / 10 && r.nextInt(10) > 0) x = 0;
        String op = "add"; Function<Ledger, Ledger.Head> f; int nap = r.nextInt(I("nap", 80)); boolean coin = r.nextBoolean();
        byte[] pad = new byte[x < reads ? 0 : r.nextInt(200) == 0 ? r.nextInt(big * 100 + 1) : r.nextInt(4) == 0 ? r.nextInt(big + 1) : 0]; r.nextBytes(pad);
        if ((x -= reads) < 0) { op = "read"; f = r.nextInt(8) == 0 ? s -> s.audit(key) : s -> s.head(key); }
        else if ((x -= slow) < 0) { op = "read"; f = s -> s.headSlow(key, nap); }
        else if ((x -= slow) < 0) f = s -> s.addSlow(key, t, nap, coin);
        else if ((x -= 200) < 0) { op = "touch"; f = s -> s.touch(key); }
        else if ((x -= drop) < 0) { op = "drop"; f = s -> s.addDrop(key, t); }
        else if ((x -= 200) < 0) f = s -> s.addThrow(key, t);
        else if ((x -= large) < 0) { int kib = r.nextInt(I("kib", 15000)); f = s -> s.addLarge(key, t, kib); }
        else if ((x -= result) < 0) { int b = r.nextInt(I("bytes", 20000)); op = "result"; f = s -> s.addResult(key, t, b); }
        else if ((x -= 600) < 0) { op = "cas"; long n = seen.get(k); arg = (int) n; f = s -> s.addIf(key, t, n); }
        else if ((x -= 1000 * flows) < 0) { op = "send"; arg = (int) (keys * Math.pow(r.nextDouble(), skew)); String to = "k" + arg; byte[] less = pad.length > 250000 ? Arrays.copyOf(pad, 250000) : pad; f = s -> s.send(key, t, to, less); }
        else if ((x -= 600 * flows) < 0) { op = "arm"; int name = arg = coin ? r.nextInt(4) : (int) t, ms = r.nextBoolean() ? r.nextInt(50) : r.nextInt(5000); f = s -> s.arm(key, t, name, ms); }
        else if ((x -= 100 * flows) < 0) { op = "disarm"; int name = arg = r.nextInt(4); f = s -> s.disarm(key, t, name); }
        else f = s -> s.add(key, t, pad);
        RequestId id = null; boolean read = op.equals("read");
        if (!read && r.nextInt(100) < I("ids", 50)) {
          id = r.nextInt(4) > 0 ? clusters.get(any()).newId() : RequestId.parse(new UUID(System.currentTimeMillis() << 16 | 0x7000 | r.nextInt(4096), r.nextLong() >>> 2 | 1L << 63).toString());
          if (r.nextInt(10) == 0) attempt(any(), op, k, t, arg, id, f, 1);
        }
        attempt(c, op, k, read ? 0 : t, arg, id, f, 4);
      }
    });
    load.start(); System.out.println("ready");
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = in.readLine()) != null; ) {
      if (line.equals("stop")) { stop = true; load.join(); for (int i = 0; i < 400 && open.get() > 0; i++) Thread.sleep(100); out.flush(); System.out.println("stopped " + open.get()); }
      else if (line.equals("flush")) { out.flush(); System.out.println("done"); }
      else if (line.startsWith("rate ")) rate = Integer.parseInt(line.substring(5));
      else if (line.startsWith("final ")) try (PrintWriter w = new PrintWriter(line.substring(6))) {
        List<CompletableFuture<List<Long>>> all = new ArrayList<>();
        for (int k = 0; k < keys; k++) { String key = "k" + k; all.add(remotes.get(0).async(s -> s.all(key, 0))); attempt(0, "read", k, 0, 0, null, s -> s.audit(key), 0); }
        for (int k = 0; k < keys; k++) try {
          String key = "k" + k; List<Long> l = new ArrayList<>(all.get(k).get());
          for (List<Long> more = l; more.size() >= 100000; l.addAll(more)) more = remotes.get(0).blocking().all(key, l.size());
          StringBuilder b = new StringBuilder().append(k); for (long t : l) b.append(' ').append(t); w.println(b);
        } catch (Exception e) { w.println(k + " null"); }
        w.flush(); out.flush(); System.out.println("done");
      }
    }
    out.flush(); System.exit(0);
  }
}
