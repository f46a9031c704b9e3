package peers;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import peers.Traffic.Request;

/** Offers traffic to a client, records the latency of writes and has the answers checked. */
final class Load {
  static final long LIMIT_MICROS = 20_000;
  private static final int PRELOAD_IN_FLIGHT = 128;

  final AtomicLong acked = new AtomicLong();
  final AtomicLong reads = new AtomicLong();
  final AtomicLong retries = new AtomicLong();
  final AtomicLong duplicateIds = new AtomicLong();
  private final AtomicLong issued = new AtomicLong();
  private final AtomicLong late = new AtomicLong();
  private final Recorder latency = new Recorder(3);
  private final Traffic traffic;
  private final Client client;
  private final BitSet[] seenIds;
  private volatile boolean closedLoop;

  /** Null if the traffic has no reads. */
  private final Answers answers;

  Load(Traffic traffic, Client client, Answers answers) {
    this.traffic = traffic;
    this.client = client;
    this.answers = answers;
    seenIds = new BitSet[traffic.users];
    Arrays.setAll(seenIds, user -> new BitSet());
  }

  void preload() throws InterruptedException {
    for (Stream<Request> round : traffic.preloadRounds().toList()) {
      Semaphore room = new Semaphore(PRELOAD_IN_FLIGHT);
      for (Request fill : round.toList()) {
        take(room, 1);
        seenIds[fill.user()].set(1, fill.argument() + 1);
        client.send(new Fill(fill, room));
      }
      take(room, PRELOAD_IN_FLIGHT);
    }
  }

  private static void take(Semaphore room, int places) throws InterruptedException {
    if (!room.tryAcquire(places, 1, TimeUnit.MINUTES))
      throw new IllegalStateException("the preload has stalled");
  }

  void startClosedLoop(int inFlight) {
    closedLoop = true;
    for (int i = 0; i < inFlight; i++) issue(System.nanoTime());
  }

  /**
   * Sends on a fixed schedule. With giveUp, returns false once p99 can no longer be within the
   * limit.
   */
  boolean openLoop(int rate, double seconds, boolean giveUp) {
    long total = (long) (rate * seconds);
    long start = System.nanoTime();
    late.set(0);
    for (long i = 0; i < total; i++) {
      long intended = start + (long) (i * 1e9 / rate);
      for (long wait; (wait = intended - System.nanoTime()) > 0; ) LockSupport.parkNanos(wait);
      if (Thread.currentThread().isInterrupted()) return false;
      if (giveUp && (late.get() > total / 100 || unanswered() > rate)) return false;
      issue(intended);
    }
    return true;
  }

  /** Stops the closed loop, if any, and waits for the outstanding replies. */
  void drain() throws InterruptedException {
    closedLoop = false;
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (unanswered() > 0) {
      if (System.nanoTime() > deadline)
        throw new IllegalStateException(unanswered() + " calls unanswered after 30 s");
      Thread.sleep(5);
    }
  }

  /** Latencies in microseconds since the last call. */
  Histogram takeLatency() {
    return latency.getIntervalHistogram();
  }

  /** Ids below a user's highest that no reply carried. Only a retried write may leave one. */
  long missingIds() {
    return Arrays.stream(seenIds)
        .mapToLong(ids -> ids.isEmpty() ? 0 : ids.length() - 1 - ids.cardinality())
        .sum();
  }

  private long unanswered() {
    return issued.get() - acked.get() - reads.get();
  }

  private void issue(long intendedNanos) {
    issued.incrementAndGet();
    client.send(new TimedCall(traffic.next(), intendedNanos));
  }

  private void onAppended(int user, int id) {
    BitSet seen = seenIds[user];
    synchronized (seen) {
      if (seen.get(id)) duplicateIds.incrementAndGet();
      seen.set(id);
    }
    traffic.onAppended(user, id);
  }

  private record Fill(Request request, Semaphore room) implements Client.Call {
    @Override
    public void onRetry() {}

    @Override
    public void onAnswer(int number, List<Client.Message> page) {
      room.release();
    }
  }

  private final class TimedCall implements Client.Call {
    private final Request request;
    private final long intendedNanos;
    private final Answers.Before before;

    TimedCall(Request request, long intendedNanos) {
      this.request = request;
      this.intendedNanos = intendedNanos;
      before = answers == null ? null : answers.onSent(request);
    }

    @Override
    public Request request() {
      return request;
    }

    @Override
    public void onRetry() {
      retries.incrementAndGet();
      if (answers != null && client.mayApplyTwice()) answers.onSent(request);
    }

    @Override
    public void onAnswer(int number, List<Client.Message> page) {
      long now = System.nanoTime();
      if (answers != null) answers.onAnswer(request, before, number, page);
      if (request.method() == Traffic.Method.APPEND) onAppended(request.user(), number);
      boolean isRead = request.method().isRead();
      if (!isRead) {
        long micros = (now - intendedNanos) / 1000;
        latency.recordValue(micros);
        if (micros > LIMIT_MICROS) late.incrementAndGet();
      }
      if (closedLoop) issue(now);
      (isRead ? reads : acked).incrementAndGet();
    }
  }
}
