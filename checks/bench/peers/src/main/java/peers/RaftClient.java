package peers;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Routes each call to its group's leader over {@link Wire}. */
final class RaftClient implements Client {
  private static final int MAX_BATCH = 512;

  private record Frame(List<Call> calls, int server) {}

  /** A group's known leader and, when batching, the calls waiting for its one frame to return. */
  private static final class Lane {
    final ArrayDeque<Call> waiting = new ArrayDeque<>();
    boolean busy;
    volatile int leader;
  }

  private final AtomicLong nextFrame = new AtomicLong();
  private final Map<Long, Frame> frames = new ConcurrentHashMap<>();
  private final Channel[] servers = new Channel[Replicas.SERVERS];
  private final Lane[] lanes;
  private final boolean batching;
  private final boolean stored;

  RaftClient(Flags flags) throws InterruptedException {
    batching = flags.is("batch");
    stored = flags.isStored();
    lanes = new Lane[flags.number("groups")];
    Arrays.setAll(lanes, group -> new Lane());
    for (int g = 0; g < lanes.length; g++) lanes[g].leader = g % Replicas.SERVERS;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(new NioEventLoopGroup(Replicas.SERVERS))
            .channel(NioSocketChannel.class)
            .handler(Wire.pipeline(this::onReply));
    for (int s = 0; s < servers.length; s++) {
      servers[s] =
          bootstrap.connect(Replicas.HOST, Wire.port(flags.number("port"), s)).sync().channel();
    }
  }

  @Override
  public boolean mayApplyTwice() {
    return true;
  }

  @Override
  public void send(Call call) {
    int group = (int) ((call.request().user() * 0x9E3779B97F4A7C15L >>> 33) % lanes.length);
    if (batching) {
      Lane lane = lanes[group];
      synchronized (lane) {
        if (lane.busy) {
          lane.waiting.add(call);
          return;
        }
        lane.busy = true;
      }
    }
    send(group, List.of(call));
  }

  private void send(int group, List<Call> calls) {
    long id = nextFrame.incrementAndGet();
    int server = lanes[group].leader;
    frames.put(id, new Frame(calls, server));
    Wire.send(servers[server], id, group, command(calls));
  }

  private byte[] command(List<Call> calls) {
    if (stored) return StoredInboxes.command(calls.get(0).request());
    ByteBuffer records = ByteBuffer.allocate(calls.size() * Inboxes.RECORD);
    for (Call call : calls)
      records.putInt(call.request().user()).put(call.request().body().duplicate());
    return records.array();
  }

  private void onReply(Channel from, long id, int group, byte[] payload) {
    Frame frame = frames.remove(id);
    if (payload.length == 0) {
      frame.calls.forEach(Call::onRetry);
      if (lanes[group].leader == frame.server)
        lanes[group].leader = (frame.server + 1) % Replicas.SERVERS;
      from.eventLoop()
          .schedule(() -> send(group, frame.calls), RETRY_MILLIS, TimeUnit.MILLISECONDS);
      return;
    }
    ByteBuffer reply = ByteBuffer.wrap(payload);
    for (Call call : frame.calls) {
      if (call.request().method() == Traffic.Method.LIST)
        call.onAnswer(0, StoredInboxes.page(reply));
      else call.onAnswer(reply.getInt(), List.of());
    }
    if (batching) sendWaiting(group);
  }

  private void sendWaiting(int group) {
    Lane lane = lanes[group];
    List<Call> batch = new ArrayList<>();
    synchronized (lane) {
      while (batch.size() < MAX_BATCH && !lane.waiting.isEmpty()) batch.add(lane.waiting.poll());
      lane.busy = !batch.isEmpty();
    }
    if (!batch.isEmpty()) send(group, batch);
  }
}
