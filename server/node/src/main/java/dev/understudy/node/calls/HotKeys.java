package dev.understudy.node.calls;

import dev.understudy.node.calls.KeyTally.PlacedKey;
import dev.understudy.protocol.KeyLoad;
import dev.understudy.protocol.wire.MalformedException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds the keys that take much of a loop's calls. It decodes the keys of only a sample. */
final class HotKeys {
  private static final int SAMPLE_BITS = 4;
  private static final int SAMPLE_ONE_IN = 1 << SAMPLE_BITS;
  private static final int LONGEST_NAME = 100;

  /** Some milliseconds of a busy worker, so that a flood is known before it has done much harm. */
  private static final int WINDOW_COST = 2048;

  /** Keys flood if each has this part of a window's cost, as a divisor, and together over half. */
  private static final int FLOODING_SHARE = 4;

  private static final long NAMING_NANOS = 2_000_000_000L;
  private static final int NAMED_SHARE = 10;
  private static final int LEAST_NAMED_PER_SECOND = 100;
  private static final int MOST_NAMED = 3;

  private final Function<byte[], String> keyOf;
  private final KeyTally costs = new KeyTally();
  private final KeyTally calls = new KeyTally();
  private List<PlacedKey> flooding = List.of();
  private List<KeyLoad> named = List.of();
  private long namedNanos;
  private long dice;

  HotKeys(Function<byte[], String> keyOf, long now) {
    this.keyOf = keyOf;
    namedNanos = now;
  }

  /** Counts a call. Returns whether that shows that some key has stopped flooding. */
  boolean onCall(int partition, byte[] command, int cost) {
    // Knuth's generator. A fixed step could keep meeting the same call of a caller's cycle.
    dice = dice * 6364136223846793005L + 1442695040888963407L;
    int standsFor = cost >= SAMPLE_ONE_IN ? 1 : SAMPLE_ONE_IN;
    if (standsFor > 1 && dice >>> (Long.SIZE - SAMPLE_BITS) != 0) {
      return false;
    }
    PlacedKey key = new PlacedKey(partition, nameOf(command));
    calls.add(key, standsFor);
    costs.add(key, standsFor * cost);
    if (costs.total() < WINDOW_COST) {
      return false;
    }
    long total = costs.total();
    List<KeyTally.Count> heavy = costs.takeThoseWith(FLOODING_SHARE);
    List<PlacedKey> before = flooding;
    flooding =
        2 * heavy.stream().mapToLong(count -> count.weight).sum() > total
            ? heavy.stream().map(count -> count.key).toList()
            : List.of();
    return !flooding.containsAll(before);
  }

  IntStream floodedPartitions() {
    return flooding.stream().mapToInt(PlacedKey::partition);
  }

  boolean floods(int partition, byte[] command) {
    for (int i = 0; i < flooding.size(); i++) {
      PlacedKey key = flooding.get(i);
      if (key.partition() == partition && key.text().equals(nameOf(command))) {
        return true;
      }
    }
    return false;
  }

  private String nameOf(byte[] command) {
    String key;
    try {
      key = keyOf.apply(command);
    } catch (MalformedException unknown) {
      // A node whose code is older than the cluster's only sends such calls elsewhere.
      return "";
    }
    return key.length() <= LONGEST_NAME || key.codePointCount(0, key.length()) <= LONGEST_NAME
        ? key
        : key.substring(0, key.offsetByCodePoints(0, LONGEST_NAME))
            + "...#"
            + Integer.toHexString(key.hashCode());
  }

  void onTick(long now) {
    long nanos = now - namedNanos;
    if (nanos >= NAMING_NANOS) {
      namedNanos = now;
      named =
          calls.takeThoseWith(NAMED_SHARE).stream()
              .limit(MOST_NAMED)
              .map(
                  count ->
                      new KeyLoad(
                          count.key.text(),
                          count.key.partition(),
                          count.weight * 1_000_000_000 / nanos))
              .filter(load -> load.requestsPerSecond() >= LEAST_NAMED_PER_SECOND)
              .toList();
    }
  }

  /** The hottest comes first. */
  List<KeyLoad> named() {
    return named;
  }
}
