package dev.understudy.env;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds short-lived objects for long-lived ones, which know them by number. The collector rescans
 * every old object that gains a reference to a new one, and that costs far less for one dense array
 * than for thousands of partitions' own fields. See journal/garbage-collector.md.
 *
 * <p>One thread changes it. Another may get an item that stays put meanwhile.
 */
public final class Slots<T> {
  /** No item has this number. */
  public static final int NONE = 0;

  private volatile @Nullable Object[] items = new Object[4];

  /** For an item of a {@link Queue}, the one behind it. */
  private int[] links = new int[4];

  private int count;
  private int latest = NONE;

  /**
   * Numbers go round, so items that come together share cache lines, and mostly leave together too.
   * A quarter stay free, which bounds the search.
   */
  public int add(T item) {
    if (++count > links.length / 4 * 3) {
      latest = links.length - 1;
      links = Arrays.copyOf(links, 2 * links.length);
      items = Arrays.copyOf(items, links.length);
    }
    @Nullable Object[] all = items;
    int number = latest;
    do {
      number = (number + 1) & (all.length - 1);
    } while (number == NONE || all[number] != null);
    all[number] = item;
    latest = number;
    return number;
  }

  @SuppressWarnings("unchecked")
  public T get(int number) {
    return (T) Objects.requireNonNull(items[number]);
  }

  public T remove(int number) {
    T item = get(number);
    items[number] = null;
    count--;
    return item;
  }

  /** Visits all items, in no useful order. None may come or go meanwhile. */
  public void forEach(Consumer<T> action) {
    for (int number = 0; number < links.length; number++) {
      if (items[number] != null) {
        action.accept(get(number));
      }
    }
  }

  /** Items in the order of their coming. It must be emptied before it is let go. */
  public final class Queue {
    private int first = NONE;
    private int last = NONE;
    private int size;

    public boolean isEmpty() {
      return first == NONE;
    }

    public int size() {
      return size;
    }

    public void clear() {
      while (!isEmpty()) {
        removeOldest();
      }
    }

    public void add(T item) {
      size++;
      int number = Slots.this.add(item);
      links[number] = NONE;
      if (first == NONE) {
        first = number;
      } else {
        links[last] = number;
      }
      last = number;
    }

    public T oldest() {
      return get(first);
    }

    public T newest() {
      return get(last);
    }

    public boolean anyMatch(Predicate<T> wanted) {
      for (int at = first; at != NONE; at = links[at]) {
        if (wanted.test(get(at))) {
          return true;
        }
      }
      return false;
    }

    public T removeOldest() {
      return removeAfter(NONE);
    }

    /** Takes out that very item, which must be here. It is quick for one near the front. */
    @SuppressWarnings("ReferenceEquality")
    public void remove(T item) {
      int before = NONE;
      for (int at = first; get(at) != item; at = links[at]) {
        before = at;
      }
      removeAfter(before);
    }

    private T removeAfter(int before) {
      size--;
      int number = before == NONE ? first : links[before];
      if (before == NONE) {
        first = links[number];
      } else {
        links[before] = links[number];
      }
      last = number == last ? before : last;
      return Slots.this.remove(number);
    }
  }
}
