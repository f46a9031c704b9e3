package dev.understudy.gateway;

import dev.understudy.env.Address;
import dev.understudy.remote.Cluster;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.SetupException;
import dev.understudy.runtime.Tls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.redis.RedisDecoder;
import java.net.InetSocketAddress;

/** Serves a cluster's service over the Redis protocol, on the thread of the cluster's client. */
public final class Gateway implements AutoCloseable {
  public static final int DEFAULT_MAX_CONNECTIONS = 10_000;

  private final Cluster cluster;
  private final Security security;
  private final int maxConnections;
  private final Catalog catalog;
  private final Budget budget =
      new Budget(Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 8));
  private final ChannelGroup connections;
  private final Channel listener;

  /**
   * Starts listening. With TLS, a client needs a certificate from the cluster's authority.
   *
   * @throws SetupException if the port is taken, or is beyond loopback and unprotected
   */
  public Gateway(Cluster cluster, Address address, Security security, int maxConnections) {
    this.cluster = cluster;
    this.security = security;
    this.maxConnections = maxConnections;
    catalog = new Catalog(cluster);
    connections = new DefaultChannelGroup(cluster.environment().eventLoop());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(cluster.environment().eventLoop())
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(new Acceptor())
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

  /** Stops listening and closes the connections. The cluster's client stays open. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    connections.close().awaitUninterruptibly();
  }

  private final class Acceptor extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      Tls tls = security.tls();
      if (tls != null) {
        channel.pipeline().addLast(tls.accepting().newHandler(channel.alloc()));
      }
      if (connections.size() >= maxConnections) {
        ByteBuf out = channel.alloc().buffer();
        Replies.write(Replies.Failure.usage("max number of clients reached"), false, out);
        channel.writeAndFlush(out).addListener(ChannelFutureListener.CLOSE);
        return;
      }
      connections.add(channel);
      channel
          .pipeline()
          .addLast(
              new RedisDecoder(true),
              new CommandAssembler(budget),
              new Session(channel, cluster, catalog, budget));
    }
  }
}
