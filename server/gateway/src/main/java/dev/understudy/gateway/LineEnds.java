package dev.understudy.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;

/**
 * Lets an inline command end in a bare LF, as Redis does, by adding the CR that Netty's decoder
 * demands. An LF inside an argument stays as it is.
 */
final class LineEnds extends SimpleChannelInboundHandler<ByteBuf> {
  private final CommandAssembler assembler;
  private byte lastByte;

  LineEnds(CommandAssembler assembler) {
    this.assembler = assembler;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    int end = in.writerIndex();
    int from = in.readerIndex();
    for (int at; from < end && (at = in.indexOf(from, end, (byte) '\n')) >= 0; ) {
      from = at + 1;
      if ((at == in.readerIndex() ? lastByte : in.getByte(at - 1)) != '\r') {
        // The assembler can say where the LF stands only once it has all that came before.
        pass(context, in, at);
        if (assembler.isBetweenCommands()) {
          context.fireChannelRead(Unpooled.wrappedBuffer(new byte[] {'\r'}));
        } else {
          from = Math.max(from, at + assembler.bytesLeftInWord());
        }
      }
    }
    pass(context, in, end);
  }

  private void pass(ChannelHandlerContext context, ByteBuf in, int until) {
    if (until > in.readerIndex()) {
      lastByte = in.getByte(until - 1);
      context.fireChannelRead(in.readRetainedSlice(until - in.readerIndex()));
    }
  }
}
