package dev.understudy.gateway.pipeline;

import dev.understudy.service.schema.Signature;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.agrona.collections.Int2IntHashMap;

/** The memory and the commands that one thread's connections together may hold. */
public final class Budget {
  private static final int FIRST_GUESS_BYTES = 256 << 10;

  /** Enough to keep a cluster busy. More would only wait, and so make every answer late. */
  private static final int MOST_UNANSWERED = 4096;

  public final Pool commands;

  /** Results that wait for earlier replies, or for their client to read. */
  final Pool results;

  /** The connections that have taken from {@link #results}. */
  final Set<ResultHolder> resultHolders = new LinkedHashSet<>();

  private final Int2IntHashMap recentResultBytes = new Int2IntHashMap(-1);
  private int unanswered;
  private int busyConnections;

  interface ResultHolder {
    long heldResultBytes();

    /** Gives back at least that much, or all that it holds. */
    void dropResults(long bytes);
  }

  Budget(long bytesEach) {
    commands = new Pool(bytesEach);
    results = new Pool(bytesEach);
  }

  /**
   * Whether a connection with so many unanswered commands may begin another. Each can always have
   * an even share, so one that waits for a lost partition keeps no other out. One that is alone
   * delays only itself.
   */
  boolean allowsAnother(int own) {
    return unanswered < MOST_UNANSWERED
        || busyConnections == 1
        || (long) own * busyConnections < MOST_UNANSWERED;
  }

  void onBegun(boolean firstOfItsConnection) {
    unanswered++;
    busyConnections += firstOfItsConnection ? 1 : 0;
  }

  void onAnswered(boolean lastOfItsConnection) {
    unanswered--;
    busyConnections -= lastOfItsConnection ? 1 : 0;
  }

  /** Takes room for a result that cannot be had again, from those who hold more if need be. */
  boolean takeForResult(ResultHolder taker, int bytes) {
    while (!results.take(bytes)) {
      ResultHolder greediest =
          resultHolders.stream()
              .max(Comparator.comparingLong(ResultHolder::heldResultBytes))
              .orElse(taker);
      if (greediest.heldResultBytes() <= taker.heldResultBytes() + bytes) {
        return false;
      }
      greediest.dropResults(bytes);
    }
    return true;
  }

  /** About the largest that the method has returned lately. */
  int expectedResultBytes(Signature method) {
    return recentResultBytes.getOrDefault(method.id(), FIRST_GUESS_BYTES);
  }

  void onResult(Signature method, int bytes) {
    int expected = expectedResultBytes(method);
    if (bytes != expected) {
      recentResultBytes.put(method.id(), Math.max(bytes, expected - 1 - expected / 8));
    }
  }

  /** Counts bytes against a limit. */
  public static final class Pool {
    private final long limit;
    private long used;

    private Pool(long limit) {
      this.limit = limit;
    }

    public long limit() {
      return limit;
    }

    public long free() {
      return limit - used;
    }

    public boolean take(long bytes) {
      return takeWithin(limit, bytes);
    }

    /** For what can be had again, which must leave room for what cannot. */
    boolean takeFromFirstHalf(long bytes) {
      return takeWithin(limit / 2, bytes);
    }

    /** For what cannot be put off, but can be refused. */
    boolean takeSparingAQuarter(long bytes) {
      return takeWithin(limit - limit / 4, bytes);
    }

    private boolean takeWithin(long most, long bytes) {
      if (used + bytes > most) {
        return false;
      }
      used += bytes;
      return true;
    }

    public void giveBack(long bytes) {
      used -= bytes;
    }
  }
}
