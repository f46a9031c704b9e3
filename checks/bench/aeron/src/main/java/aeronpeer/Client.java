package aeronpeer;

import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.exceptions.AeronException;
import io.aeron.logbuffer.Header;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.SingleWriterRecorder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One session on one thread: draws users, checks ids, records latency, and sends again after a
 * change of leader.
 */
final class Client implements EgressListener {
  static final int USERS = 45_000;
  private static final int SLOTS = 1 << 19;
  private static final int ANSWERED = -1;
  private static final long SECOND = 1_000_000_000L;
  private static final double[] CUMULATIVE = new double[USERS];
  private static final int[] USER_OF_RANK;
  private static final byte[] NOISE = new byte[1 << 20];

  static {
    double sum = 0;
    for (int rank = 0; rank < USERS; rank++) CUMULATIVE[rank] = sum += Math.pow(rank + 1, -0.99);
    List<Integer> users = new ArrayList<>(IntStream.range(0, USERS).boxed().toList());
    Collections.shuffle(users, new Random(1));
    USER_OF_RANK = users.stream().mapToInt(Integer::intValue).toArray();
    new Random(2).nextBytes(NOISE);
  }

  final SingleWriterRecorder latencyMicros = new SingleWriterRecorder(3);
  final AtomicLong acked = new AtomicLong();
  final BitSet[] seenIds = new BitSet[USERS];

  /** The longest time without any reply while writes were waiting. */
  final AtomicLong silenceNanos = new AtomicLong();

  long badIds;
  long resent;
  long reconnects;

  private final int[] userOfSlot = new int[SLOTS];
  private final long[] startOfSlot = new long[SLOTS];
  private final UnsafeBuffer request = new UnsafeBuffer(new byte[InboxService.REQUEST]);
  private final SplittableRandom random;
  private final Settings settings;
  private final Aeron aeron;
  private AeronCluster cluster;

  /**
   * Calls below oldest are answered, those below sent are on their way, and those below issued are
   * drawn.
   */
  private long oldest;

  private long sent;
  private long issued;
  private long lastProgress;

  Client(Settings settings, Aeron aeron, int seed) {
    this.settings = settings;
    this.aeron = aeron;
    random = new SplittableRandom(seed);
    Arrays.setAll(seenIds, user -> new BitSet());
    connect();
  }

  private void connect() {
    String endpoints =
        IntStream.range(0, Settings.SERVERS)
            .mapToObj(m -> m + "=" + settings.endpoint(m, 0))
            .collect(Collectors.joining(","));
    for (int attempt = 1; ; attempt++) {
      try {
        cluster =
            AeronCluster.connect(
                new AeronCluster.Context()
                    .aeron(aeron)
                    .egressListener(this)
                    .ingressChannel(settings.dataChannel("term"))
                    .ingressEndpoints(endpoints)
                    .egressChannel(
                        settings.dataChannel("term") + "|endpoint=" + Settings.HOST + ":0"));
        return;
      } catch (AeronException e) {
        if (attempt == 4) throw e;
      }
    }
  }

  /**
   * Writes for the given time, then waits up to 30 s for the rest. With rate 0 the loop is closed.
   * Otherwise writes are due on a fixed schedule and are timed from when they were due, even if the
   * limit held them back.
   */
  void run(int inFlight, double rate, double seconds) {
    if (inFlight > SLOTS)
      throw new IllegalArgumentException("at most " + SLOTS + " in flight for each client");
    long start = System.nanoTime();
    long end = start + (long) (seconds * SECOND);
    long first = issued;
    long total = (long) ((rate > 0 ? rate : 20e6) * seconds);
    long keepAlive = start;
    long lastReply = start;
    lastProgress = start;
    for (long now = start;
        now < end || oldest < issued || rate > 0 && issued - first < total;
        now = System.nanoTime()) {
      if (now > end + 30 * SECOND)
        throw new IllegalStateException(issued - acked.get() + " writes unanswered after 30 s");
      for (int i = 0; i < 64 && issued - oldest < inFlight && issued - first < total; i++) {
        long due = rate > 0 ? start + (long) ((issued - first) * 1e9 / rate) : now;
        if (due > now || due >= end) break;
        int rank = Arrays.binarySearch(CUMULATIVE, random.nextDouble(CUMULATIVE[USERS - 1]));
        userOfSlot[slot(issued)] = USER_OF_RANK[rank < 0 ? -rank - 1 : rank];
        startOfSlot[slot(issued++)] = due;
      }
      send();
      long ackedBefore = acked.getPlain();
      int polled = 0;
      while (polled < 16 && cluster.pollEgress() > 0) polled++;
      if (acked.getPlain() > ackedBefore || oldest == issued) {
        long after = System.nanoTime();
        if (after - lastReply > silenceNanos.get()) silenceNanos.set(after - lastReply);
        lastProgress = lastReply = after;
      }
      if (cluster.isClosed()) {
        reconnects++;
        connect();
        sendAgain();
      } else if (now - lastProgress > 15 * SECOND) {
        sendAgain();
      } else if (oldest == issued && now - keepAlive > SECOND) {
        keepAlive = now;
        cluster.sendKeepAlive();
      }
    }
  }

  private void send() {
    for (int i = 0; i < 256 && sent < issued; i++, sent++) {
      if (userOfSlot[slot(sent)] == ANSWERED) continue;
      request.putLong(0, sent);
      request.putInt(Long.BYTES, userOfSlot[slot(sent)]);
      request.putBytes(
          InboxService.REQUEST - InboxService.BODY,
          NOISE,
          random.nextInt(NOISE.length - InboxService.BODY),
          InboxService.BODY);
      if (cluster.offer(request, 0, InboxService.REQUEST) < 0) return;
    }
  }

  private void sendAgain() {
    resent += Math.max(0, sent - oldest);
    sent = oldest;
    lastProgress = System.nanoTime();
  }

  @Override
  public void onNewLeader(long session, long term, int leader, String endpoints) {
    sendAgain();
  }

  @Override
  public void onMessage(
      long session, long time, DirectBuffer reply, int offset, int length, Header header) {
    long call = reply.getLong(offset);
    int id = reply.getInt(offset + Long.BYTES);
    if (call < oldest || userOfSlot[slot(call)] == ANSWERED)
      return; // a retry's second answer: shows as a missing id
    BitSet seen = seenIds[userOfSlot[slot(call)]];
    if (id < 1 || seen.get(id)) badIds++;
    else seen.set(id);
    latencyMicros.recordValue((System.nanoTime() - startOfSlot[slot(call)]) / 1000);
    acked.lazySet(acked.getPlain() + 1);
    userOfSlot[slot(call)] = ANSWERED;
    while (oldest < issued && userOfSlot[slot(oldest)] == ANSWERED) oldest++;
    sent = Math.max(sent, oldest);
  }

  private static int slot(long call) {
    return (int) call & (SLOTS - 1);
  }
}
