package dev.understudy.runtime;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Obituaries;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One loop's obituaries. They come as datagrams to the number of its TCP port. */
final class UdpObituaries implements Obituaries {
  private final Loop loop;
  private final RuntimeOptions options;
  volatile @Nullable Companion companion;

  UdpObituaries(Loop loop, RuntimeOptions options) {
    this.loop = loop;
    this.options = options;
  }

  @Override
  public long seal() {
    Companion own = companion;
    return own == null ? NO_SEAL : own.seal;
  }

  @Override
  public void sendTo(List<Address> readers) {
    Companion own = companion;
    if (own != null) {
      own.setReaders(this, readers);
    }
  }

  @Override
  public void listen(LongConsumer onEnded) {
    InetSocketAddress address =
        options.security().bindable(Objects.requireNonNull(options.listen()));
    // Loads the code of the hash now, and not in a failover.
    var unused = Companion.sealOf(new byte[0]);
    new Bootstrap()
        .group(loop.netty())
        .channel(EpollDatagramChannel.class)
        .option(ChannelOption.ALLOCATOR, UnpooledByteBufAllocator.DEFAULT)
        .handler(
            new SimpleChannelInboundHandler<DatagramPacket>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                if (packet.content().readableBytes() == Companion.SECRET_BYTES) {
                  long seal = Companion.sealOf(ByteBufUtil.getBytes(packet.content()));
                  loop.guard(() -> onEnded.accept(seal));
                }
              }
            })
        .bind(address)
        .addListener(
            bound -> {
              if (!bound.isSuccess()) {
                loop.log(
                    Environment.Level.WARN,
                    "cannot listen on UDP port %d, so a peer's death will be noticed later: %s"
                        .formatted(address.getPort(), bound.cause().getMessage()));
              }
            });
  }
}
