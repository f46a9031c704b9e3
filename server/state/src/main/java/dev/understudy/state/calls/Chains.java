package dev.understudy.state.calls;

import dev.understudy.protocol.Place;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How far the latest chains of calls have come, on one worker. Forgetting one is safe: its calls
 * are refused until the oldest open one comes again.
 */
final class Chains {
  private static final int MOST_CHAINS = 16_384;

  private final Map<Key, Long> lastPositions = new LinkedHashMap<>(0, 0.75f, true);

  /** What ran in another term may never commit. */
  private record Key(int partition, long term, long chain) {}

  boolean isNext(int partition, long term, Place place) {
    return place.leads()
        || lastPositions.getOrDefault(new Key(partition, term, place.chain()), -1L)
            >= place.position() - 1;
  }

  /** The call is settled, and its entry comes before any later call's. */
  void onTaken(int partition, long term, Place place) {
    if (place.chain() == Place.ALONE) {
      return;
    }
    lastPositions.merge(new Key(partition, term, place.chain()), place.position(), Math::max);
    if (lastPositions.size() > MOST_CHAINS) {
      lastPositions.remove(lastPositions.keySet().iterator().next());
    }
  }
}
