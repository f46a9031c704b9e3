package dev.understudy.runtime.net;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Network;
import dev.understudy.env.Obituaries;
import dev.understudy.env.Receiver;
import dev.understudy.env.Throttle;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.Loop;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.obituary.UdpObituaries;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Dials and accepts one loop's TCP connections. */
public final class NettyNetwork implements Network {
  /** The dialler announces it, so it binds both ends. */
  private static final ChannelOption<Integer> SEGMENT_BYTES =
      new IntegerUnixChannelOption("TCP_MAXSEG", 6, 2);

  /**
   * Long segments save a fleet 40% of its packets, and gave one 8% more at its peak. They are off
   * since a path that begins to lose them under open connections then costs writes 2 s. Turn them
   * on where jumbo frames can be relied on. See the journal's packets-of-a-fleet.md.
   */
  private static final boolean TRIES_JUMBO =
      Boolean.getBoolean("understudy.longSegments") && JumboTrial.couldGain();

  private static final int ACCEPTS_PER_TURN = 256;

  final Loop loop;
  final ReadBudget budget;
  public final UdpObituaries obituaries;
  final SendBudget unsent = new SendBudget();
  final SmallTransfers small = new SmallTransfers();

  /** One arena of 1 MiB chunks, where Netty's default would size itself by the machine's cores. */
  public final ByteBufAllocator allocator =
      new PooledByteBufAllocator(true, 1, 1, 8192, 7, 64, 8, false);

  Predicate<InetAddress> triesJumbo = host -> TRIES_JUMBO && !host.isLoopbackAddress();

  private final RuntimeOptions options;
  private final HostNames names = new HostNames(InetAddress::getByName, System::nanoTime);
  private final Throttle warnings = Throttle.ofWarnings();

  public NettyNetwork(Loop loop, RuntimeOptions options) {
    this.loop = loop;
    this.options = options;
    budget = new ReadBudget(loop);
    obituaries = new UdpObituaries(loop, options);
  }

  @Override
  public void listen(Function<Connection, Receiver> acceptor) {
    InetSocketAddress address =
        options
            .security()
            .bindable(Objects.requireNonNull(options.listen(), "this loop has no address"));
    ConnectionLimits admission = new ConnectionLimits(options.maxConnections());
    new ServerBootstrap()
        .group(loop.netty())
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        // By default Netty takes one connection a turn, and a fleet that starts at once times out.
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(ACCEPTS_PER_TURN))
        .childHandler(initializer(channel -> accept(channel, admission, acceptor)))
        .bind(address)
        .addListener(
            bound -> {
              if (!bound.isSuccess()) {
                loop.fail(new Halt(Ports.cannotListen(address, bound.cause())));
              }
            });
  }

  private void accept(
      Channel channel, ConnectionLimits admission, Function<Connection, Receiver> acceptor) {
    NettyConnection connection = new NettyConnection(this, admission, acceptor);
    connection.attach(channel, options.security().tls());
    channel.pipeline().addFirst(new JumboTrial.Listener());
    channel.closeFuture().addListener(closed -> admission.onClosed(connection));
    admission.onAccepted(connection);
  }

  @Override
  public Connection connect(Address address, Receiver receiver) {
    NettyConnection connection = new NettyConnection(this, null, self -> receiver);
    if (NetUtil.createByteArrayFromIpAddressString(address.host()) != null) {
      dial(new InetSocketAddress(address.host(), address.port()), connection);
    } else {
      var unused =
          names
              .lookUp(address.host())
              .thenAccept(found -> loop.execute(() -> onLookedUp(address, found, connection)));
    }
    return connection;
  }

  @Override
  public Obituaries obituaries() {
    return obituaries;
  }

  private void onLookedUp(Address address, Optional<InetAddress> host, NettyConnection connection) {
    if (host.isEmpty() || connection.isClosed()) {
      connection.end(false, Receiver.UNKNOWN_HOST + address.host());
    } else {
      dial(new InetSocketAddress(host.get(), address.port()), connection);
    }
  }

  private void dial(InetSocketAddress address, NettyConnection connection) {
    if (triesJumbo.test(address.getAddress())) {
      dialWithTrial(address, connection);
    } else {
      dialPlainly(address, connection);
    }
  }

  private void dialPlainly(InetSocketAddress address, NettyConnection connection) {
    dial(
        address,
        Connection.segmentLimit(!address.getAddress().isLoopbackAddress()).orElse(null),
        connection,
        channel -> connection.attach(channel, options.security().tls()));
  }

  private void dialWithTrial(InetSocketAddress address, NettyConnection connection) {
    JumboTrial trial =
        new JumboTrial.Dialler(
            channel -> loop.guard(() -> connection.attachActive(channel, options.security().tls())),
            () ->
                loop.guard(
                    () -> {
                      if (!connection.isClosed()) {
                        dialPlainly(address, connection);
                      }
                    }));
    dial(
        address,
        JumboTrial.SEGMENT_BYTES,
        connection,
        channel -> connection.own(channel).pipeline().addLast(trial));
  }

  private void dial(
      InetSocketAddress address,
      @Nullable Integer segmentBytes,
      NettyConnection connection,
      Consumer<Channel> setUp) {
    new Bootstrap()
        .group(loop.netty())
        .disableResolver()
        .channel(EpollSocketChannel.class)
        .option(SEGMENT_BYTES, segmentBytes)
        .handler(initializer(setUp))
        .connect(address)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                String reason = String.valueOf(connected.cause().getMessage());
                // Netty gives the errno only in this text, whose words follow the locale.
                boolean refused = reason.contains("(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")");
                connection.end(refused, refused ? "connection refused" : reason);
              }
            });
  }

  private ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        loop.guard(() -> setUp.accept(channel));
      }
    };
  }

  String explainTls(Throwable failure) {
    return "TLS failed: " + Objects.requireNonNull(options.security().tls()).explain(failure);
  }

  /** Strangers can cause these at will, so at most one a second is logged. */
  void warn(String message) {
    if (warnings.lets(System.nanoTime())) {
      loop.log(Environment.Level.WARN, message);
    }
  }

  public void close() {
    names.close();
    obituaries.close();
  }
}
