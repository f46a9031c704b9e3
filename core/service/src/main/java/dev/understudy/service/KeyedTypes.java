package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.JavaTypes.Use;
import dev.understudy.service.Shape.Kind;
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
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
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
  private final boolean hasDigits;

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
    hasDigits = Set.of(Kind.STRING, Kind.INT, Kind.LONG).contains(key.shape().kind());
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
          write(Arrangement.of(keys), Arrays.asList(keys.toArray()), position -> {}, out);
        },
        in -> read(in, JavaType.VOID).toSet());
  }

  JavaType mapTo(JavaType item) {
    return JavaType.of(
        Shape.of(Kind.MAP, key.shape(), item.shape()),
        (value, out) -> {
          Map<?, ?> map = mergesTwins ? new TreeMap<>((Map<?, ?>) value) : (Map<?, ?>) value;
          List<Object> keys = new ArrayList<>(map.size());
          List<@Nullable Object> items = new ArrayList<>(map.size());
          map.forEach(
              (name, each) -> {
                keys.add(name);
                items.add(each);
              });
          write(Arrangement.of(map.keySet()), keys, i -> item.writer().write(items.get(i), out), out);
        },
        in -> read(in, item).toMap());
  }

  private void write(Arrangement found, List<Object> keys, IntConsumer writeItem, Encoder out) {
    // A tree is noted only where it is read differently, so a load that changes nothing else
    // leaves the same bytes.
    Arrangement noted =
        notesArrangement && (found == Arrangement.LINKED || doubtsTwins)
            ? found
            : Arrangement.UNKNOWN;
    noted.writeCount(keys.size(), out);
    if (found == Arrangement.SORTED || noted == Arrangement.LINKED || keys.size() < 2) {
      for (int i = 0; i < keys.size(); i++) {
        key.writer().write(keys.get(i), out);
        writeItem.accept(i);
      }
    } else {
      writeSorted(keys, writeItem, out);
    }
  }

  /** Writes them as they come and then moves the bytes, so that each object is visited once. */
  private void writeSorted(List<Object> keys, IntConsumer writeItem, Encoder out) {
    int count = keys.size();
    RadixOrder radix = hasDigits ? new RadixOrder(count) : null;
    int at = out.length();
    int[] starts = new int[2 * count + 2];
    for (int i = 0; i < count; i++) {
      key.writer().write(keys.get(i), out);
      starts[2 * i + 2] = out.length() - at;
      if (radix != null) {
        radix.add(keys.get(i));
      }
    }
    starts[1] = out.length() - at;
    for (int i = 0; i < count; i++) {
      writeItem.accept(i);
      starts[2 * i + 3] = out.length() - at;
    }
    byte[] unsorted = Arrays.copyOfRange(out.array(), at, out.length());
    for (int i : radix != null ? radix.sort() : orderByComparing(keys)) {
      for (int part = 2 * i; part < 2 * i + 2; part++) {
        int length = starts[part + 2] - starts[part];
        System.arraycopy(unsorted, starts[part], out.array(), at, length);
        at += length;
      }
    }
  }

  private int[] orderByComparing(List<Object> keys) {
    return IntStream.range(0, keys.size())
        .boxed()
        .sorted(Comparator.comparing(keys::get, admitsTwins ? EXACT : NATURAL))
        .mapToInt(i -> i)
        .toArray();
  }

  private Content read(Decoder in, JavaType item) {
    int start = in.position();
    int count = in.getCount();
    Content content =
        new Content(notesArrangement ? Arrangement.ofCount(in, start) : Arrangement.UNKNOWN, count);
    for (int i = 0; i < count; i++) {
      check.run();
      content.add(Objects.requireNonNull(key.reader().read(in)), item.reader().read(in));
    }
    return content;
  }

  /** What has been read of one set or map. A caller's keys may come in any order, and twice. */
  private final class Content {
    private final Arrangement arrangement;
    private final List<Map.Entry<Object, @Nullable Object>> entries;
    private boolean ascends = true;

    Content(Arrangement arrangement, int count) {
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
      if (arrangement == Arrangement.LINKED) {
        set =
            doubtsTwins && !holdsTwins()
                ? Collections.newSetFromMap(new LinkedDecimals<>())
                : new LinkedHashSet<>();
      } else if (ascends) {
        return new TreeSet<>(new TreeMap<>(new SortedRun(entries, treeOrder())).navigableKeySet());
      } else {
        set = new TreeSet<>(treeOrder());
      }
      entries.forEach(entry -> set.add(entry.getKey()));
      return set;
    }

    Map<Object, @Nullable Object> toMap() {
      Map<Object, @Nullable Object> map;
      if (arrangement == Arrangement.LINKED) {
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
      return doubtsTwins && arrangement != Arrangement.SORTED ? DROPPING_TWINS : null;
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
