package dev.understudy.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;

/**
 * Has the kernel end an idle connection a minute after its peer's machine has vanished. By default
 * that takes over two hours, in which dead connections can take the room of all new ones.
 */
public final class KeepAlive {
  private static final int IDLE_SECONDS = 30;
  private static final int PROBES = 6;
  private static final int PROBE_GAP_SECONDS = 5;

  private KeepAlive() {}

  public static void enable(Channel socket) {
    socket.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    socket.config().setOption(EpollChannelOption.TCP_KEEPIDLE, IDLE_SECONDS);
    socket.config().setOption(EpollChannelOption.TCP_KEEPCNT, PROBES);
    socket.config().setOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_GAP_SECONDS);
  }
}
