package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import dev.understudy.node.link.NodeClock;
import dev.understudy.protocol.CallMessage.ReadRequest;
import dev.understudy.protocol.CallMessage.Request;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.CallMessage.WriteRequest;
import dev.understudy.protocol.Config;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The work that a failure has left: configurations to take, and the calls that clients bring from
 * the failed node. It is done oldest first, and new calls queue behind it until it is gone. So no
 * call waits much longer than the outage itself, however many partitions have to change.
 */
final class Arrears {
  /**
   * A commit takes several turns, and the oldest calls need two commits, so the first turns are
   * short. Each does more than the last, until they outpace any load.
   */
  private static final int FIRST_TURN_CALLS = 48;

  private static final int MORE_CALLS_PER_TURN = 8;
  private static final int CALLS_PER_CONFIG = 4;

  /** An id may have any date. */
  private static final long OLDEST_MILLIS = 10_000;

  private static final long MOST_BYTES = 16 << 20;

  private final Environment env;
  private final Replicas node;
  private final PriorityQueue<Item> items = new PriorityQueue<>();
  private final Runnable workOff = this::workOff;
  private long serial;
  private long bytes;

  /** When the last write was made, by its id. Clients send in order, so a read is about as old. */
  private long madeNanos;

  private int turnCalls = FIRST_TURN_CALLS;
  private boolean isDue;

  /** A call, or without one the partition's configuration. */
  private record Item(
      long sinceNanos,
      long serial,
      int partition,
      @Nullable Caller caller,
      @Nullable Request request)
      implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      return sinceNanos == other.sinceNanos
          ? Long.compare(serial, other.serial)
          : Long.compare(sinceNanos, other.sinceNanos);
    }
  }

  Arrears(Replicas node) {
    this.env = node.parts.env();
    this.node = node;
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /** A failure's configurations have come. */
  void begin() {
    if (!isDue) {
      turnCalls = FIRST_TURN_CALLS;
      madeNanos = node.parts.clock().turnNanos();
    }
  }

  /** Has the partition's configuration taken in the turn of a call that was made at that time. */
  void addConfig(int partition, long sinceNanos) {
    add(new Item(sinceNanos, serial++, partition, null, null));
  }

  private void add(Item item) {
    items.add(item);
    if (!isDue) {
      isDue = true;
      env.atEndOfTurn(workOff);
    }
  }

  /** Keeps a call for its turn, unless it can begin at once or belongs elsewhere. */
  boolean keeps(Caller caller, Request request) {
    if (items.isEmpty() && !node.pushedConfigs.hasTakeover(request.partition())) {
      return false;
    }
    Config config = node.configOf(request.partition());
    if (config == null || config.primary().node() != node.self.node()) {
      return false;
    }
    if (request instanceof WriteRequest sent) {
      NodeClock clock = node.parts.clock();
      long ageMillis = Math.min(OLDEST_MILLIS, clock.wallMillis() - sent.write().issuedMillis());
      madeNanos = clock.turnNanos() - Math.max(0, ageMillis) * 1_000_000;
    }
    add(new Item(madeNanos, serial++, request.partition(), caller, request));
    bytes += weightOf(request);
    while (bytes > MOST_BYTES) {
      doOldest();
    }
    return true;
  }

  private void workOff() {
    int left = turnCalls;
    turnCalls += MORE_CALLS_PER_TURN;
    while (left > 0 && !items.isEmpty()) {
      left -= doOldest();
    }
    isDue = !items.isEmpty();
    if (isDue) {
      env.schedule(0, workOff);
    }
    node.pushedConfigs.announceIfEmpty();
  }

  /** Returns what it has cost. */
  private int doOldest() {
    Item item = items.remove();
    if (item.caller == null || item.request == null) {
      return node.pushedConfigs.take(item.partition) ? CALLS_PER_CONFIG : 0;
    }
    bytes -= weightOf(item.request);
    if (!node.offerNow(item.caller, item.request)) {
      item.caller.redirect(item.request.tag(), item.partition, Status.NOT_PRIMARY);
    }
    return 1;
  }

  private static int weightOf(Request request) {
    return Admission.weightOf(
        request instanceof WriteRequest sent
            ? sent.write().command()
            : ((ReadRequest) request).command());
  }
}
