package dev.understudy.runtime.net;

import dev.understudy.runtime.SetupException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;

/** Finds a taken port before a process has touched its data. */
public final class Ports {
  private Ports() {}

  /**
   * Binds and lets go again. A node listens only once it has recovered: until then its peers get a
   * quick refusal, where a bound socket would leave them waiting.
   */
  public static void requireFree(InetSocketAddress address) {
    try (ServerSocket probe = new ServerSocket()) {
      probe.setReuseAddress(true);
      probe.bind(address);
    } catch (IOException failure) {
      throw new SetupException(cannotListen(address, failure), failure);
    }
  }

  /** The error for any failed bind. */
  public static String cannotListen(InetSocketAddress address, Throwable cause) {
    return "cannot listen at %s:%d: %s. Stop what uses that port, or choose another host or port."
        .formatted(address.getHostString(), address.getPort(), cause.getMessage());
  }
}
