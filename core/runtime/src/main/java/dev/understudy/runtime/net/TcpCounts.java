package dev.understudy.runtime.net;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads from Linux's {@code tcp_info} what Netty's own view of it lacks. Each is 0 if unknown. */
final class TcpCounts {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TOTAL_RETRANS_AT = 100;
  private static final int BYTES_ACKED_AT = 120;
  private static final int DSACK_DUPS_AT = 216;
  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, DSACK_DUPS_AT + Integer.BYTES);

  private TcpCounts() {}

  /** The kernel also repeats a segment whose acknowledgement is merely late. */
  static long lostSegments(EpollSocketChannel socket) {
    ByteBuffer info = infoOf(socket);
    return Math.max(0, info.getInt(TOTAL_RETRANS_AT) - info.getInt(DSACK_DUPS_AT));
  }

  static long acknowledgedBytes(EpollSocketChannel socket) {
    return infoOf(socket).getLong(BYTES_ACKED_AT);
  }

  private static ByteBuffer infoOf(EpollSocketChannel socket) {
    try {
      return socket.config().getOption(INFO).clear().order(ByteOrder.nativeOrder());
    } catch (ChannelException unsupported) {
      return ByteBuffer.allocate(INFO.length());
    }
  }
}
