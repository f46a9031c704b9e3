package dev.understudy.conversion;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;

/**
 * What an answer may show of a collection or a map besides its content. Checkpoints number them.
 */
enum CollectionKind {
  /** Nothing: its order is chance, or follows from its keys. */
  TABLE,

  /** A {@link HashMap} or {@link HashSet} that holds decimals, or may come to. 1.5 is not 1.50. */
  HASHED_DECIMALS,

  /** Any other table of that sort. */
  OTHER_DECIMALS,

  /** A {@link LinkedHashMap} or {@link LinkedHashSet}. */
  LINKED,

  /** A list, a queue, or a view of something with an order. */
  SEQUENCE;

  /** The class counts only for one that can be replaced where it is held. */
  static CollectionKind of(Object collection, boolean isReplaceable) {
    Collection<?> keys =
        collection instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) collection;
    Class<?> type = collection.getClass();
    if (isReplaceable && (type == LinkedHashMap.class || type == LinkedHashSet.class)) {
      return LINKED;
    } else if (!(keys instanceof Set<?>) || keepsInsertionOrder(keys)) {
      return SEQUENCE;
    } else if (isReplaceable && (keys.isEmpty() || keys.iterator().next() instanceof BigDecimal)) {
      return type == HashMap.class || type == HashSet.class ? HASHED_DECIMALS : OTHER_DECIMALS;
    }
    return TABLE;
  }

  private static boolean keepsInsertionOrder(Collection<?> keys) {
    int traits = keys.spliterator().characteristics();
    return (traits & (Spliterator.ORDERED | Spliterator.SORTED)) == Spliterator.ORDERED;
  }

  boolean isOrdered() {
    return this == LINKED || this == SEQUENCE;
  }
}
