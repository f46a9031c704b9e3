package dev.understudy.gateway;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.gateway.pipeline.Backend;
import dev.understudy.gateway.pipeline.Reply;
import dev.understudy.gateway.pipeline.WriteDefaults;
import dev.understudy.remote.Connection;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.SetupException;
import dev.understudy.runtime.Tls;
import dev.understudy.runtime.net.Descriptors;
import dev.understudy.runtime.net.KeepAlive;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Serves a cluster's service over the Redis protocol. Each connection lives on the thread of one of
 * the cluster's clients, so a command crosses no thread.
 */
public final class Gateway implements AutoCloseable {
  public static final int DEFAULT_MAX_CONNECTIONS = 10_000;

  /** Linux would grow it to megabytes, which are all decoded when a client gives up and closes. */
  private static final int RECEIVE_BUFFER_BYTES = 64 << 10;

  private final List<SocketGroup> loops = new ArrayList<>();
  private final Security security;
  private final Limits limits;
  private final ChannelGroup connections;
  private final Channel listener;

  /**
   * What a gateway takes from its clients.
   *
   * @param bytes for all open commands, and as much again for results that wait to be sent
   * @param deafness for how long a client may take no byte while it has more to send than fits
   */
  public record Limits(int connections, long bytes, WriteDefaults defaults, Duration deafness) {
    /** A slow reader's kernel takes bytes only in steps, which may be most of a minute apart. */
    public Limits(int connections, long bytes, WriteDefaults defaults) {
      this(connections, bytes, defaults, Duration.ofMinutes(2));
    }

    public static Limits of(int connections, WriteDefaults defaults) {
      return new Limits(
          connections, Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 8), defaults);
    }
  }

  /**
   * Starts listening. With TLS, a client needs a certificate from the cluster's authority.
   *
   * @param clients one for each thread that the gateway should use
   * @throws SetupException if the port is taken, or is beyond loopback and unprotected
   */
  public Gateway(List<Connection> clients, Address address, Security security, int maxConnections) {
    this(clients, address, security, Limits.of(maxConnections, WriteDefaults.NONE));
  }

  public Gateway(List<Connection> clients, Address address, Security security, Limits limits) {
    this.security = security;
    this.limits = limits;
    long bytes = limits.bytes() / clients.size();
    for (Connection each : clients) {
      RealEnvironment env = each.environment();
      Backend backend =
          env.call(() -> new Backend(env, each.client(), bytes, limits.defaults())).join();
      loops.add(new SocketGroup(env.eventLoop(), backend));
    }
    connections = new DefaultChannelGroup(clients.get(0).environment().eventLoop());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(clients.get(0).environment().eventLoop())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .handler(new Dealer())
            // The bootstrap demands one, though the dealer takes every connection first.
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(security.bindable(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new SetupException(
          "cannot listen at " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    listener = bound.channel();
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /**
   * Stops listening, answers the commands that have begun, and closes the connections. Returns
   * whether all that took no longer than the limit. A connection that is then still owed a reply is
   * reset, so that its client cannot take the end for an orderly one.
   */
  public boolean drain(Duration limit) {
    listener.close().awaitUninterruptibly();
    inEachSession(Session::stop);
    boolean whole = connections.newCloseFuture().awaitUninterruptibly(limit.toMillis());
    inEachSession(Session::cutOff);
    return whole;
  }

  private void inEachSession(Consumer<Session> task) {
    connections.stream()
        .map(channel -> channel.eventLoop().submit(() -> inSession(channel, task)))
        .toList()
        .forEach(Future::awaitUninterruptibly);
  }

  private static void inSession(Channel channel, Consumer<Session> task) {
    Session session = channel.pipeline().get(Session.class);
    if (session != null) {
      task.accept(session);
    }
  }

  /** As at a stop, so that a client that has the new keys loses no reply. */
  private static void shutOut(Channel channel) {
    inSession(channel, Session::stop);
  }

  /** Stops listening and closes the connections. The cluster's clients stay open. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    connections.close().awaitUninterruptibly();
    loops.forEach(loop -> loop.backend.close());
  }

  /** Deals accepted connections to the loops in turn. */
  private final class Dealer extends ChannelInboundHandlerAdapter {
    private final Descriptors descriptors = new Descriptors();
    private int next;
    private long turnedAway;

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      EpollSocketChannel channel = (EpollSocketChannel) accepted;
      int descriptor = channel.fd().intValue();
      if (descriptors.isScarce(descriptor, connections.size())) {
        // Telling it why would hold the descriptor for as long as a TLS handshake may take.
        channel.unsafe().closeForcibly();
        return;
      }
      SocketGroup loop = loops.get(next);
      next = (next + 1) % loops.size();
      channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
      KeepAlive.enable(channel);
      Tls tls = security.tls();
      if (tls != null) {
        channel.pipeline().addLast(tls.accept(channel, () -> shutOut(channel)));
      }
      boolean scarce = descriptors.isScarceForClient(descriptor, connections.size());
      boolean admitted = connections.size() < limits.connections() && !scarce;
      if (admitted) {
        connections.add(channel);
        CommandAssembler assembler = new CommandAssembler(loop, channel);
        channel
            .pipeline()
            .addLast(
                new LineEnds(assembler),
                new RedisDecoder(true),
                assembler,
                new Session(channel, loop, limits.deafness()));
      } else if (!scarce && Long.bitCount(++turnedAway) == 1) {
        // At the first, second, fourth and so on, so that a storm cannot flood the log.
        loops
            .get(0)
            .backend
            .env
            .log(
                Environment.Level.WARN,
                "all %d connections of --max-connections are taken; %d have been refused so far"
                    .formatted(limits.connections(), turnedAway));
      }
      loop.thread
          .register(channel)
          .addListener(
              registered -> {
                if (!admitted) {
                  turnAway(channel, scarce ? ": " + Descriptors.TOO_FEW : "");
                }
              });
    }
  }

  private static void turnAway(Channel channel, String detail) {
    ByteBuf out = channel.alloc().buffer();
    Replies.write(Reply.Failure.usage("max number of clients reached" + detail), out);
    channel.writeAndFlush(out).addListener(ChannelFutureListener.CLOSE);
  }
}
