package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The values that a saved state has in one field, in however many items of collections that field
 * stands, and the same for the fields within it. Their order does not count.
 */
final class FieldValues {
  /** The seconds since 1970 passed this in 2001. */
  private static final long EARLIEST_TIME = 1_000_000_000L;

  private final String name;
  private final Shape shape;
  private final List<FieldValues> parts;
  private long[] digests = {};
  private int count;
  private long latestTime;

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
    all.read(new Decoder(state));
    all.sort();
    return all;
  }

  private void read(Decoder in) {
    switch (shape.kind()) {
      case RECORD -> {
        add(0);
        int end = Tuples.readEnd(in);
        for (int i = 0; i < parts.size() && in.position() < end; i++) {
          parts.get(i).read(in);
        }
        Tuples.skipRest(in, end);
      }
      case OPTIONAL -> {
        if (in.getBoolean()) {
          parts.get(0).read(in);
        }
      }
      case LIST, SET, MAP -> {
        for (int left = in.getCount(); left > 0; left--) {
          parts.forEach(part -> part.read(in));
        }
      }
      default -> readScalar(in);
    }
  }

  private void readScalar(Decoder in) {
    int start = in.position();
    switch (shape.kind()) {
      case LONG -> latestTime = Math.max(latestTime, (Long) Scalars.read(shape.kind(), in));
      case INSTANT ->
          latestTime = Math.max(latestTime, microsOf((Instant) Scalars.read(shape.kind(), in)));
      default -> Scalars.skip(shape.kind(), in);
    }
    int length = in.position() - start;
    CRC32C sum = new CRC32C();
    sum.update(in.array(), start, length);
    add((long) length << Integer.SIZE | sum.getValue());
  }

  private static long microsOf(Instant time) {
    return TimeUnit.MICROSECONDS.convert(Duration.ofSeconds(time.getEpochSecond(), time.getNano()));
  }

  private void add(long digest) {
    if (count == digests.length) {
      digests = Arrays.copyOf(digests, 2 * count + 1);
    }
    digests[count++] = digest;
  }

  private void sort() {
    Arrays.sort(digests, 0, count);
    parts.forEach(FieldValues::sort);
  }

  /** See {@link StateCheck#lostField}. */
  @Nullable String lostIn(FieldValues after, FieldValues oneSave, FieldValues nextSave) {
    boolean notesTheTime = latestTime > EARLIEST_TIME && after.latestTime > latestTime;
    boolean isSteady = !notesTheTime && oneSave.areAllIn(nextSave);
    if (oneSave.count == nextSave.count && (isSteady ? !areAllIn(after) : after.count < count)) {
      return name.isEmpty() ? "the state" : name;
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

  private boolean areAllIn(FieldValues other) {
    int found = 0;
    for (int at = 0; at < other.count && found < count; at++) {
      found += other.digests[at] == digests[found] ? 1 : 0;
    }
    return found == count;
  }
}
