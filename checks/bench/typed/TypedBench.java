import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * The workload of scenarios/cost-per-write.toml through {@link Remote}, as an application calls it.
 * Each user's ids must be 1 to n, each given once, and n must be the newest message at the end.
 * Only a call whose outcome is unknown may leave a gap, so a refused one must have had no effect.
 */
public final class TypedBench {
  private static final int USERS = Integer.getInteger("users", 45_000);
  private static final int BODY_BYTES = Integer.getInteger("body", 200);
  private static final double ZIPF = Double.parseDouble(System.getProperty("zipf", "0.99"));
  private static final int GATEWAY_CONNECTIONS = 16;
  private static final int PROBES = 5_000;
  private static final long SECOND = 1_000_000_000;
  private static final long PACING_NANOS = 500_000;

  /** Beyond this, due calls wait unsent. Their waits still count from when they were due. */
  private static final int MAX_OPEN = 200_000;

  /** After an overload, a call that takes longer shows that things are not yet normal. */
  private static final long NORMAL_NANOS = SECOND / 10;

  private static final long TIMEOUT_NANOS = Long.getLong("timeout", 30_000) * 1_000_000;

  private final AtomicIntegerArray unknown = new AtomicIntegerArray(USERS);
  private final AtomicInteger failures = new AtomicInteger();
  private final String[] users = new String[USERS];
  private final BitSet[] ids = new BitSet[USERS];
  private final int[] draws = zipfDraws();
  private final String body = "x".repeat(BODY_BYTES);
  private final Recorder waits = new Recorder(3600 * SECOND, 3);
  private final List<Cluster> clusters = new ArrayList<>();
  private final List<Remote<Inbox>> clients = new ArrayList<>();
  private volatile boolean running;
  private double lastRate;

  private TypedBench(String managers, int connections) {
    Arrays.setAll(users, user -> "u" + user);
    Arrays.setAll(ids, user -> new BitSet());
    for (int i = 0; i < connections; i++) {
      clusters.add(
          Cluster.connect(managers, null, ClientSettings.DEFAULTS.withTimeoutNanos(TIMEOUT_NANOS)));
      clients.add(clusters.get(i).service(Inbox.class));
    }
  }

  /** Takes the managers, a scratch file, and phases such as async:4096:15 or blocking:64:10. */
  public static void main(String[] arguments) throws Exception {
    TypedBench bench = new TypedBench(arguments[0], Integer.getInteger("connections", 4));
    for (String phase : Arrays.asList(arguments).subList(2, arguments.length)) {
      String[] parts = phase.split(":", -1);
      if (parts[0].equals("floor")) {
        printFloor(Path.of(arguments[1]));
      } else if (parts[0].equals("paced")) {
        bench.pace(Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
      } else if (parts[0].equals("overload")) {
        bench.new Overload().run(Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
      } else {
        bench.run(parts[0], Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
      }
    }
    System.out.printf("checked %,d ids%n", bench.check());
  }

  private void run(String kind, int inFlight, int seconds) throws InterruptedException {
    running = true;
    clusters.forEach(each -> each.spinFor(Duration.ofMillis(kind.equals("spinning") ? 1 : 0)));
    List<CompletableFuture<Void>> callers = new ArrayList<>();
    int count = kind.equals("gateway") ? Math.min(inFlight, GATEWAY_CONNECTIONS) : inFlight;
    for (int i = 0; i < count; i++) {
      Remote<Inbox> inbox = clients.get(i % clients.size());
      CompletableFuture<Void> done = new CompletableFuture<>();
      switch (kind) {
        case "async" -> keepCalling(inbox, done);
        case "blocking", "spinning" -> done = onThread(() -> block(inbox));
        case "gateway" -> done = onThread(() -> pipeline(inFlight / count));
        default -> throw new IllegalArgumentException("no phase is called " + kind);
      }
      callers.add(done);
    }
    waits.reset();
    long start = System.nanoTime();
    Thread.sleep(1000L * seconds);
    Histogram measured = waits.getIntervalHistogram();
    lastRate = measured.getTotalCount() * 1e9 / (System.nanoTime() - start);
    running = false;
    callers.forEach(CompletableFuture::join);
    print(kind + ", " + inFlight + " in flight", lastRate, measured);
    if (failures.get() > 0) {
      System.out.printf("  and %d calls failed%n", failures.getAndSet(0));
    }
  }

  /** Calls at a share of the last phase's rate, whatever the answers do. */
  private void pace(int percent, int seconds) {
    double gapNanos = SECOND / (lastRate * percent / 100);
    Semaphore room = new Semaphore(MAX_OPEN);
    Histogram all = new Histogram(3600 * SECOND, 3);
    waits.reset();
    long start = System.nanoTime();
    long calls = 0;
    for (int from = 0; from < seconds; from += 60) {
      int until = Math.min(seconds, from + 60);
      long before = System.nanoTime();
      while (calls * gapNanos < until * SECOND) {
        LockSupport.parkNanos(PACING_NANOS);
        long elapsed = Math.min(System.nanoTime() - start, until * SECOND);
        for (; calls * gapNanos <= elapsed; calls++) {
          room.acquireUninterruptibly();
          Remote<Inbox> inbox = clients.get((int) (calls / 256 % clients.size()));
          callDueAt(inbox, start + (long) (calls * gapNanos), room);
        }
      }
      Histogram part = waits.getIntervalHistogram();
      all.add(part);
      print("  to " + until + " s", part.getTotalCount() * 1e9 / (System.nanoTime() - before), part);
    }
    room.acquireUninterruptibly(MAX_OPEN);
    all.add(waits.getIntervalHistogram());
    print("paced at " + percent + "%", calls * 1e9 / (System.nanoTime() - start), all);
  }

  private void callDueAt(Remote<Inbox> inbox, long dueNanos, Semaphore room) {
    int user = drawUser();
    inbox
        .async(each -> each.append(users[user], body))
        .whenComplete(
            (id, failure) -> {
              if (failure != null || !record(user, id, dueNanos)) {
                exitWith(failure != null ? failure : givenTwice(user, id));
              }
              room.release();
            });
  }

  /** Offers more than the last phase's rate, and then a quarter of it until all is normal. */
  private final class Overload {
    private final Recorder refusals = new Recorder(3600 * SECOND, 2);
    private final LongAdder ended = new LongAdder();
    private volatile long abnormalNanos;
    private long made;

    void run(int percent, int seconds) {
      offer(percent, seconds * SECOND / 2);
      waits.reset();
      refusals.reset();
      long before = made;
      offer(percent, seconds * SECOND / 2);
      double percentOfPeak = 100 / (lastRate * seconds / 2);
      double offered = (made - before) * percentOfPeak;
      Histogram answers = waits.getIntervalHistogram();
      Histogram refused = refusals.getIntervalHistogram();
      long fell = System.nanoTime();
      do {
        offer(25, SECOND / 2);
      } while (System.nanoTime() - abnormalNanos < SECOND || made - ended.sum() > lastRate / 10);
      System.out.printf(
          "overload, %.0f%% offered: goodput %.0f%%, p99 %.0f ms; refused after %.1f ms, p99 %.0f;"
              + " %d unknown so far; normal after %.2f s%n",
          offered,
          answers.getCountBetweenValues(0, TIMEOUT_NANOS) * percentOfPeak,
          answers.getValueAtPercentile(99) / 1e6,
          refused.getValueAtPercentile(50) / 1e6,
          refused.getValueAtPercentile(99) / 1e6,
          IntStream.range(0, USERS).map(unknown::get).sum(),
          Math.max(0, abnormalNanos - fell) / 1e9);
      while (ended.sum() < made) {
        LockSupport.parkNanos(PACING_NANOS);
      }
    }

    /** Times count from each call, since this thread may itself fall behind. */
    private void offer(int percent, long nanos) {
      double gapNanos = SECOND / (lastRate * percent / 100);
      long start = System.nanoTime();
      for (long calls = 0, now = start; now < start + nanos; now = System.nanoTime()) {
        if (calls * gapNanos > now - start) {
          LockSupport.parkNanos(PACING_NANOS);
        } else {
          calls++;
          call(clients.get((int) (made++ / 32 % clients.size())), drawUser(), now);
        }
      }
    }

    private void call(Remote<Inbox> inbox, int user, long start) {
      // Unlike whenComplete, this wraps no failure in an exception with a stack trace.
      inbox
          .async(each -> each.append(users[user], body))
          .handle(
              (id, failure) -> {
                long now = System.nanoTime();
                if (failure instanceof CallFailedException failed) {
                  if (failed.outcome() == Outcome.REFUSED) {
                    refusals.recordValue(now - start);
                  } else {
                    unknown.incrementAndGet(user);
                  }
                } else if (failure != null || !record(user, id, start)) {
                  exitWith(failure != null ? failure : givenTwice(user, id));
                }
                if (failure != null || now - start > NORMAL_NANOS) {
                  abnormalNanos = now;
                }
                ended.increment();
                return null;
              });
    }
  }

  private static void exitWith(Throwable failure) {
    failure.printStackTrace();
    System.exit(1);
  }

  private static void print(String phase, double rate, Histogram measured) {
    System.out.printf(
        "%s: %.0f writes/s, p50 %.2f, p99 %.1f, longest %.0f ms%n",
        phase,
        rate,
        measured.getValueAtPercentile(50) / 1e6,
        measured.getValueAtPercentile(99) / 1e6,
        measured.getMaxValue() / 1e6);
  }

  private void keepCalling(Remote<Inbox> inbox, CompletableFuture<Void> done) {
    int user = drawUser();
    long start = System.nanoTime();
    inbox
        .async(each -> each.append(users[user], body))
        .whenComplete(
            (id, failure) -> {
              if (failure != null && !isExcused(failure, user)) {
                done.completeExceptionally(failure);
              } else if (failure == null && !record(user, id, start)) {
                done.completeExceptionally(givenTwice(user, id));
              } else if (running) {
                keepCalling(inbox, done);
              } else {
                done.complete(null);
              }
            });
  }

  /** With a time-out of its own, a closed loop counts the calls that fail and goes on. */
  private boolean isExcused(Throwable failure, int user) {
    if (Long.getLong("timeout") == null || !(failure instanceof CallFailedException failed)) {
      return false;
    }
    unknown.addAndGet(user, failed.outcome() == Outcome.UNKNOWN ? 1 : 0);
    if (failures.getAndIncrement() == 0) {
      System.out.println(failed.getMessage());
    }
    return true;
  }

  private void block(Remote<Inbox> inbox) {
    while (running) {
      int user = drawUser();
      long start = System.nanoTime();
      long id = inbox.blocking().append(users[user], body);
      if (!record(user, id, start)) {
        throw givenTwice(user, id);
      }
    }
  }

  private static CompletableFuture<Void> onThread(Runnable work) {
    return CompletableFuture.runAsync(work, task -> new Thread(task).start());
  }

  private record Sent(int user, long startNanos) {}

  /** Keeps so many commands open on one connection to the gateway. */
  private void pipeline(int depth) {
    byte[] tail = ("$" + BODY_BYTES + "\r\n" + body + "\r\n").getBytes(US_ASCII);
    try (Socket socket = new Socket("127.0.0.1", Integer.getInteger("gateway"))) {
      socket.setTcpNoDelay(true);
      OutputStream out = new BufferedOutputStream(socket.getOutputStream(), 1 << 16);
      BufferedReader in =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      ArrayDeque<Sent> open = new ArrayDeque<>();
      while (running || !open.isEmpty()) {
        while (running && open.size() < depth) {
          int user = drawUser();
          String head = "*3\r\n$12\r\nINBOX.APPEND\r\n$" + users[user].length() + "\r\n";
          open.add(new Sent(user, System.nanoTime()));
          out.write((head + users[user] + "\r\n").getBytes(US_ASCII));
          out.write(tail);
        }
        out.flush();
        for (boolean more = !open.isEmpty(); more; more = in.ready()) {
          Sent sent = open.remove();
          long id = Long.parseLong(in.readLine().substring(1));
          if (!record(sent.user(), id, sent.startNanos())) {
            throw givenTwice(sent.user(), id);
          }
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns whether the id is new. */
  private boolean record(int user, long id, long startNanos) {
    waits.recordValue(System.nanoTime() - startNanos);
    synchronized (ids[user]) {
      boolean isNew = !ids[user].get((int) id);
      ids[user].set((int) id);
      return isNew;
    }
  }

  private IllegalStateException givenTwice(int user, long id) {
    return new IllegalStateException(users[user] + " was given the id " + id + " twice");
  }

  private long check() {
    return IntStream.range(0, USERS).parallel().mapToLong(this::check).sum();
  }

  private int check(int user) {
    int count = ids[user].cardinality();
    List<Message> newest = clients.get(user % clients.size()).blocking().list(users[user], 1);
    long stored = newest.isEmpty() ? 0 : newest.get(0).id();
    if (ids[user].get(0) || ids[user].length() > stored + 1 || stored > count + unknown.get(user)) {
      throw new IllegalStateException(
          "%s has %d answers, but its newest message is %d".formatted(users[user], count, stored));
    }
    return count;
  }

  private int drawUser() {
    return draws[ThreadLocalRandom.current().nextInt(draws.length)];
  }

  /** Each user as often as its share of the traffic. */
  private static int[] zipfDraws() {
    double total = IntStream.rangeClosed(1, USERS).mapToDouble(k -> Math.pow(k, -ZIPF)).sum();
    int[] draws = new int[1 << 21];
    double share = 0;
    int filled = 0;
    for (int user = 0; user < USERS; user++) {
      share += Math.pow(user + 1, -ZIPF) / total;
      for (; filled < Math.min(1, share) * draws.length; filled++) {
        draws[filled] = user;
      }
    }
    return draws;
  }

  private interface Probe {
    void run(int number) throws IOException;
  }

  /** The least that a write can take here: two round trips and one sync, with blocking calls. */
  private static void printFloor(Path scratch) throws IOException {
    byte[] bytes = new byte[256];
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket near = new Socket(server.getInetAddress(), server.getLocalPort());
        Socket far = server.accept()) {
      new Thread(() -> echo(far, bytes.length)).start();
      double trip =
          medianMillis(
              number -> {
                near.getOutputStream().write(bytes);
                near.getInputStream().readNBytes(bytes, 0, bytes.length);
              });
      double sync = syncMillis(scratch, bytes);
      System.out.printf(
          "round trip %.3f, sync %.3f, floor %.3f ms%n", trip, sync, 2 * trip + sync);
    }
    printSharedSync(scratch, bytes);
  }

  /** No part of the floor. It shows what the three replicas lose by having one disk. */
  private static void printSharedSync(Path scratch, byte[] bytes) {
    List<CompletableFuture<Double>> writers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Path own = scratch.resolveSibling(scratch.getFileName() + "-" + i);
      writers.add(
          CompletableFuture.supplyAsync(
              () -> syncMillis(own, bytes), task -> new Thread(task).start()));
    }
    double mean = writers.stream().mapToDouble(CompletableFuture::join).average().orElseThrow();
    System.out.printf("a sync beside two others %.3f ms%n", mean);
  }

  private static double syncMillis(Path scratch, byte[] bytes) {
    try (FileChannel file =
        FileChannel.open(scratch, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(PROBES * bytes.length));
      file.force(true);
      return medianMillis(
          number -> {
            file.write(ByteBuffer.wrap(bytes), (long) number * bytes.length);
            file.force(false);
          });
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void echo(Socket socket, int length) {
    try {
      for (int i = 0; i < PROBES; i++) {
        socket.getOutputStream().write(socket.getInputStream().readNBytes(length));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static double medianMillis(Probe probe) throws IOException {
    Histogram times = new Histogram(3);
    for (int number = 0; number < PROBES; number++) {
      long start = System.nanoTime();
      probe.run(number);
      times.recordValue(System.nanoTime() - start);
    }
    return times.getValueAtPercentile(50) / 1e6;
  }
}
