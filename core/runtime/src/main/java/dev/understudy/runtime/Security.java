package dev.understudy.runtime;

import dev.understudy.env.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/**
 * How a process protects its connections.
 *
 * @param insecure whether it may listen beyond loopback without TLS
 */
public record Security(@Nullable Tls tls, boolean insecure) {
  /** No TLS, and so no listening beyond loopback. */
  public static final Security LOOPBACK = new Security(null, false);

  /** The socket address to bind. Every listener asks here, so that none escapes the rule. */
  public InetSocketAddress bindable(Address address) {
    InetAddress host;
    try {
      host = InetAddress.getByName(address.host());
    } catch (UnknownHostException unknown) {
      throw new SetupException("cannot listen at " + address + ": unknown host", unknown);
    }
    if (tls == null && !insecure && !host.isLoopbackAddress()) {
      throw new SetupException(
          "listening at "
              + address
              + " would let anyone on the network in: give --tls DIR"
              + " (`understudy keys DIR` makes it), or --insecure");
    }
    return new InetSocketAddress(host, address.port());
  }
}
