package dev.understudy.runtime.net;

import dev.understudy.runtime.OwnThreads;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Looks up host names for any thread. A look-up can block for seconds, so each name gets a thread,
 * and one that hangs holds up no other.
 *
 * <p>The JVM keeps an answer for 30 s, and only the owner of the process can change that. But it
 * keeps one for each spelling, while name services ignore case. So the case of a name's first
 * letters follows the clock, and a host that has moved is found within a second.
 */
final class HostNames {
  private static final int MAX_THREADS = 64;

  /** A spelling comes round again only when the JVM has forgotten it. */
  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(32);

  private static final int VARIED_LETTERS = 5;

  private final Map<String, CompletableFuture<Optional<InetAddress>>> pending =
      new ConcurrentHashMap<>();
  private final ExecutorService threads = OwnThreads.onDemand("names", MAX_THREADS);
  private final Service service;
  private final LongSupplier nanos;

  /** A name service that blocks. */
  interface Service {
    InetAddress find(String host) throws UnknownHostException;
  }

  HostNames(Service service, LongSupplier nanos) {
    this.service = service;
    this.nanos = nanos;
  }

  /** Gives nothing for an unknown host. */
  CompletableFuture<Optional<InetAddress>> lookUp(String host) {
    return pending.computeIfAbsent(
        host, absent -> CompletableFuture.supplyAsync(() -> resolve(host), threads));
  }

  void close() {
    threads.shutdown();
  }

  private Optional<InetAddress> resolve(String host) {
    try {
      // Some small name servers do heed case.
      return find(respell(host)).or(() -> find(host));
    } finally {
      pending.remove(host);
    }
  }

  private Optional<InetAddress> find(String spelling) {
    try {
      return Optional.of(service.find(spelling));
    } catch (UnknownHostException unknown) {
      return Optional.empty();
    }
  }

  private String respell(String host) {
    long letters = Math.min(VARIED_LETTERS, host.chars().filter(HostNames::isLetter).count());
    long flips = (Math.floorMod(nanos.getAsLong(), ROUND_NANOS) << letters) / ROUND_NANOS;
    char[] spelling = host.toCharArray();
    for (int at = 0; flips != 0; at++) {
      if (isLetter(spelling[at])) {
        spelling[at] ^= (char) ((flips & 1) * ('a' - 'A'));
        flips >>= 1;
      }
    }
    return new String(spelling);
  }

  private static boolean isLetter(int character) {
    return character < 128 && Character.isLetter(character);
  }
}
