package dev.understudy.state.ids;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** One partition's {@link Closing}s. One that is forgotten holds for all keys from then on. */
final class ClosedKeys {
  private static final int MOST_KEYS = 65_536;

  private static final int BYTES_A_KEY = 96;

  /** In the order in which they were last closed. */
  private final Map<Long, Long> throughMillis = new LinkedHashMap<>();

  private long allThroughMillis = Long.MIN_VALUE;

  long throughMillis(long key) {
    return Math.max(allThroughMillis, throughMillis.getOrDefault(key, Long.MIN_VALUE));
  }

  void add(Closing closing) {
    if (closing.throughMillis() > throughMillis(closing.key())) {
      throughMillis.remove(closing.key());
      throughMillis.put(closing.key(), closing.throughMillis());
      forgetBefore(Long.MIN_VALUE);
    }
  }

  /**
   * Also forgets the oldest while there are too many. Returns up to when, before that time, all
   * keys are closed.
   */
  long forgetBefore(long millis) {
    for (Iterator<Long> oldestFirst = throughMillis.values().iterator(); oldestFirst.hasNext(); ) {
      long through = oldestFirst.next();
      if (through >= millis && throughMillis.size() <= MOST_KEYS) {
        break;
      }
      allThroughMillis = Math.max(allThroughMillis, through);
      oldestFirst.remove();
    }
    return Math.min(allThroughMillis, millis);
  }

  long weightBytes() {
    return (long) BYTES_A_KEY * throughMillis.size();
  }

  void encode(Encoder out) {
    out.putLong(allThroughMillis).putVar(throughMillis.size());
    throughMillis.forEach((key, through) -> out.putLong(key).putLong(through));
  }

  static ClosedKeys decode(Decoder in) {
    ClosedKeys keys = new ClosedKeys();
    keys.allThroughMillis = in.getLong();
    for (int left = in.getCount(); left > 0; left--) {
      keys.throughMillis.put(in.getLong(), in.getLong());
    }
    return keys;
  }
}
