package dev.understudy.node.readers;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.session.StoredHolds;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a node's logs keep for readers, within the limits of {@link PartitionLog#holdForReaders}.
 */
public final class ReaderHolds {
  /** Nothing says whether a reader has paused or is gone. */
  private static final long KEPT_NANOS = 600_000_000_000L;

  /** A reader that keeps up is served from memory. */
  private static final long CACHED_NANOS = 1_000_000_000L;

  /** Stands for those from before a restart, whose places are not known. */
  private static final long EARLIER_READERS = 0;

  private final StoredHolds stored;
  private final Environment env;
  private final NodeLog logs;
  private final Map<Integer, OfPartition> partitions = new LinkedHashMap<>();

  /** One reader's place in one log. */
  static final class Hold {
    long heardNanos;
    private long index;
  }

  private record OfPartition(PartitionLog log, Map<Long, Hold> byReader) {
    /** Returns whether none is left. */
    boolean review(long nowNanos) {
      byReader.values().removeIf(hold -> nowNanos - hold.heardNanos > KEPT_NANOS);
      long kept = Long.MAX_VALUE;
      long cached = Long.MAX_VALUE;
      for (Hold hold : byReader.values()) {
        kept = Math.min(kept, hold.index);
        cached = nowNanos - hold.heardNanos > CACHED_NANOS ? cached : Math.min(cached, hold.index);
      }
      log.holdForReaders(kept, cached);
      return byReader.isEmpty();
    }
  }

  public ReaderHolds(Environment env, NodeLog logs) {
    this.env = env;
    this.logs = logs;
    stored = new StoredHolds(env);
    stored.read(partition -> place(partition, EARLIER_READERS, 0));
  }

  Hold place(int partition, long reader, long index) {
    if (partitions.isEmpty()) {
      env.schedule(CACHED_NANOS, this::reviewAll);
    }
    PartitionLog log = logs.partition(partition);
    OfPartition held = partitions.get(partition);
    if (held == null || !held.log.equals(log)) {
      held = new OfPartition(log, new TreeMap<>());
      partitions.put(partition, held);
    }
    Hold hold = held.byReader.computeIfAbsent(reader, absent -> new Hold());
    hold.index = index;
    hold.heardNanos = env.nanos();
    held.review(hold.heardNanos);
    return hold;
  }

  private void reviewAll() {
    long now = env.nanos();
    partitions.values().removeIf(each -> each.review(now));
    if (!stored.store(partitions.keySet()) || !partitions.isEmpty()) {
      env.schedule(CACHED_NANOS, this::reviewAll);
    }
  }
}
