package dev.understudy.conversion;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Records;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code save} and {@code load} can lose without changing the content: the order within the
 * collections of an instance's fields, and their kinds. Release 0.4 saved it beside the state, and
 * it is given back to the instance that loads it. That counts only if all fields then equal those
 * that were saved, so nobody need know whether an answer shows the loss.
 */
@SuppressWarnings("unchecked") // A collection gets back only its own items.
public final class CollectionOrder {

  private static final CollectionKind[] KINDS = CollectionKind.values();

  /** The two digests of the instance, which follow the notes on its collections. */
  private static final int SUM_BYTES = 2 * Long.BYTES;

  private final byte[] saved;

  /** Where each note goes on after its key. */
  private final int[] offsets;

  private final Sorted keys;

  /** At the first of each run of equal keys, how many of them the walk has used. */
  private final int[] used;

  private boolean hasChanged;

  /** All that a replaced collection holds, so that the last walk shows any other use of it. */
  private enum Replaced {
    MARK
  }

  /** Digests in ascending order, in whose lowest bits stands the position that each had. */
  private static final class Sorted {
    private final long mask;
    private final long[] values;

    Sorted(long[] digests) {
      mask = 2L * Integer.highestOneBit(digests.length | 1) - 1;
      values = new long[digests.length];
      Arrays.setAll(values, position -> (digests[position] & ~mask) | position);
      Arrays.sort(values);
    }

    int positionOf(int rank) {
      return (int) (values[rank] & mask);
    }

    int firstRankOf(long digest) {
      int found = Arrays.binarySearch(values, digest & ~mask);
      return found < 0 ? -found - 1 : found;
    }

    boolean has(int rank, long digest) {
      return rank < values.length && (values[rank] & ~mask) == (digest & ~mask);
    }
  }

  private CollectionOrder(byte[] saved) {
    this.saved = saved;
    LongStream.Builder allKeys = LongStream.builder();
    IntStream.Builder allOffsets = IntStream.builder();
    for (Decoder in = new Decoder(saved, 0, saved.length - SUM_BYTES); in.remaining() > 0; ) {
      allKeys.add(in.getLong());
      allOffsets.add(in.position());
      in.getByte();
      for (int left = in.getCount(); left > 0; left--) {
        in.getVar();
      }
    }
    keys = new Sorted(allKeys.build().toArray());
    offsets = allOffsets.build().toArray();
    used = new int[offsets.length + 1];
  }

  /**
   * Whether each collection of one instance that has an order of its own has that order in the
   * other, if it is found there. It throws where a {@link FieldWalk} does.
   */
  public static boolean keepsOrders(Object one, Object other, int savedBytes) {
    Map<Long, Set<Integer>> found = ordersIn(other, savedBytes, kind -> true);
    return ordersIn(one, savedBytes, CollectionKind::isOrdered).entrySet().stream()
        .allMatch(
            each ->
                found.getOrDefault(each.getKey(), each.getValue()).containsAll(each.getValue()));
  }

  /**
   * Whether a sorted collection of one instance is linked in the other, and so would put a new key
   * last.
   */
  static boolean stopsSorting(Object one, Object other, int savedBytes) {
    Set<Long> linked = keysIn(other, savedBytes, (collection, kind) -> kind.isOrdered());
    linked.removeAll(keysIn(one, savedBytes, (collection, kind) -> kind.isOrdered()));
    return !Collections.disjoint(
        linked,
        keysIn(
            one,
            savedBytes,
            (collection, kind) ->
                collection instanceof SortedMap<?, ?> || collection instanceof SortedSet<?>));
  }

  private static Set<Long> keysIn(
      Object instance, int savedBytes, BiPredicate<Object, CollectionKind> counts) {
    Set<Long> keys = new HashSet<>();
    FieldWalk.over(
        instance,
        savedBytes,
        (collection, kind, key, items) -> {
          if (counts.test(collection, kind)) {
            keys.add(key);
          }
          return collection;
        });
    return keys;
  }

  private static Map<Long, Set<Integer>> ordersIn(
      Object instance, int savedBytes, Predicate<CollectionKind> counts) {
    Map<Long, Set<Integer>> orders = new HashMap<>();
    FieldWalk.over(
        instance,
        savedBytes,
        (collection, kind, key, items) -> {
          if (items.length > 1 && counts.test(kind)) {
            orders.computeIfAbsent(key, none -> new HashSet<>()).add(Arrays.hashCode(items));
          }
          return collection;
        });
    return orders;
  }

  /** Returns false if it has changed the instance in vain, which must then be loaded anew. */
  static boolean restore(byte[] saved, Object instance, int savedBytes) {
    if (saved.length == 0) {
      return true;
    }
    Decoder sums = new Decoder(saved, saved.length - SUM_BYTES, SUM_BYTES);
    long content = sums.getLong();
    long exact = sums.getLong();
    CollectionOrder layout = null;
    try {
      FieldWalk.Sum loaded = FieldWalk.over(instance, savedBytes, FieldWalk.LOOK);
      if (loaded.content() != content || loaded.exact() == exact) {
        return true;
      }
      layout = new CollectionOrder(saved);
      FieldWalk.over(instance, savedBytes, layout::arrange);
      return !layout.hasChanged
          || FieldWalk.over(instance, savedBytes, FieldWalk.LOOK).exact() == exact;
    } catch (RuntimeException | LinkageError | StackOverflowError unseen) {
      return layout == null || !layout.hasChanged;
    }
  }

  /** Collections of one key take their notes in the order of the walk. */
  private @Nullable Decoder takeNote(long key) {
    int first = keys.firstRankOf(key);
    if (!keys.has(first + used[first], key)) {
      return null;
    }
    int offset = offsets[keys.positionOf(first + used[first]++)];
    return new Decoder(saved, offset, saved.length - offset);
  }

  private Object arrange(Object collection, CollectionKind kind, long key, long[] digests) {
    Decoder note = takeNote(key);
    if (note == null) {
      return collection;
    }
    CollectionKind wanted = Records.choose(KINDS, note.getByte());
    Object target = wanted == kind ? collection : standInFor(collection, wanted);
    if (target == null) {
      return collection;
    }
    @Nullable Object[] items = itemsOf(collection);
    boolean hasMoved = note.getCount() > 0 && move(items, new Sorted(digests), note);
    if (hasMoved || wanted != kind) {
      hasChanged = true;
      refill(target, items);
    }
    if (wanted != kind) {
      Object mark =
          collection instanceof Map<?, ?> ? Map.entry(Replaced.MARK, Replaced.MARK) : Replaced.MARK;
      refill(collection, new Object[] {mark});
    }
    return target;
  }

  /** Returns whether any item had another position than the note gives it. */
  private static boolean move(@Nullable Object[] items, Sorted sorted, Decoder note) {
    @Nullable Object[] before = items.clone();
    boolean hasMoved = false;
    for (int rank = 0; rank < items.length; rank++) {
      int position = note.getVarInt();
      items[position] = before[sorted.positionOf(rank)];
      hasMoved |= position != sorted.positionOf(rank);
    }
    return hasMoved;
  }

  /** Only the trees that {@code load} is given are replaced. */
  private static @Nullable Object standInFor(Object collection, CollectionKind wanted) {
    boolean isMap = collection.getClass() == TreeMap.class;
    if (!isMap && collection.getClass() != TreeSet.class) {
      return null;
    }
    return switch (wanted) {
      case LINKED -> isMap ? new LinkedHashMap<>() : new LinkedHashSet<>();
      case HASHED_DECIMALS -> isMap ? new HashMap<>() : new HashSet<>();
      default -> null;
    };
  }

  private static @Nullable Object[] itemsOf(Object collection) {
    return collection instanceof Map<?, ?> map
        ? map.entrySet().stream().map(AbstractMap.SimpleEntry::new).toArray()
        : ((Collection<?>) collection).toArray();
  }

  private static void refill(Object collection, @Nullable Object[] items) {
    if (collection instanceof Map<?, ?> map) {
      map.clear();
      for (Object item : items) {
        if (item instanceof Map.Entry<?, ?> entry) {
          ((Map<Object, Object>) map).put(entry.getKey(), entry.getValue());
        }
      }
    } else {
      ((Collection<?>) collection).clear();
      ((Collection<@Nullable Object>) collection).addAll(Arrays.asList(items));
    }
  }
}
