package dev.understudy.gateway.pipeline;

import dev.understudy.protocol.Partitioning;
import org.agrona.collections.Long2LongHashMap;

/**
 * A time for each key, which only rises. The keys that find no room share one, so a time may be too
 * late, and is never too early.
 */
final class KeyDates {
  private static final long NONE = Long.MIN_VALUE;
  private static final int BYTES_A_KEY = 48;

  /** Every connection has room for so many, whatever the others hold. */
  private static final int OWN_KEYS = 16;

  private final Budget.Pool room;
  private final Long2LongHashMap millisByHash = new Long2LongHashMap(NONE);
  private long sharedMillis = NONE;
  private long takenBytes;
  private boolean closed;

  KeyDates(Budget.Pool room) {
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
    if (millisByHash.containsKey(hash) || millisByHash.size() < OWN_KEYS || takeRoom()) {
      millisByHash.put(hash, raised);
    } else {
      sharedMillis = raised;
    }
  }

  /** Old connections must leave room for new ones, which need it most. */
  private boolean takeRoom() {
    boolean taken = !closed && takenBytes < room.free() / 8 && room.take(BYTES_A_KEY);
    takenBytes += taken ? BYTES_A_KEY : 0;
    return taken;
  }

  void close() {
    closed = true;
    room.giveBack(takenBytes);
    takenBytes = 0;
  }
}
