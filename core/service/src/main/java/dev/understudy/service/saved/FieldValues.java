package dev.understudy.service.saved;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.encoding.Tuples;
import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Shape;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a saved state holds in one field, in however many items of collections that field stands:
 * the digests of its scalars, or of the items of its collections. An optional value is such an
 * item.
 */
final class FieldValues {
  private static final String SERIALIZED_START = "\254\355\0\5";

  /**
   * A map's threshold and buckets, a set's buckets, and the place of an object that came before.
   */
  private static final Pattern SERIALIZED_LAYOUT =
      Pattern.compile(
          "(?s)(?<=\\x3F.{3}).{4}\\x77\\x08.{4}|\\x77\\x0C.{4}(?=\\x3F)|\\x71\\x00\\x7E.{2}");

  private final String name;
  private final Shape shape;
  private final List<FieldValues> parts = new ArrayList<>();

  /** The nearest collection around it. */
  private final @Nullable FieldValues holder;

  /** Whether it adds nothing to the digest of the item that holds it. */
  private final boolean isLeftOut;

  private long[] digests = {};

  /** For each item, the position of the holder's item in which it stands. */
  private int[] places = {};

  private int count;
  private int zeros;
  private boolean holdsOnlyTimes = true;

  /** Sums up what the texts that hold a time say besides. */
  private long wordings;

  private FieldValues(
      String name,
      Shape shape,
      @Nullable FieldValues holder,
      BitSet leftOut,
      List<FieldValues> all) {
    this.name = name;
    this.shape = shape;
    this.holder = holder;
    isLeftOut = leftOut.get(all.size());
    all.add(this);
    if (shape.kind() != Shape.Kind.ENUM) {
      for (Field part : shape.parts()) {
        String inner = name + (name.isEmpty() || part.name().isEmpty() ? "" : ".") + part.name();
        parts.add(new FieldValues(inner, part.shape(), hasItems() ? this : holder, leftOut, all));
      }
    }
  }

  /**
   * All fields of a state, each before those within it.
   *
   * @param leftOut positions in that list
   */
  static List<FieldValues> of(Shape shape, byte[] state, BitSet leftOut) {
    List<FieldValues> all = new ArrayList<>();
    var unused = new FieldValues("", shape, null, leftOut, all).read(new Decoder(state));
    all.forEach(FieldValues::finish);
    return all;
  }

  /** Equal items differ from here on, unless they stand in equal items. */
  private void finish() {
    digests = Arrays.copyOf(digests, count);
    for (int i = 0; i < count && holder != null && hasItems(); i++) {
      digests[i] += mix(holder.digests[places[i]]);
    }
  }

  boolean hasItems() {
    return switch (shape.kind()) {
      case OPTIONAL, LIST, SET, MAP -> true;
      default -> false;
    };
  }

  /** Returns a digest of the value, which leaves out orders and absent fields. */
  private long read(Decoder in) {
    long digest =
        switch (shape.kind()) {
          case RECORD -> readRecord(in);
          case OPTIONAL -> readItems(in.getBoolean() ? 1 : 0, in);
          case LIST, SET, MAP -> readItems(in.getCount(), in);
          default -> readScalar(in);
        };
    return isLeftOut ? 0 : digest;
  }

  private long readRecord(Decoder in) {
    long digest = 0;
    int end = Tuples.readEnd(in);
    for (int i = 0; i < parts.size() && in.position() < end; i++) {
      digest += parts.get(i).read(in) * (mix(i) | 1);
    }
    Tuples.skipRest(in, end);
    return digest;
  }

  private long readItems(int items, Decoder in) {
    long content = 0;
    for (int i = 0; i < items; i++) {
      long item = 0;
      for (FieldValues part : parts) {
        item = mix(item + part.read(in));
      }
      content += item;
      add(item);
    }
    return content;
  }

  private long readScalar(Decoder in) {
    int start = in.position();
    Scalars.skip(shape.kind(), in);
    long digest = 0;
    boolean isZero = true;
    for (int at = start; at < in.position(); at++) {
      digest = mix(digest + in.array()[at]);
      isZero &= in.array()[at] == 0;
    }
    if (shape.kind() == Shape.Kind.BYTES) {
      digest = digestIfSerialized(in.array(), start, in.position()).orElse(digest);
    }
    add(digest);
    zeros += isZero ? 1 : 0;
    holdsOnlyTimes =
        holdsOnlyTimes
            && (isZero || readTime(new Decoder(in.array(), start, in.position() - start)));
    return digest;
  }

  /** Java's serialization writes a hash table in the order of its buckets, so no order counts. */
  private static OptionalLong digestIfSerialized(byte[] state, int start, int end) {
    byte[] bytes = new Decoder(state, start, end - start).getBytes();
    String stream = new String(bytes, StandardCharsets.ISO_8859_1);
    return stream.startsWith(SERIALIZED_START)
        ? OptionalLong.of(
            SERIALIZED_LAYOUT
                .matcher(stream)
                .replaceAll("")
                .chars()
                .mapToLong(FieldValues::mix)
                .sum())
        : OptionalLong.empty();
  }

  private void add(long digest) {
    if (count == digests.length) {
      digests = Arrays.copyOf(digests, 4 + count + count / 2);
      places = hasItems() ? Arrays.copyOf(places, digests.length) : places;
    }
    if (holder != null && hasItems()) {
      places[count] = holder.count;
    }
    digests[count++] = digest;
  }

  /** Returns whether the value holds a time. */
  private boolean readTime(Decoder in) {
    return switch (shape.kind()) {
      case INSTANT, STRING, INT, LONG, FLOAT, DOUBLE, DECIMAL -> {
        Object value = Scalars.read(shape.kind(), in);
        boolean holdsTime = Times.holdsTime(value);
        if (holdsTime && value instanceof String text) {
          wordings += mix(Times.withoutTimes(text).hashCode());
        }
        yield holdsTime;
      }
      default -> false;
    };
  }

  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }

  String name() {
    return name.isEmpty() ? "the state" : name;
  }

  int count() {
    return count;
  }

  /** Whether that item is the first of its collection. */
  boolean isFirst(int position) {
    return position == 0 || places[position] != places[position - 1];
  }

  /** The same scalars in any order, or as many items. */
  boolean isLike(FieldValues other) {
    return count == other.count && (hasItems() || isWithin(other));
  }

  /** New scalars belong to new items, but new items may have joined an old one. */
  boolean identifiesItemsIn(FieldValues other) {
    return hasItems() ? count == other.count : isWithin(other);
  }

  boolean isWithin(FieldValues other) {
    return IntStream.of(positionsIn(other)).allMatch(position -> position >= 0);
  }

  /** Whether the other has a time in the place of each value, which is one too. */
  boolean differsOnlyInTimes(FieldValues other) {
    return holdsOnlyTimes
        && other.holdsOnlyTimes
        && other.count - other.zeros >= count - zeros
        && (wordings == 0 || wordings == other.wordings);
  }

  /** Where the other has each value, or -1. Equal values are taken to keep their order. */
  int[] positionsIn(FieldValues other) {
    if (Arrays.equals(digests, other.digests)) {
      return IntStream.range(0, count).toArray();
    }
    long[] sorted = LongStream.of(other.digests).sorted().toArray();
    int[] positions = new int[sorted.length];
    int[] ranks = ranksIn(sorted, other.digests);
    for (int i = 0; i < ranks.length; i++) {
      positions[ranks[i]] = i;
    }
    return IntStream.of(ranksIn(sorted, digests))
        .map(rank -> rank < 0 ? -1 : positions[rank])
        .toArray();
  }

  private static int[] ranksIn(long[] sorted, long[] values) {
    int[] taken = new int[sorted.length + 1];
    int[] ranks = new int[values.length];
    for (int i = 0; i < values.length; i++) {
      int first = firstRank(sorted, values[i]);
      int rank = first + taken[first];
      boolean isFound = rank < sorted.length && sorted[rank] == values[i];
      ranks[i] = isFound ? rank : -1;
      taken[first] += isFound ? 1 : 0;
    }
    return ranks;
  }

  /** The JDK's search finds any of several equal values. */
  private static int firstRank(long[] sorted, long value) {
    int found = sorted.length;
    while (found >= 0) {
      found = Arrays.binarySearch(sorted, 0, found, value);
    }
    return -found - 1;
  }

  /** Whether its collections have their orders in the other, which may have more items. */
  boolean keepsOrderIn(FieldValues other) {
    if (!hasItems() || Arrays.equals(digests, other.digests)) {
      return true;
    }
    BitSet all = new BitSet();
    all.set(0, count);
    BitSet shared = new BitSet();
    IntStream.of(positionsIn(other)).filter(position -> position >= 0).forEach(shared::set);
    return orders(all) == other.orders(shared);
  }

  /** The same for all collections within its items. */
  boolean keepsInnerOrdersIn(FieldValues other) {
    return IntStream.range(0, parts.size())
        .allMatch(
            i ->
                parts.get(i).keepsOrderIn(other.parts.get(i))
                    && parts.get(i).keepsInnerOrdersIn(other.parts.get(i)));
  }

  private long orders(BitSet positions) {
    long sum = 0;
    long order = 0;
    for (int i = 0; i < count; i++) {
      if (isFirst(i)) {
        sum += order;
        order = 0;
      }
      order = positions.get(i) ? mix(order + digests[i]) : order;
    }
    return sum + order;
  }
}
