package aeronpeer;

import io.aeron.driver.media.PortManager;
import io.aeron.driver.media.UdpChannel;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;

/** Keeps the sockets that Aeron would bind to any address and port on loopback and in our range. */
final class LoopbackPorts implements PortManager {
  private final Set<Integer> used = new HashSet<>();
  private final int first;
  private final int count;
  private int next;

  LoopbackPorts(int first, int count) {
    this.first = first;
    this.count = count;
  }

  @Override
  public synchronized InetSocketAddress getManagedPort(UdpChannel channel, InetSocketAddress wanted)
      throws BindException {
    if (wanted.getPort() != 0) return new InetSocketAddress(Settings.HOST, wanted.getPort());
    for (int i = 0; i < count; i++) {
      int port = first + next++ % count;
      if (used.add(port)) return new InetSocketAddress(Settings.HOST, port);
    }
    throw new BindException("no free port from " + first);
  }

  @Override
  public synchronized void freeManagedPort(InetSocketAddress address) {
    used.remove(address.getPort());
  }
}
