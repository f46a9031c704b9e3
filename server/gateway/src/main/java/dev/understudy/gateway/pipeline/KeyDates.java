package dev.understudy.gateway.pipeline;

import dev.understudy.protocol.Partitioning;
import java.util.LinkedHashSet;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;

/**
 * A time for each key, which only rises. The keys that have lost their room share one, so a time
 * may be too late, and is never too early.
 */
final class KeyDates {
  private static final long NONE = Long.MIN_VALUE;
  private static final int BYTES_A_KEY = 48;

  /** Every connection has room for so many, whatever the others hold. */
  private static final int OWN_KEYS = 16;

  private final Room room;
  private Long2LongHashMap millisByHash = new Long2LongHashMap(NONE);
  private long sharedMillis = NONE;
  private long latestMillis = NONE;
  private int takenKeys;
  private boolean closed;

  /** What one thread's connections share. Resends come as a connection begins, so the old yield. */
  static final class Room {
    private final Set<KeyDates> oldestFirst = new LinkedHashSet<>();
    private final long mostKeys;
    private long keys;

    Room(long bytes) {
      mostKeys = bytes / BYTES_A_KEY;
    }

    private void giveOneTo(KeyDates taker) {
      if (taker.takenKeys++ == 0) {
        oldestFirst.add(taker);
      }
      if (++keys > mostKeys) {
        long mean = keys / oldestFirst.size();
        oldestFirst.stream()
            .filter(each -> each.takenKeys >= mean)
            .findFirst()
            .orElseThrow()
            .merge();
      }
    }
  }

  KeyDates(Room room) {
    this.room = room;
  }

  long get(String key) {
    return millisByHash.isEmpty()
        ? sharedMillis
        : millisByHash.getOrDefault(Partitioning.hashOf(key), sharedMillis);
  }

  void raise(String key, long millis) {
    long hash = Partitioning.hashOf(key);
    long raised = Math.max(millis, millisByHash.getOrDefault(hash, sharedMillis));
    latestMillis = Math.max(latestMillis, raised);
    if (millisByHash.put(hash, raised) == NONE && millisByHash.size() > OWN_KEYS && !closed) {
      room.giveOneTo(this);
    }
  }

  private void merge() {
    sharedMillis = latestMillis;
    millisByHash = new Long2LongHashMap(NONE);
    room.keys -= takenKeys;
    room.oldestFirst.remove(this);
    takenKeys = 0;
  }

  void close() {
    closed = true;
    merge();
  }
}
