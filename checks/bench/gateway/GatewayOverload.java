import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Redis clients with a time-out of 1 s. One whose socket is full skips what is due meanwhile. At a
 * time-out it closes, connects again, and resends the commands that have half their time left.
 */
final class GatewayOverload {
  private static final long TIMEOUT_NANOS = Long.getLong("timeout", 1000) * 1_000_000;
  private static final int CONNECTIONS = Integer.getInteger("connections", 64);
  private static final int MOST_OPEN = Integer.getInteger("open", Integer.MAX_VALUE);
  private static final int USERS = 100_000;
  private static final byte[] BODY = ("$200\r\n" + "x".repeat(200) + "\r\n").getBytes(US_ASCII);

  private final Random random = new Random();
  private final List<BitSet> messageIds = Stream.generate(BitSet::new).limit(USERS).toList();
  private final List<Link> links = new ArrayList<>();
  private final ByteBuffer in = ByteBuffer.allocate(1 << 16);
  private final int port;
  private long good;
  private long errors;
  private long closes;
  private long waitedNanos;
  private double peak;

  private record Append(int user, long dueNanos, byte[] head) {}

  private GatewayOverload(int port) throws IOException {
    this.port = port;
    while (links.size() < CONNECTIONS) {
      links.add(new Link());
    }
  }

  public static void main(String[] arguments) throws IOException {
    GatewayOverload load = new GatewayOverload(Integer.parseInt(arguments[0]));
    for (int i = 1; i < arguments.length; i++) {
      load.run(arguments[i]);
    }
  }

  private void run(String phase) throws IOException {
    String[] parts = phase.split(":");
    boolean closed = parts[0].equals("closed");
    int amount = Integer.parseInt(parts[1]);
    int seconds = Integer.parseInt(parts[2]);
    good = errors = closes = waitedNanos = 0;
    long began = System.nanoTime();
    long ranBefore = ran();
    long offeredEach = 0;
    for (long now = began; now - began < seconds * 1e9; now = System.nanoTime()) {
      long due = (long) ((now - began) / 1e9 * peak * amount / 100 / CONNECTIONS) - offeredEach;
      offeredEach += due;
      for (Link link : links) {
        link.turn(closed ? amount / CONNECTIONS - link.open.size() : due, now);
      }
      LockSupport.parkNanos(1_000_000);
    }
    peak = closed ? (double) good / seconds : peak;
    System.out.printf(
        "%s: goodput %d/s, %.0f%% of the peak; %d/s ran; mean wait %d ms; %d errors, %d closes%n",
        phase, good / seconds, 100.0 * good / seconds / peak, (ran() - ranBefore) / seconds,
        waitedNanos / Math.max(1, good) / 1_000_000, errors, closes);
  }

  /** An answer shows how many appends its user has had, also those that nobody waited for. */
  private long ran() {
    return messageIds.stream().mapToLong(ids -> Math.max(0, ids.length() - 1)).sum();
  }

  private Append draw(long now) {
    int user = (int) (USERS * Math.pow(random.nextDouble(), 3));
    long time = System.currentTimeMillis() << 16 | 0x7000;
    String id = new UUID(time, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
    String head = "*7\r\n$2\r\nID\r\n" + word(id) + "$5\r\nAFTER\r\n$4\r\nNONE\r\n$12\r\nINBOX.APPEND\r\n" + word("u" + user);
    return new Append(user, now, head.getBytes(US_ASCII));
  }

  private static String word(String text) {
    return "$" + text.length() + "\r\n" + text + "\r\n";
  }

  private final class Link {
    private final ArrayDeque<Append> open = new ArrayDeque<>();
    private final ArrayDeque<Append> toResend = new ArrayDeque<>();
    private final ByteBuffer out = ByteBuffer.allocateDirect(1 << 15);
    private final StringBuilder line = new StringBuilder();
    private SocketChannel socket;

    Link() throws IOException {
      connect();
    }

    private void connect() throws IOException {
      socket = SocketChannel.open(new InetSocketAddress("127.0.0.1", port));
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    }

    void turn(long due, long now) throws IOException {
      boolean alive;
      try {
        alive = receive(now);
        send(due, now);
      } catch (IOException reset) {
        alive = false;
      }
      if (!alive || (!open.isEmpty() && now - open.peek().dueNanos() > TIMEOUT_NANOS)) {
        closes++;
        socket.close();
        connect();
        out.clear();
        line.setLength(0);
        while (!open.isEmpty()) {
          toResend.addFirst(open.removeLast());
        }
      }
    }

    private void send(long due, long now) throws IOException {
      while (out.remaining() > 512 && open.size() < MOST_OPEN && (!toResend.isEmpty() || due-- > 0)) {
        Append next = toResend.isEmpty() ? draw(now) : toResend.remove();
        if (now - next.dueNanos() < TIMEOUT_NANOS / 2) {
          open.add(next);
          out.put(next.head()).put(BODY);
        }
      }
      if (out.position() > 0) {
        socket.write(out.flip());
        out.compact();
      }
    }

    private boolean receive(long now) throws IOException {
      int count = open.isEmpty() ? 0 : socket.read(in.clear());
      for (int i = 0; i < count; i++) {
        if (in.get(i) == '\n') {
          onReply(open.remove(), now);
          line.setLength(0);
        } else {
          line.append((char) in.get(i));
        }
      }
      return count >= 0;
    }

    private void onReply(Append append, long now) {
      if (line.charAt(0) != ':') {
        errors++;
        return;
      }
      int id = Integer.parseInt(line, 1, line.length() - 1, 10);
      if (messageIds.get(append.user()).get(id)) {
        throw new IllegalStateException("user " + append.user() + " got the id " + id + " twice");
      }
      messageIds.get(append.user()).set(id);
      if (now - append.dueNanos() <= TIMEOUT_NANOS) {
        good++;
        waitedNanos += now - append.dueNanos();
      }
    }
  }
}
