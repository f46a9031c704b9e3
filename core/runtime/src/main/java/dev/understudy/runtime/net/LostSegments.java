package dev.understudy.runtime.net;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads from Linux's {@code tcp_info} how many segments were lost. The kernel also repeats a
 * segment whose acknowledgement is merely late, and Netty's own view lacks the count of those.
 */
final class LostSegments {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TOTAL_RETRANS_AT = 100;
  private static final int DSACK_DUPS_AT = 216;
  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, DSACK_DUPS_AT + Integer.BYTES);

  private LostSegments() {}

  static long of(EpollSocketChannel socket) {
    try {
      ByteBuffer info = socket.config().getOption(INFO).clear().order(ByteOrder.nativeOrder());
      return Math.max(0, info.getInt(TOTAL_RETRANS_AT) - info.getInt(DSACK_DUPS_AT));
    } catch (ChannelException unsupported) {
      return 0;
    }
  }
}
