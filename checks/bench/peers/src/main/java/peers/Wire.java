package peers;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;

/**
 * The client protocol, the same for every peer. Both ways: length, call, group, payload. An empty
 * reply means "retry".
 */
final class Wire {
  interface Receiver {
    void receive(Channel from, long call, int group, byte[] payload);
  }

  private Wire() {}

  static int port(int basePort, int server) {
    return basePort + Replicas.SERVERS + server;
  }

  static void send(Channel to, long call, int group, byte[] payload) {
    int length = Long.BYTES + Integer.BYTES + payload.length;
    ByteBuf frame = to.alloc().ioBuffer(Integer.BYTES + length);
    to.writeAndFlush(
        frame.writeInt(length).writeLong(call).writeInt(group).writeBytes(payload),
        to.voidPromise());
  }

  static ChannelInitializer<Channel> pipeline(Receiver receiver) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .pipeline()
            .addLast(
                new FlushConsolidationHandler(256, true),
                new LengthFieldBasedFrameDecoder(1 << 24, 0, 4, 0, 4),
                new SimpleChannelInboundHandler<ByteBuf>() {
                  @Override
                  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                    long call = frame.readLong();
                    int group = frame.readInt();
                    byte[] payload = new byte[frame.readableBytes()];
                    frame.readBytes(payload);
                    receiver.receive(channel, call, group, payload);
                  }

                  @Override
                  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                    if (channel.isActive()) System.err.println("closing " + channel + ": " + cause);
                    context.close();
                  }
                });
      }
    };
  }
}
