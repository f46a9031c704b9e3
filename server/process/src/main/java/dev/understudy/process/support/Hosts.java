package dev.understudy.process.support;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;

/** Checks the name by which a process is known to others. */
public final class Hosts {
  private Hosts() {}

  /**
   * Refuses a name that leads to loopback here while the others are elsewhere. Debian maps a
   * machine's own name to 127.0.1.1, where nobody else could reach a listener.
   */
  public static void requireReachable(String own, List<String> others) {
    Optional<InetAddress> here = find(own).filter(InetAddress::isLoopbackAddress);
    if (here.isEmpty()) {
      return;
    }
    for (String other : others) {
      if (find(other).filter(address -> !address.isLoopbackAddress()).isPresent()) {
        throw new IllegalArgumentException(
            ("on this machine '%s' means the loopback address %s, which '%s' cannot reach: name"
                    + " this machine by its address on the network, or correct /etc/hosts")
                .formatted(own, here.get().getHostAddress(), other));
      }
    }
  }

  private static Optional<InetAddress> find(String host) {
    try {
      return Optional.of(InetAddress.getByName(host));
    } catch (UnknownHostException notYet) {
      return Optional.empty();
    }
  }
}
