package dev.understudy.protocol.wire;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Identity;
import dev.understudy.env.Receiver;
import dev.understudy.env.Rights;
import dev.understudy.env.Throttle;
import dev.understudy.protocol.Member;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes one loop's channels, and sends what they have gathered at the end of each turn. */
public final class Switchboard {
  private static final int KEPT_BUFFERS = 256;
  private static final int KEPT_LARGE_BUFFERS = 32;
  private static final int GATHERED_BYTES = 8 << 10;

  /**
   * As much as any packet holds, so that a path which loses full packets is a cut from the start.
   * It would otherwise pass for healed with every new connection.
   */
  private static final int PEER_GREETING_BYTES = Connection.LARGEST_SEGMENT_BYTES;

  final Environment env;
  final TailRoom tails = new TailRoom();
  private final Map<Hello.Purpose, Consumer<Incoming>> acceptors = new TreeMap<>();
  private final ArrayDeque<Channel<?>> unflushed = new ArrayDeque<>();
  private final ArrayDeque<Encoder> spareBuffers = new ArrayDeque<>();
  private final Runnable flushAll = this::flushAll;
  private Consumer<Hello> greetings = hello -> {};
  private boolean flushDue;
  private long gatherNanos;
  private final Throttle warnings = Throttle.ofWarnings();
  private long cluster;
  private Member self;
  private volatile int level = Levels.FIRST;
  private int heardLevel = Levels.FIRST;
  private boolean obeysManagers;

  /** The cluster is 0 until it is known. */
  public Switchboard(Environment env, long cluster, Member self) {
    this.env = env;
    this.cluster = cluster;
    this.self = self;
  }

  /** A {@link Encoder#putTail tail} is dropped while others that are arriving take more. */
  public void limitTails(LongSupplier mostBytes) {
    tails.mostBytes = mostBytes;
  }

  /** Changes what later handshakes say and demand. */
  public void identify(long newCluster, Member newSelf) {
    cluster = newCluster;
    self = newSelf;
  }

  public long cluster() {
    return cluster;
  }

  /** The enabled feature level, as far as this process knows. It may use nothing of a later one. */
  public int level() {
    return level;
  }

  /** The highest that a server has called enabled, which is how clients learn it. */
  public int heardLevel() {
    return heardLevel;
  }

  public void onHeardLevel(int enabled) {
    heardLevel = Math.max(heardLevel, enabled);
  }

  /** Keeps older builds out from now on, or stops this process if it is one. */
  public void enableLevel(int enabled) {
    if (enabled > env.buildLevel()) {
      env.halt(Levels.tooOld("this process", env.buildLevel(), enabled));
    } else {
      level = Math.max(level, enabled);
    }
  }

  /** Has the process stop when a manager that it dials knows its build to be too old. */
  public void obeyManagers() {
    obeysManagers = true;
  }

  /** Takes the greeting of a listener whose certificate allows it to serve what was dialled. */
  void onAnswered(Hello.Purpose dialed, Hello hello) {
    if (!isForeign(hello)) {
      onHeardLevel(hello.levels().enabled());
    }
    if (obeysManagers
        && dialed.isServedBy(Rights.MANAGER)
        && !isForeign(hello)
        && hello.levels().enabled() > env.buildLevel()) {
      enableLevel(hello.levels().enabled());
    }
  }

  private Levels levels() {
    return new Levels(level, env.buildLevel());
  }

  private boolean isForeign(Hello hello) {
    return cluster != 0 && hello.cluster() != 0 && hello.cluster() != cluster;
  }

  /** Makes small frames wait this long for more messages. With 0 they leave with their turn. */
  public void gatherFor(long nanos) {
    gatherNanos = nanos;
  }

  /** A frame this long goes out at once. */
  int fullBytes() {
    return gatherNanos == 0 ? Channel.FULL_BYTES : GATHERED_BYTES;
  }

  /** Dials. Messages may be sent at once. */
  public <M> Channel<M> connect(
      Address address, Hello.Purpose purpose, Codec<M> codec, Channel.Handler<M> handler) {
    Channel<M> channel = new Channel<>(this, codec, handler);
    channel.dial(address, purpose);
    return channel;
  }

  /** Accepts connections of one purpose. The handler's {@code onOpen} tells of each. */
  public <M> void accept(
      Hello.Purpose purpose, Codec<M> codec, Supplier<Channel.Handler<M>> handlers) {
    if (acceptors.isEmpty()) {
      env.network().listen(Incoming::new);
    }
    acceptors.put(purpose, incoming -> incoming.become(new Channel<>(this, codec, handlers.get())));
  }

  /** The refusal of a process that has nothing against the dialer. */
  public static String notServing(Hello.Purpose purpose) {
    return "this process does not serve " + purpose + " (wrong port?)";
  }

  /** Tells of every dialer that may be who it says, even one of another cluster. */
  public void onGreeting(Consumer<Hello> listener) {
    greetings = listener;
  }

  void greet(Connection connection, Hello.Purpose purpose, String refusal) {
    byte[] frame =
        Hello.CODEC.toBytes(new Hello(cluster, purpose, self, refusal, Hello.REVISION, levels()));
    if (purpose == Hello.Purpose.REPLICATION && refusal.isEmpty()) {
      frame = Arrays.copyOf(frame, PEER_GREETING_BYTES);
    }
    connection.send(frame, frame.length);
  }

  /** What is wrong with the other side's greeting, or empty. */
  String objection(Hello hello, boolean itDialed) {
    if (isForeign(hello)) {
      return "cluster %016x cannot talk to cluster %016x".formatted(hello.cluster(), cluster);
    }
    String outdated = hello.objectionToRevision(itDialed);
    if (outdated.isEmpty() && !hello.purpose().isOpenTo(Rights.CLIENT)) {
      outdated =
          itDialed
              ? Levels.objection(hello.levels(), levels())
              : Levels.objection(levels(), hello.levels());
    }
    return outdated.isEmpty() ? hello.refusal() : outdated;
  }

  /** The other side can cause these at will, so at most one a second is logged. */
  void warn(String message) {
    if (warnings.lets(env.nanos())) {
      env.log(Environment.Level.WARN, message);
    }
  }

  /** Lends a buffer until the flush, so that an idle channel holds none. */
  Encoder borrowBuffer(Channel<?> channel) {
    unflushed.add(channel);
    if (!flushDue) {
      flushDue = true;
      if (gatherNanos == 0) {
        env.lastInTurn(flushAll);
      } else {
        env.schedule(gatherNanos, flushAll);
      }
    }
    Encoder spare = spareBuffers.pollLast();
    return spare == null ? Encoder.sharing(256) : spare;
  }

  void returnBuffer(Encoder buffer) {
    int mostBytes =
        spareBuffers.size() < KEPT_LARGE_BUFFERS ? 4 * Channel.FULL_BYTES : GATHERED_BYTES;
    if (spareBuffers.size() < KEPT_BUFFERS && buffer.array().length <= mostBytes) {
      buffer.clear();
      spareBuffers.add(buffer);
    }
  }

  /** Sends what is queued on every channel now, as the end of the turn would. */
  public void flushAll() {
    for (Channel<?> next = unflushed.poll(); next != null; next = unflushed.poll()) {
      next.flush();
    }
    flushDue = false;
  }

  /** An accepted connection, whose first frame says what it is for. */
  private final class Incoming implements Receiver {
    private final Connection connection;
    private @Nullable Hello hello;
    private @Nullable Receiver channel;

    Incoming(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      if (channel != null) {
        channel.onFrame(bytes, offset, length);
        return;
      }
      try {
        hello = Hello.CODEC.decode(new Decoder(bytes, offset, length));
      } catch (MalformedException bad) {
        refuse(Hello.Purpose.CALLS, String.valueOf(bad.getMessage()));
        return;
      }
      Hello.Purpose purpose = hello.purpose();
      Identity dialer = connection.identity();
      Consumer<Incoming> acceptor = acceptors.get(purpose);
      if (hello.objectionToDialer(dialer).isEmpty()) {
        greetings.accept(hello);
      }
      if (!hello.refusal().isEmpty()) {
        refuse(purpose, "only the side that accepts a connection may refuse it");
      } else if (!objection(hello, true).isEmpty()) {
        refuse(purpose, objection(hello, true));
      } else if (!hello.objectionToDialer(dialer).isEmpty()) {
        refuse(purpose, hello.objectionToDialer(dialer));
      } else if (acceptor == null) {
        // A node that has yet to register turns its peers away, which is no cause for a warning.
        greet(connection, purpose, notServing(purpose));
        connection.close();
      } else {
        if (purpose.isOpenTo(Rights.CLIENT)) {
          connection.rationReading();
        }
        greet(connection, purpose, "");
        acceptor.accept(this);
      }
    }

    void become(Channel<?> accepted) {
      channel = accepted.adopt(connection, Objects.requireNonNull(hello));
    }

    private void refuse(Hello.Purpose purpose, String reason) {
      warn("refused a connection: " + reason);
      greet(connection, purpose, reason);
      connection.close();
    }

    @Override
    public void onClosed(boolean refused, String reason) {
      if (channel != null) {
        channel.onClosed(refused, reason);
      }
    }
  }
}
