package dev.understudy.service.saved;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.service.encoding.KeyArrangement;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.encoding.Tuples;
import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Shape;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares a saved state with what became of it. Everything must be the same, but for the order in
 * a set or map that had none: one that was not {@link KeyArrangement#LINKED}.
 */
final class StateDifference {
  /** The path to a value that is itself the one that differs. */
  static final String HERE = "";

  private StateDifference() {}

  /** The first field that differs, such as {@code notes.stars}, or null. */
  static @Nullable String fieldOf(Shape shape, byte[] given, byte[] result) {
    if (Arrays.equals(given, result)) {
      return null;
    }
    return nameOf(pathIn(shape, new Decoder(given), new Decoder(result)));
  }

  static @Nullable String nameOf(@Nullable String path) {
    return HERE.equals(path) ? "the state" : path;
  }

  /** Passes over a value on both sides, unless it finds a difference. */
  private static @Nullable String pathIn(Shape shape, Decoder given, Decoder result) {
    return switch (shape.kind()) {
      case RECORD -> inRecord(shape, given, result);
      case OPTIONAL -> inItems(shape, given.getByte(), result.getByte(), given, result);
      case LIST -> inItems(shape, given.getCount(), result.getCount(), given, result);
      case SET, MAP -> inKeyed(shape, given, result);
      default -> scalar(shape, given).equals(scalar(shape, result)) ? null : HERE;
    };
  }

  private static @Nullable String inRecord(Shape shape, Decoder given, Decoder result) {
    int givenEnd = Tuples.readEnd(given);
    int resultEnd = Tuples.readEnd(result);
    for (Field field : shape.parts()) {
      String path = pathIn(field.shape(), fieldIn(given, givenEnd), fieldIn(result, resultEnd));
      if (path != null) {
        return path.equals(HERE) ? field.name() : field.name() + "." + path;
      }
    }
    return given.position() == givenEnd && result.position() == resultEnd ? null : HERE;
  }

  /** A record leaves out the absent fields at its end. */
  private static Decoder fieldIn(Decoder record, int end) {
    return record.position() < end ? record : new Decoder(StateCheck.ABSENT);
  }

  private static @Nullable String inItems(
      Shape shape, int givenCount, int resultCount, Decoder given, Decoder result) {
    String path = givenCount == resultCount ? null : HERE;
    for (int i = 0; path == null && i < givenCount * shape.parts().size(); i++) {
      path = pathIn(shape.part(i % shape.parts().size()), given, result);
    }
    return path;
  }

  private static @Nullable String inKeyed(Shape shape, Decoder given, Decoder result) {
    int start = given.position();
    int count = given.getCount();
    int resultCount = result.getCount();
    if (count != resultCount || KeyArrangement.ofCount(given, start) == KeyArrangement.LINKED) {
      return inItems(shape, count, resultCount, given, result);
    }
    Shape item = shape.kind() == Shape.Kind.MAP ? shape.part(1) : Shape.VOID;
    Map<ByteBuffer, Decoder> itemsByKey = new HashMap<>();
    for (int i = 0; i < count; i++) {
      ByteBuffer key = scalar(shape.part(0), result);
      itemsByKey.put(key, new Decoder(result.array(), result.position(), result.remaining()));
      item.walkKnownFields(result);
    }
    String path = null;
    for (int i = 0; path == null && i < count; i++) {
      Decoder found = itemsByKey.get(scalar(shape.part(0), given));
      path = found == null ? HERE : pathIn(item, given, found);
    }
    return path;
  }

  private static ByteBuffer scalar(Shape shape, Decoder in) {
    int start = in.position();
    Scalars.skip(shape.kind(), in);
    return ByteBuffer.wrap(in.array(), start, in.position() - start);
  }
}
