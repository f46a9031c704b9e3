package dev.understudy.runtime.tls;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds what the unfinished handshakes and records of all accepted connections hold. The one that
 * has been silent longest makes room. Callers that have shown no certificate have a share of their
 * own, so they close nobody who has.
 */
public final class TlsMemory {
  /** About what the TLS library keeps for a connection before it has read anything. */
  private static final int HANDSHAKE_BYTES = 16 << 10;

  private final Share strangers;
  private final Share trusted;

  public TlsMemory(long bytesPerShare) {
    strangers = new Share(bytesPerShare);
    trusted = new Share(bytesPerShare);
  }

  /** Goes before that handler in its pipeline. */
  public Meter meter(SslHandler tls) {
    Meter meter = new Meter();
    tls.setCumulator(meter::gather);
    return meter;
  }

  /** Counts what one connection holds. */
  public final class Meter extends ChannelInboundHandlerAdapter {
    private ByteBuf gathered = Unpooled.EMPTY_BUFFER;
    private Share share = strangers;
    private boolean proved;
    private int countedBytes;

    public void onTrusted(ChannelHandlerContext own) {
      proved = true;
      int heldBytes = countedBytes - HANDSHAKE_BYTES;
      count(own, 0);
      share = trusted;
      count(own, Math.max(0, heldBytes));
    }

    private ByteBuf gather(ByteBufAllocator allocator, ByteBuf earlier, ByteBuf more) {
      gathered = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, earlier, more);
      return gathered;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      count(context, HANDSHAKE_BYTES);
      context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      context.fireChannelRead(bytes);
      // Releasing a buffer that it has used up is the last thing that the handler does.
      int heldBytes = gathered.refCnt() == 0 ? 0 : gathered.capacity();
      gathered = Unpooled.EMPTY_BUFFER;
      if (context.channel().isActive()) {
        count(context, heldBytes + (proved ? 0 : HANDSHAKE_BYTES));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      count(context, 0);
      context.fireChannelInactive();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
    private void count(ChannelHandlerContext context, int bytes) {
      if (bytes != 0 || countedBytes != 0) {
        countedBytes = bytes;
        share.set(context, bytes).forEach(ChannelHandlerContext::close);
      }
    }
  }

  private static final class Share {
    private final long mostBytes;
    private final Map<ChannelHandlerContext, Integer> longestSilentFirst = new LinkedHashMap<>();
    private long totalBytes;

    Share(long mostBytes) {
      this.mostBytes = mostBytes;
    }

    /** Returns those that must go. */
    synchronized List<ChannelHandlerContext> set(ChannelHandlerContext holder, int bytes) {
      forget(holder);
      if (bytes > 0) {
        longestSilentFirst.put(holder, bytes);
        totalBytes += bytes;
      }
      List<ChannelHandlerContext> evicted = new ArrayList<>();
      while (totalBytes > mostBytes) {
        ChannelHandlerContext first = longestSilentFirst.keySet().iterator().next();
        forget(first);
        evicted.add(first);
      }
      return evicted;
    }

    private void forget(ChannelHandlerContext holder) {
      Integer bytes = longestSilentFirst.remove(holder);
      totalBytes -= bytes == null ? 0 : bytes;
    }
  }
}
