package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

  /** A run of what the usual formats put around a date or a time of day. */
  private static final Pattern TIME_WORDS =
      Pattern.compile(
          "(?:[-+:.,/\\h\\d]|(?<=\\d)[TZ]|\\b(?:at|[AP]M|[ap]m|UTC|[A-Z]{2,3}T"
              + "|(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun)(?:[a-z]*day)?"
              + "|Jan(?:uary)?|Feb(?:ruary)?|Mar(?:ch)?|Apr(?:il)?|May|June?|July?|Aug(?:ust)?"
              + "|(?:Sept?|Oct|Nov|Dec)(?:[a-z]*ber)?)\\b)++");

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

  /** What the texts that hold a time say besides. */
  private final LongStream.Builder wordings = LongStream.builder();

  private long[] sortedWordings = {};

  /** Whether it adds nothing to the digest of what holds it. */
  private boolean isLeftOut;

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
    return new FieldValues("", shape).fill(state);
  }

  private FieldValues fill(byte[] state) {
    var unused = read(new Decoder(state));
    sort();
    return this;
  }

  private void sort() {
    sortedScalars = scalars.build().sorted().toArray();
    sortedWordings = wordings.build().sorted().toArray();
    parts.forEach(FieldValues::sort);
  }

  /** Returns a digest of the value, which leaves out orders and absent fields. */
  private long read(Decoder in) {
    long digest = readValue(in);
    return isLeftOut ? 0 : digest;
  }

  private long readValue(Decoder in) {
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
        holdsOnlyTimes
            && (isZero || readTime(new Decoder(in.array(), start, in.position() - start)));
    return digest;
  }

  /** Returns whether the value holds a time. */
  private boolean readTime(Decoder value) {
    return switch (shape.kind()) {
      case INSTANT -> isSecond(((Instant) Scalars.read(shape.kind(), value)).getEpochSecond());
      case STRING -> {
        String text = (String) Scalars.read(shape.kind(), value);
        boolean holdsTime = DATE_OR_TIME.matcher(text).find();
        if (holdsTime) {
          wordings.add(withoutTimes(text).hashCode());
        }
        yield holdsTime;
      }
      case INT, LONG, FLOAT, DOUBLE, DECIMAL ->
          LongStream.iterate(
                  (long) ((Number) Scalars.read(shape.kind(), value)).doubleValue(),
                  units -> units / 1000)
              .limit(4)
              .anyMatch(FieldValues::isSecond);
      default -> false;
    };
  }

  private static String withoutTimes(String text) {
    return TIME_WORDS
        .matcher(text)
        .replaceAll(run -> DATE_OR_TIME.matcher(run.group()).find() ? "" : "$0");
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
        (holdsOnlyTimes && after.holdsOnlyTimes && holdsAll(after.sortedWordings, sortedWordings))
            || !Arrays.equals(oneSave.sortedScalars, nextSave.sortedScalars);
    if ((after.count < count && oneSave.count == nextSave.count)
        || !(movesByItself || holdsAll(after.sortedScalars, sortedScalars))) {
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

  private static boolean holdsAll(long[] held, long[] sorted) {
    int found = 0;
    for (long each : held) {
      found += found < sorted.length && sorted[found] == each ? 1 : 0;
    }
    return found == sorted.length;
  }

  /** Items are compared whole, and then by those of their fields that have kept their values. */
  static List<StateCheck.Reordered> reordered(Shape shape, byte[] before, byte[] after) {
    Set<StateCheck.Reordered> found = new LinkedHashSet<>();
    FieldValues one = of(shape, before);
    FieldValues other = of(shape, after);
    one.listReorderedIn(other, found);
    FieldValues keptBefore = new FieldValues("", shape);
    FieldValues keptAfter = new FieldValues("", shape);
    if (keptBefore.leaveOutChanges(one, other) && keptAfter.leaveOutChanges(one, other)) {
      keptBefore.fill(before).listReorderedIn(keptAfter.fill(after), found);
    }
    return List.copyOf(found);
  }

  /** Returns whether there are any. */
  private boolean leaveOutChanges(FieldValues one, FieldValues other) {
    isLeftOut = one.count != other.count || !Arrays.equals(one.sortedScalars, other.sortedScalars);
    boolean hasChanges = isLeftOut;
    for (int i = 0; i < parts.size(); i++) {
      hasChanges |= parts.get(i).leaveOutChanges(one.parts.get(i), other.parts.get(i));
    }
    return hasChanges;
  }

  private void listReorderedIn(FieldValues after, Set<StateCheck.Reordered> found) {
    if (contentDigest == after.contentDigest && orderDigest != after.orderDigest) {
      found.add(new StateCheck.Reordered(shownName(), sizes));
    }
    for (int i = 0; i < parts.size(); i++) {
      parts.get(i).listReorderedIn(after.parts.get(i), found);
    }
  }
}
