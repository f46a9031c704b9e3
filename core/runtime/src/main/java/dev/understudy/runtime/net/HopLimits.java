package dev.understudy.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** The hop limits that make a socket {@link Severable}: those that it sends with, and demands. */
enum HopLimits {
  JOINED(64, 2),
  SEVERED(1, 255);

  private static final int IPPROTO_IP = 0;
  private static final int IP_TTL = 2;
  private static final int IP_MINTTL = 21;
  private static final ChannelOption<Integer> SENT =
      new IntegerUnixChannelOption("IP_TTL", IPPROTO_IP, IP_TTL);
  private static final ChannelOption<Integer> LEAST =
      new IntegerUnixChannelOption("IP_MINTTL", IPPROTO_IP, IP_MINTTL);

  private final int sent;
  private final int least;

  HopLimits(int sent, int least) {
    this.sent = sent;
    this.least = least;
  }

  void applyTo(Channel socket) {
    socket.config().setOption(SENT, sent);
    socket.config().setOption(LEAST, least);
  }
}
