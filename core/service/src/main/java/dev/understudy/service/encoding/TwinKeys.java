package dev.understudy.service.encoding;

import java.math.BigDecimal;

/**
 * Drops a call whose answer depends on whether 1.5 and 1.50 are one key. They are in a tree and are
 * not in a hash table, and what a service has stored may be a copy of either.
 */
public final class TwinKeys extends Error {
  private static final long serialVersionUID = 1;

  private TwinKeys(BigDecimal one, BigDecimal other) {
    super(
        ("a decoded Set or Map cannot know whether %s and %s are one key. Declare it as a SortedSet"
                + " or SortedMap if they are, or copy it into a hash table if they are two")
            .formatted(Scalars.quote(one.toString()), Scalars.quote(other.toString())),
        null,
        false,
        false);
  }

  /** The natural order, wherever that agrees with {@code equals}. Throws this error elsewhere. */
  static int compareOrDrop(BigDecimal one, BigDecimal other) {
    int order = one.compareTo(other);
    if (order == 0 && one.scale() != other.scale()) {
      throw new TwinKeys(one, other);
    }
    return order;
  }
}
