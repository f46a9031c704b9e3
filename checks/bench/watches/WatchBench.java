import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.understudy.api.Cursor;
import dev.understudy.client.FeedCursor;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Feed;
import dev.understudy.remote.Remote;
import dev.understudy.remote.RemoteEvents;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.RedisArrayAggregator;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisMessage;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Opens a watch for each user, posts at a steady rate, and checks that each watcher gets its
 * messages in order. A commit lies between a write's sending and its answer, so it times both.
 */
public final class WatchBench {
  private static final int USERS = Integer.getInteger("users");
  private static final int RATE = Integer.getInteger("rate");
  private static final int KEYS_A_CONNECTION = Integer.getInteger("keysAConnection");
  private static final int WARM_UP_CALLS = RATE * 15;
  private static final int CALLS = WARM_UP_CALLS + RATE * Integer.getInteger("seconds");
  private static final int CLIENTS = 3;
  private static final double ZIPF = 0.8;
  private static final String TEXT = "m".repeat(100);

  private final long[] answeredNanos = new long[CALLS];
  private final long[] seenNanos = new long[CALLS];
  private final long[] numbers = new long[USERS];
  private final AtomicInteger answered = new AtomicInteger();
  private final AtomicInteger seen = new AtomicInteger();
  private final String address;
  private final List<ProcessHandle> nodes;
  private long startNanos;

  private WatchBench(String address, List<ProcessHandle> nodes) {
    this.address = address;
    this.nodes = nodes;
  }

  /** Takes the way to watch, the cluster's address, the gateway's port and the nodes' ids. */
  public static void main(String[] arguments) throws Exception {
    List<ProcessHandle> nodes =
        Arrays.stream(arguments, 3, arguments.length)
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .toList();
    new WatchBench(arguments[1], nodes).run(arguments[0], Integer.parseInt(arguments[2]));
    System.exit(0);
  }

  private void run(String way, int gatewayPort) throws Exception {
    long bytesBefore = liveBytes();
    switch (way) {
      case "java", "kill" -> watchInJava();
      case "gateway" -> watchThroughGateway(gatewayPort);
      case "feed" -> follow(events().feed(FeedCursor.OLDEST), FeedCursor.OLDEST);
      default -> seen.set(CALLS);
    }
    Thread.sleep(6000);
    long bytesAWatch = (liveBytes() - bytesBefore) / USERS;
    Thread.sleep(2000);
    Duration busy = post(way.equals("kill"));
    for (int waited = 0; seen.get() < CALLS || answered.get() < CALLS; waited++) {
      require(waited < 600, "only " + seen + " of " + CALLS + " events have come");
      Thread.sleep(100);
    }
    System.out.printf(
        "nodes %.1f us a write; sent to answered %s",
        busy.toNanos() / 1e3 / (CALLS - WARM_UP_CALLS),
        spread(call -> answeredNanos[call] - dueNanos(call)));
    if (seenNanos[0] != 0) {
      System.out.printf(
          "; sent to seen %s; answered to seen %s; %d bytes a watch",
          spread(call -> seenNanos[call] - dueNanos(call)),
          spread(call -> seenNanos[call] - answeredNanos[call]),
          bytesAWatch);
    }
    System.out.println();
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      System.out.println("WRONG: " + otherwise);
      Runtime.getRuntime().halt(1);
    }
  }

  private static <T> T fail(Throwable failure) {
    require(false, failure.toString());
    return null;
  }

  private void onEvent(String key, long number, int call) {
    seenNanos[call] = System.nanoTime();
    int user = Integer.parseInt(key, 1, key.length(), 10);
    if (number != ++numbers[user]) {
      require(false, key + " got " + number + " in place of " + numbers[user]);
    }
    seen.incrementAndGet();
  }

  private RemoteEvents<Chat.Posted> events() {
    return Cluster.connect(address).events(Chat.Posted.class);
  }

  private void watchInJava() {
    List<RemoteEvents<Chat.Posted>> clients =
        IntStream.range(0, CLIENTS).mapToObj(each -> events()).toList();
    for (int user = 0; user < USERS; user++) {
      clients
          .get(user % CLIENTS)
          .watch(
              "u" + user,
              Cursor.OLDEST,
              Runnable::run,
              event -> onEvent(event.key(), event.value().number(), event.value().call()))
          .exceptionally(WatchBench::fail);
    }
  }

  private void follow(Feed<Chat.Posted> feed, FeedCursor dealtWith) {
    feed.next(dealtWith)
        .thenAccept(
            batch -> {
              batch
                  .events()
                  .forEach(each -> onEvent(each.key(), each.value().number(), each.value().call()));
              follow(feed, batch.cursor());
            })
        .exceptionally(WatchBench::fail);
  }

  private void watchThroughGateway(int port) throws InterruptedException {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(new MultiThreadIoEventLoopGroup(4, NioIoHandler.newFactory()))
            .channel(NioSocketChannel.class);
    int connections = USERS / KEYS_A_CONNECTION;
    for (int each = 0; each < connections; each++) {
      StreamReader reader = new StreamReader(each, connections);
      ChannelInitializer<SocketChannel> handlers =
          new ChannelInitializer<>() {
            @Override
            protected void initChannel(SocketChannel channel) {
              channel
                  .pipeline()
                  .addLast(
                      new RedisDecoder(),
                      new RedisBulkStringAggregator(),
                      new RedisArrayAggregator(1 << 20, 8),
                      reader);
            }
          };
      bootstrap.clone().handler(handlers).connect("127.0.0.1", port).sync();
    }
  }

  /** Returns the nodes' processor time after the warm-up. */
  private Duration post(boolean kills) {
    Remote<Chat> chat = Cluster.connect(address).service(Chat.class);
    SplittableRandom random = new SplittableRandom();
    Duration before = Duration.ZERO;
    startNanos = System.nanoTime();
    for (int next = 0; next < CALLS; next++) {
      int call = next;
      if (call == WARM_UP_CALLS) {
        before = busy();
      } else if (kills && call == WARM_UP_CALLS + RATE) {
        nodes.get(0).destroyForcibly();
      }
      for (long early; (early = dueNanos(call) - System.nanoTime()) > 0; ) {
        LockSupport.parkNanos(early);
      }
      String user = "u" + (int) (USERS * Math.pow(random.nextDouble(), 1 / (1 - ZIPF)));
      CompletableFuture<Long> posted = chat.async(each -> each.post(user, call, TEXT));
      posted
          .thenRun(
              () -> {
                answeredNanos[call] = System.nanoTime();
                answered.incrementAndGet();
              })
          .exceptionally(WatchBench::fail);
    }
    return kills ? Duration.ZERO : busy().minus(before);
  }

  private long dueNanos(int call) {
    return startNanos + call * 1_000_000_000L / RATE;
  }

  private Duration busy() {
    return nodes.stream()
        .map(node -> node.info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  private long liveBytes() throws Exception {
    long bytes = 0;
    for (ProcessHandle node : nodes) {
      Process histogram = new ProcessBuilder("jcmd", "" + node.pid(), "GC.class_histogram").start();
      String total = histogram.inputReader().lines().reduce("", (earlier, last) -> last);
      bytes += Long.parseLong(total.replaceAll(".* ", ""));
    }
    return bytes;
  }

  /** The median, the 99th percentile and the longest, in ms. */
  private static String spread(IntToLongFunction nanos) {
    long[] all = IntStream.range(WARM_UP_CALLS, CALLS).mapToLong(nanos).sorted().toArray();
    return "%.1f/%.1f/%.0f"
        .formatted(all[all.length / 2] / 1e6, all[all.length / 100 * 99] / 1e6, all[all.length - 1] / 1e6);
  }

  /** One connection, which repeats its XREAD with the cursors that it has got. */
  private final class StreamReader extends SimpleChannelInboundHandler<RedisMessage> {
    private final int connections;
    private final byte[] start;
    private final byte[][] cursors = new byte[KEYS_A_CONNECTION][];

    StreamReader(int first, int connections) {
      this.connections = connections;
      StringBuilder words = new StringBuilder("*" + (4 + 2 * KEYS_A_CONNECTION) + "\r\n");
      List.of("XREAD", "BLOCK", "0", "STREAMS").forEach(word -> words.append(bulk(word)));
      for (int user = first; user < USERS; user += connections) {
        words.append(bulk("u" + user));
      }
      start = words.toString().getBytes(US_ASCII);
      Arrays.fill(cursors, bulk("0").getBytes(US_ASCII));
    }

    private static String bulk(String word) {
      return "$" + word.length() + "\r\n" + word + "\r\n";
    }

    private static List<RedisMessage> parts(RedisMessage message) {
      return ((ArrayRedisMessage) message).children();
    }

    private static String text(RedisMessage message) {
      return ((FullBulkStringRedisMessage) message).content().toString(US_ASCII);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      ByteBuf command = context.alloc().buffer(2 * start.length).writeBytes(start);
      Arrays.stream(cursors).forEach(command::writeBytes);
      context.writeAndFlush(command);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, RedisMessage reply) {
      for (RedisMessage stream : parts(reply)) {
        String key = text(parts(stream).get(0));
        for (RedisMessage entry : parts(parts(stream).get(1))) {
          List<RedisMessage> fields = parts(parts(entry).get(1));
          onEvent(key, Long.parseLong(text(fields.get(1))), Integer.parseInt(text(fields.get(3))));
          cursors[Integer.parseInt(key.substring(1)) / connections] =
              bulk(text(parts(entry).get(0))).getBytes(US_ASCII);
        }
      }
      channelActive(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause);
    }
  }
}
