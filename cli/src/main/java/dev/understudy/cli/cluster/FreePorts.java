package dev.understudy.cli.cluster;

import dev.understudy.runtime.Ports;
import dev.understudy.runtime.SetupException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;

/** Picks ports for a cluster whose user has named none. */
public final class FreePorts {
  /** Well below the range from which Linux gives ports to outgoing connections. */
  private static final int LOWEST = 10_000;

  private static final int CHOICES = 9_000;
  private static final int ATTEMPTS = 50;

  private FreePorts() {}

  /** The first of a run of free ports. It is random, so that clusters started at once differ. */
  public static int firstOf(int count) {
    for (int attempt = 1; ; attempt++) {
      int first = LOWEST + ThreadLocalRandom.current().nextInt(CHOICES);
      try {
        for (int port = first; port < first + Math.min(count, CHOICES); port++) {
          Ports.requireFree(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        }
        return first;
      } catch (SetupException taken) {
        if (attempt == ATTEMPTS) {
          throw taken;
        }
      }
    }
  }
}
