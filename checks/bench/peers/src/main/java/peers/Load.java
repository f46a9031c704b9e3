package peers;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * The asynchronous client: draws users, routes to leaders, retries, checks ids and records latency.
 */
final class Load {
  static final long LIMIT_MICROS = 20_000;
  private static final int MAX_BATCH = 512;

  private record Write(Traffic.Request request, long intendedNanos) {}

  private record Call(List<Write> writes, int server) {}

  /** A group's known leader and, when batching, the writes waiting for its one call to return. */
  private static final class Lane {
    final ArrayDeque<Write> waiting = new ArrayDeque<>();
    boolean busy;
    volatile int leader;
  }

  final AtomicLong acked = new AtomicLong();
  final AtomicLong reads = new AtomicLong();
  final AtomicLong retries = new AtomicLong();
  final AtomicLong duplicateIds = new AtomicLong();
  private final AtomicLong issued = new AtomicLong();
  private final AtomicLong late = new AtomicLong();
  private final AtomicLong nextCall = new AtomicLong();
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private final Recorder latency = new Recorder(3);
  private final Channel[] servers = new Channel[Replicas.SERVERS];
  private final Lane[] lanes;
  private final Traffic traffic;
  private final BitSet[] seenIds;
  private final boolean batching;
  private volatile boolean closedLoop;

  Load(Traffic traffic, int groups, int basePort, boolean batching) throws InterruptedException {
    this.batching = batching;
    this.traffic = traffic;
    seenIds = new BitSet[traffic.users];
    Arrays.setAll(seenIds, user -> new BitSet());
    lanes = new Lane[groups];
    Arrays.setAll(lanes, group -> new Lane());
    for (int g = 0; g < groups; g++) lanes[g].leader = g % Replicas.SERVERS;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(new NioEventLoopGroup(Replicas.SERVERS))
            .channel(NioSocketChannel.class)
            .handler(Wire.pipeline(this::onReply));
    for (int s = 0; s < servers.length; s++) {
      servers[s] = bootstrap.connect(Replicas.HOST, Wire.port(basePort, s)).sync().channel();
    }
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
        throw new IllegalStateException(unanswered() + " writes unanswered after 30 s");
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
    Write write = new Write(traffic.next(), intendedNanos);
    int group = (int) ((write.request.user() * 0x9E3779B97F4A7C15L >>> 33) % lanes.length);
    issued.incrementAndGet();
    if (batching) {
      Lane lane = lanes[group];
      synchronized (lane) {
        if (lane.busy) {
          lane.waiting.add(write);
          return;
        }
        lane.busy = true;
      }
    }
    send(group, List.of(write));
  }

  private void send(int group, List<Write> writes) {
    ByteBuffer command =
        ByteBuffer.allocate(writes.size() * writes.get(0).request.command().length);
    for (Write write : writes) command.put(write.request.command());
    long id = nextCall.incrementAndGet();
    int server = lanes[group].leader;
    calls.put(id, new Call(writes, server));
    Wire.send(servers[server], id, group, command.array());
  }

  private void onReply(Channel from, long id, int group, byte[] payload) {
    Call call = calls.remove(id);
    if (payload.length == 0) {
      retries.addAndGet(call.writes.size());
      if (lanes[group].leader == call.server)
        lanes[group].leader = (call.server + 1) % Replicas.SERVERS;
      from.eventLoop().schedule(() -> send(group, call.writes), 20, TimeUnit.MILLISECONDS);
      return;
    }
    long now = System.nanoTime();
    ByteBuffer ids = ByteBuffer.wrap(payload);
    for (Write write : call.writes) {
      Traffic.Request request = write.request;
      if (request.method().isRead()) {
        if (closedLoop) issue(now);
        reads.incrementAndGet();
        continue;
      }
      if (request.method() == Traffic.Method.APPEND) onAppended(request.user(), ids.getInt());
      long micros = (now - write.intendedNanos) / 1000;
      latency.recordValue(micros);
      if (micros > LIMIT_MICROS) late.incrementAndGet();
      if (closedLoop) issue(now);
      acked.incrementAndGet();
    }
    if (batching) sendWaiting(group);
  }

  private void onAppended(int user, int id) {
    BitSet seen = seenIds[user];
    synchronized (seen) {
      if (seen.get(id)) duplicateIds.incrementAndGet();
      seen.set(id);
    }
    traffic.onAppended(user, id);
  }

  private void sendWaiting(int group) {
    Lane lane = lanes[group];
    List<Write> batch = new ArrayList<>();
    synchronized (lane) {
      while (batch.size() < MAX_BATCH && !lane.waiting.isEmpty()) batch.add(lane.waiting.poll());
      lane.busy = !batch.isEmpty();
    }
    if (!batch.isEmpty()) send(group, batch);
  }
}
