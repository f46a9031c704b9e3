package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a saved state holds in one field, in however many items of collections that field stands,
 * and the same for the fields within it.
 */
final class FieldValues {
  private static final Pattern DATE_OR_TIME =
      Pattern.compile("20\\d\\d-\\d\\d-\\d\\d|\\d:\\d\\d:\\d\\d");
  private static final long FIRST_SECOND = Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();
  private static final long LAST_SECOND = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

  private final String name;
  private final Shape shape;
  private final List<FieldValues> parts;

  /** The items of a collection, or the scalars that are not zero, false or empty. */
  private long count;

  private final LongStream.Builder scalars = LongStream.builder();
  private long[] sortedScalars = {};
  private boolean holdsOnlyTimes = true;

  /** Of the collections that can have more than one order. */
  private final List<Integer> sizes = new ArrayList<>();

  private long contentDigest;
  private long orderDigest;

  private FieldValues(String name, Shape shape) {
    this.name = name;
    this.shape = shape;
    parts =
        shape.kind() == Shape.Kind.ENUM
            ? List.of()
            : shape.parts().stream()
                .map(part -> new FieldValues(nameOf(name, part), part.shape()))
                .toList();
  }

  private static String nameOf(String outer, Field part) {
    return outer + (outer.isEmpty() || part.name().isEmpty() ? "" : ".") + part.name();
  }

  static FieldValues of(Shape shape, byte[] state) {
    FieldValues all = new FieldValues("", shape);
    var unused = all.read(new Decoder(state));
    all.sort();
    return all;
  }

  private void sort() {
    sortedScalars = scalars.build().sorted().toArray();
    parts.forEach(FieldValues::sort);
  }

  /** Returns a digest of the value, which leaves out orders and absent fields. */
  private long read(Decoder in) {
    return switch (shape.kind()) {
      case RECORD -> {
        long digest = 0;
        int end = Tuples.readEnd(in);
        for (int i = 0; i < parts.size() && in.position() < end; i++) {
          digest += parts.get(i).read(in) * (mix(i) | 1);
        }
        Tuples.skipRest(in, end);
        yield digest;
      }
      case OPTIONAL -> readItems(in.getBoolean() ? 1 : 0, in);
      case LIST, SET, MAP -> readItems(in.getCount(), in);
      default -> readScalar(in);
    };
  }

  private long readItems(int items, Decoder in) {
    count += items;
    long content = 0;
    long order = 0;
    for (int i = 0; i < items; i++) {
      long item = 0;
      for (FieldValues part : parts) {
        item = mix(item + part.read(in));
      }
      content += item;
      order = mix(order + item);
    }
    if (items > 1) {
      sizes.add(items);
      contentDigest += mix(content);
      orderDigest += order;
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
    scalars.add(digest);
    count += isZero ? 0 : 1;
    holdsOnlyTimes =
        holdsOnlyTimes && (isZero || isTime(new Decoder(in.array(), start, in.position() - start)));
    return digest;
  }

  private boolean isTime(Decoder value) {
    return switch (shape.kind()) {
      case INSTANT -> isSecond(((Instant) Scalars.read(shape.kind(), value)).getEpochSecond());
      case STRING -> DATE_OR_TIME.matcher((String) Scalars.read(shape.kind(), value)).find();
      case LONG ->
          LongStream.iterate((Long) Scalars.read(shape.kind(), value), units -> units / 1000)
              .limit(4)
              .anyMatch(FieldValues::isSecond);
      default -> false;
    };
  }

  private static boolean isSecond(long number) {
    return number >= FIRST_SECOND && number < LAST_SECOND;
  }

  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }

  private String shownName() {
    return name.isEmpty() ? "the state" : name;
  }

  /** See {@link StateCheck#lostField}. */
  @Nullable String lostIn(FieldValues after, FieldValues oneSave, FieldValues nextSave) {
    boolean movesByItself =
        (holdsOnlyTimes && after.holdsOnlyTimes)
            || !Arrays.equals(oneSave.sortedScalars, nextSave.sortedScalars);
    if ((after.count < count && oneSave.count == nextSave.count)
        || !(movesByItself || after.holdsAll(sortedScalars))) {
      return shownName();
    }
    for (int i = 0; i < parts.size(); i++) {
      String lost =
          parts.get(i).lostIn(after.parts.get(i), oneSave.parts.get(i), nextSave.parts.get(i));
      if (lost != null) {
        return lost;
      }
    }
    return null;
  }

  private boolean holdsAll(long[] sorted) {
    int found = 0;
    for (long each : sortedScalars) {
      found += found < sorted.length && sorted[found] == each ? 1 : 0;
    }
    return found == sorted.length;
  }

  void listReorderedIn(FieldValues after, List<StateCheck.Reordered> found) {
    if (contentDigest == after.contentDigest && orderDigest != after.orderDigest) {
      found.add(new StateCheck.Reordered(shownName(), sizes));
    }
    for (int i = 0; i < parts.size(); i++) {
      parts.get(i).listReorderedIn(after.parts.get(i), found);
    }
  }
}
