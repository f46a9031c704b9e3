package dev.understudy.state.calls;

import dev.understudy.protocol.Place;
import org.agrona.collections.Long2LongHashMap;

/**
 * How far the latest chains of calls have come, on one worker. Forgetting one is safe: its calls
 * are refused until the oldest open one comes again.
 */
final class Chains {
  /** Every write of a pipeline may begin one, so this is a third of a second of a busy worker. */
  private static final int CHAINS_IN_A_GENERATION = 32_768;

  private static final long UNKNOWN = -1;

  private Long2LongHashMap recent = new Long2LongHashMap(UNKNOWN);
  private Long2LongHashMap older = new Long2LongHashMap(UNKNOWN);

  /** What ran in another term may never commit. Chains are random, so two are unlikely to meet. */
  private static long keyOf(int partition, long term, Place place) {
    return place.chain() + ((long) partition << 40 ^ term) * 0x9E3779B97F4A7C15L;
  }

  boolean isNext(int partition, long term, Place place) {
    long key = keyOf(partition, term, place);
    return place.leads() || Math.max(recent.get(key), older.get(key)) >= place.position() - 1;
  }

  /** The call is settled, and its entry comes before any later call's. */
  void onTaken(int partition, long term, Place place) {
    if (place.chain() == Place.ALONE) {
      return;
    }
    long key = keyOf(partition, term, place);
    recent.put(key, Math.max(0, Math.max(recent.get(key), place.position())));
    if (recent.size() >= CHAINS_IN_A_GENERATION) {
      Long2LongHashMap forgotten = older;
      older = recent;
      recent = forgotten;
      recent.clear();
    }
  }
}
