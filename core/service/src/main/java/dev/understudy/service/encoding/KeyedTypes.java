package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.encoding.JavaTypes.Use;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Shape.Kind;
import java.math.BigDecimal;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of sets and maps. They are written in the order of their keys and read as trees, so
 * equal values have equal bytes. Only in a saved state does a linked one stay as it is.
 */
final class KeyedTypes {
  @SuppressWarnings("unchecked") // Every type that may be a key is comparable.
  private static final Comparator<Object> NATURAL = (a, b) -> ((Comparable<Object>) a).compareTo(b);

  private static final Comparator<Object> EXACT =
      (a, b) -> Decimals.EXACT_ORDER.compare((BigDecimal) a, (BigDecimal) b);
  private static final Comparator<Object> DROPPING_TWINS =
      (a, b) -> TwinKeys.compareOrDrop((BigDecimal) a, (BigDecimal) b);

  private final JavaType key;
  private final Runnable check;
  private final boolean notesArrangement;

  /** Whether 1.5 and 1.50 can both be keys. */
  private final boolean admitsTwins;

  /** Whether it stands for a collection of the service's own, which may or may not admit them. */
  private final boolean doubtsTwins;

  /** Earlier releases wrote only one of them, if they were a map's keys. */
  private final boolean mergesTwins;

  /** Takes whether the declared type is a sorted one, and what to run before each item is read. */
  KeyedTypes(JavaType key, Use use, boolean isDeclaredSorted, Runnable check) {
    this.key = key;
    this.check = check;
    boolean isDecimal = key.shape().kind() == Kind.DECIMAL;
    notesArrangement = use == Use.STATE && !isDeclaredSorted;
    mergesTwins = isDecimal && (use == Use.EARLIER_RELEASE || use == Use.EARLIER_ROW);
    admitsTwins = isDecimal && !mergesTwins;
    doubtsTwins = isDecimal && !isDeclaredSorted && (use == Use.ROW || use == Use.STATE);
  }

  JavaType set() {
    return JavaType.of(
        Shape.of(Kind.SET, key.shape()),
        (value, out) -> {
          Set<?> keys = (Set<?>) value;
          for (Object each : begin(keys, keys.toArray(), UnaryOperator.identity(), out)) {
            key.writer().write(each, out);
          }
        },
        in -> read(in, JavaType.VOID).toSet());
  }

  JavaType mapTo(JavaType item) {
    return JavaType.of(
        Shape.of(Kind.MAP, key.shape(), item.shape()),
        (value, out) -> {
          Map<?, ?> map = mergesTwins ? new TreeMap<>((Map<?, ?>) value) : (Map<?, ?>) value;
          for (Object each : begin(map.keySet(), entriesOf(map), KeyedTypes::keyOf, out)) {
            key.writer().write(keyOf(each), out);
            item.writer().write(((Map.Entry<?, ?>) each).getValue(), out);
          }
        },
        in -> read(in, item).toMap());
  }

  /** A map's own entries need not outlast an iteration. */
  private static Object[] entriesOf(Map<?, ?> map) {
    List<Object> entries = new ArrayList<>(map.size());
    map.forEach((name, item) -> entries.add(new SimpleImmutableEntry<>(name, item)));
    return entries.toArray();
  }

  private static Object keyOf(Object entry) {
    return ((Map.Entry<?, ?>) entry).getKey();
  }

  /** Writes the count, and returns the items in the order in which they follow it. */
  private Object[] begin(Set<?> keys, Object[] items, UnaryOperator<Object> keyOf, Encoder out) {
    KeyArrangement found = KeyArrangement.of(keys);
    // A tree is noted only where it is read differently, so a load that changes nothing else
    // leaves the same bytes.
    KeyArrangement noted =
        notesArrangement && (found == KeyArrangement.LINKED || doubtsTwins)
            ? found
            : KeyArrangement.UNKNOWN;
    noted.writeCount(items.length, out);
    if (found == KeyArrangement.SORTED || noted == KeyArrangement.LINKED || items.length < 2) {
      return items;
    } else if (key.shape().kind() == Kind.STRING) {
      TextSort.sort(items, item -> (String) keyOf.apply(item));
    } else {
      Comparator<Object> order = admitsTwins ? EXACT : NATURAL;
      Arrays.sort(items, (a, b) -> order.compare(keyOf.apply(a), keyOf.apply(b)));
    }
    return items;
  }

  private Content read(Decoder in, JavaType item) {
    int start = in.position();
    int count = in.getCount();
    Content content =
        new Content(
            notesArrangement ? KeyArrangement.ofCount(in, start) : KeyArrangement.UNKNOWN, count);
    for (int i = 0; i < count; i++) {
      check.run();
      content.add(Objects.requireNonNull(key.reader().read(in)), item.reader().read(in));
    }
    return content;
  }

  /** What has been read of one set or map. A caller's keys may come in any order, and twice. */
  private final class Content {
    private final KeyArrangement arrangement;
    private final List<Map.Entry<Object, @Nullable Object>> entries;
    private boolean ascends = true;

    Content(KeyArrangement arrangement, int count) {
      this.arrangement = arrangement;
      entries = new ArrayList<>(count);
    }

    void add(Object name, @Nullable Object item) {
      if (ascends && !entries.isEmpty()) {
        ascends = NATURAL.compare(entries.get(entries.size() - 1).getKey(), name) < 0;
      }
      entries.add(new SimpleImmutableEntry<>(name, item));
    }

    Set<Object> toSet() {
      Set<Object> set;
      if (arrangement == KeyArrangement.LINKED) {
        set =
            doubtsTwins && !holdsTwins()
                ? Collections.newSetFromMap(new LinkedDecimals<>())
                : new LinkedHashSet<>();
      } else {
        set = new TreeSet<>(treeOrder());
      }
      entries.forEach(entry -> set.add(entry.getKey()));
      return set;
    }

    Map<Object, @Nullable Object> toMap() {
      Map<Object, @Nullable Object> map;
      if (arrangement == KeyArrangement.LINKED) {
        map = doubtsTwins && !holdsTwins() ? new LinkedDecimals<>() : new LinkedHashMap<>();
      } else if (ascends) {
        return new TreeMap<>(new SortedRun(entries, treeOrder()));
      } else {
        map = new TreeMap<>(treeOrder());
      }
      entries.forEach(entry -> map.put(entry.getKey(), entry.getValue()));
      return map;
    }

    /** Null is the natural order. */
    private @Nullable Comparator<Object> treeOrder() {
      if (holdsTwins()) {
        return EXACT;
      }
      return doubtsTwins && arrangement != KeyArrangement.SORTED ? DROPPING_TWINS : null;
    }

    /** If so, they were two keys to whatever was written. */
    private boolean holdsTwins() {
      return admitsTwins && !ascends && distinctKeys(NATURAL) < distinctKeys(EXACT);
    }

    private int distinctKeys(Comparator<Object> order) {
      Set<Object> keys = new TreeSet<>(order);
      entries.forEach(entry -> keys.add(entry.getKey()));
      return keys.size();
    }
  }
}
