package dev.understudy.service.encoding;

import java.math.BigDecimal;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import org.jspecify.annotations.Nullable;

/** A map that keeps the order of insertion, and drops a call that brings it {@link TwinKeys}. */
final class LinkedDecimals<V extends @Nullable Object> extends AbstractMap<Object, V> {
  private final Map<@Nullable Object, Entry<Object, V>> byValue = new LinkedHashMap<>();

  private @Nullable Object slotOf(@Nullable Object key) {
    if (!(key instanceof BigDecimal decimal)) {
      return key;
    }
    BigDecimal slot = decimal.stripTrailingZeros();
    Entry<Object, V> held = byValue.get(slot);
    if (held != null) {
      TwinKeys.compareOrDrop(decimal, (BigDecimal) held.getKey());
    }
    return slot;
  }

  private @Nullable V valueOf(@Nullable Entry<Object, V> entry) {
    return entry == null ? null : entry.getValue();
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return byValue.containsKey(slotOf(key));
  }

  @Override
  public @Nullable V get(@Nullable Object key) {
    return valueOf(byValue.get(slotOf(key)));
  }

  @Override
  public @Nullable V put(Object key, V value) {
    return valueOf(byValue.put(slotOf(key), new SimpleEntry<>(key, value)));
  }

  @Override
  public @Nullable V remove(@Nullable Object key) {
    return valueOf(byValue.remove(slotOf(key)));
  }

  @Override
  public Set<Entry<Object, V>> entrySet() {
    return new View<>(byValue.values());
  }

  @Override
  public Set<Object> keySet() {
    return new View<>(super.keySet()) {
      @Override
      public boolean contains(@Nullable Object key) {
        return containsKey(key);
      }

      @Override
      public boolean remove(@Nullable Object key) {
        return byValue.remove(slotOf(key)) != null;
      }
    };
  }

  /** Says that it has an order, so that it is saved as {@link KeyArrangement#LINKED} again. */
  private class View<T> extends AbstractSet<T> {
    private final Iterable<T> items;

    View(Iterable<T> items) {
      this.items = items;
    }

    @Override
    public Iterator<T> iterator() {
      return items.iterator();
    }

    @Override
    public int size() {
      return byValue.size();
    }

    @Override
    public Spliterator<T> spliterator() {
      return Spliterators.spliterator(this, Spliterator.DISTINCT | Spliterator.ORDERED);
    }
  }
}
