package dev.understudy.service.encoding;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Entries in ascending order, as far as a {@link TreeMap} needs them to build itself. It does that
 * in linear time only from a {@link SortedMap}.
 */
@SuppressWarnings("JdkObsolete")
final class SortedRun extends AbstractMap<Object, @Nullable Object>
    implements SortedMap<Object, @Nullable Object> {
  private final List<Entry<Object, @Nullable Object>> entries;
  private final @Nullable Comparator<Object> order;

  SortedRun(List<Entry<Object, @Nullable Object>> entries, @Nullable Comparator<Object> order) {
    this.entries = entries;
    this.order = order;
  }

  @Override
  public @Nullable Comparator<Object> comparator() {
    return order;
  }

  @Override
  public Set<Entry<Object, @Nullable Object>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<Object, @Nullable Object>> iterator() {
        return entries.iterator();
      }

      @Override
      public int size() {
        return entries.size();
      }
    };
  }

  @Override
  public SortedMap<Object, @Nullable Object> subMap(Object from, Object to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public SortedMap<Object, @Nullable Object> headMap(Object to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public SortedMap<Object, @Nullable Object> tailMap(Object from) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Object firstKey() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Object lastKey() {
    throw new UnsupportedOperationException();
  }
}
