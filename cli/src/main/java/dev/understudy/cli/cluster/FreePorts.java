package dev.understudy.cli.cluster;

import dev.understudy.runtime.SetupException;
import dev.understudy.runtime.net.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Picks ports for a cluster whose user has named none. */
public final class FreePorts {
  /** The system property by which a parent of many clusters names the first port for this one. */
  public static final String SET_ASIDE = "understudy.firstFreePort";

  /** Any outgoing connection may take a port in this range while its server is down. */
  private static final Path OUTGOING_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private static final int LOWEST = 10_000;

  private static final int CHOICES = 9_000;
  private static final int ATTEMPTS = 50;

  /** A port looks free until its server binds it, so clusters started at once begin apart. */
  private static final AtomicInteger nextOffset =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(CHOICES));

  private FreePorts() {}

  /** The first of a run of free ports, which follows the last run that this process was given. */
  public static int firstOf(int count) {
    Integer setAside = Integer.getInteger(SET_ASIDE);
    if (setAside != null) {
      return setAside;
    }
    int choices = choices(count, firstOutgoing());
    for (int attempt = 1; ; attempt++) {
      int first = LOWEST + Math.floorMod(nextOffset.getAndAdd(count), choices);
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

  /** Keeps the whole run below the outgoing range, where that leaves room for it. */
  private static int choices(int count, int firstOutgoing) {
    int below = firstOutgoing - count - LOWEST;
    return below > 0 ? Math.min(below, CHOICES) : CHOICES;
  }

  private static int firstOutgoing() {
    try {
      return Integer.parseInt(Files.readAllLines(OUTGOING_RANGE).get(0).split("\\s", -1)[0]);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
