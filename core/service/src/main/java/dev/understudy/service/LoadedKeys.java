package dev.understudy.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the large sets and maps that a state was last loaded with, in their order. A hash
 * table that still has just those keys is saved by looking them up, which spares sorting it.
 */
public final class LoadedKeys {
  private static final int FEWEST_KEYS = 128;
  private static final ThreadLocal<@Nullable LoadedKeys> IN_USE = new ThreadLocal<>();

  /** By their number, which is only a guess at the table that they belong to. */
  private final Map<Integer, Object[]> sorted = new HashMap<>(0);

  /** Has the states that some work decodes and encodes, on this thread, note and use these keys. */
  public void useIn(Runnable work) {
    IN_USE.set(this);
    try {
      work.run();
    } finally {
      IN_USE.remove();
    }
  }

  public void forget() {
    sorted.clear();
  }

  static void onDecoded(List<? extends Map.Entry<Object, ?>> ascending) {
    LoadedKeys known = ascending.size() < FEWEST_KEYS ? null : IN_USE.get();
    if (known != null) {
      known.sorted.put(ascending.size(), ascending.stream().map(Map.Entry::getKey).toArray());
    }
  }

  /**
   * The items of a table of that size in the order of their keys, or null if that is not known.
   *
   * @param lookUp gives the item that has an equal key, or null
   */
  static Object @Nullable [] inOrder(int size, Function<Object, @Nullable Object> lookUp) {
    LoadedKeys known = size < FEWEST_KEYS ? null : IN_USE.get();
    Object[] keys = known == null ? null : known.sorted.get(size);
    if (keys == null) {
      return null;
    }
    Object[] items = new Object[size];
    for (int i = 0; i < size; i++) {
      Object item = lookUp.apply(keys[i]);
      if (item == null) {
        return null;
      }
      items[i] = item;
    }
    return items;
  }
}
