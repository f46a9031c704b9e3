package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a saved state holds in one field, in however many items of collections that field
 * stands, and the same for the fields within it. Zero, false and empty values hold nothing.
 */
final class FieldValues {
  private final String name;
  private final Shape shape;
  private final List<FieldValues> parts;
  private long count;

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
    return all;
  }

  private void read(Decoder in) {
    switch (shape.kind()) {
      case RECORD -> {
        int end = Tuples.readEnd(in);
        for (int i = 0; i < parts.size() && in.position() < end; i++) {
          parts.get(i).read(in);
        }
        Tuples.skipRest(in, end);
      }
      case OPTIONAL -> readItems(in.getBoolean() ? 1 : 0, in);
      case LIST, SET, MAP -> readItems(in.getCount(), in);
      default -> {
        int start = in.position();
        Scalars.skip(shape.kind(), in);
        count += IntStream.range(start, in.position()).anyMatch(at -> in.array()[at] != 0) ? 1 : 0;
      }
    }
  }

  private void readItems(int items, Decoder in) {
    count += items;
    for (int i = 0; i < items; i++) {
      parts.forEach(part -> part.read(in));
    }
  }

  /** See {@link StateCheck#lostField}. */
  @Nullable String lostIn(FieldValues after, FieldValues oneSave, FieldValues nextSave) {
    if (after.count < count && oneSave.count == nextSave.count) {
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
}
