package dev.understudy.service.saved;

import static dev.understudy.service.saved.StateDifference.HERE;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.service.encoding.Tuples;
import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Shape;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks for each value of a saved state in what became of it. That may have more values, and
 * another order.
 *
 * @param waived the paths of the fields that are not looked for, such as {@code notes.stars}
 */
record StateLoss(Set<String> waived) {
  private static final ByteBuffer ABSENT = ByteBuffer.wrap(StateCheck.ABSENT);

  /** The path of the first field that has lost a value, or null. */
  @Nullable String pathIn(Shape shape, byte[] given, byte[] result) {
    return pathIn(shape, HERE, ByteBuffer.wrap(given), ByteBuffer.wrap(result));
  }

  private @Nullable String pathIn(Shape shape, String path, ByteBuffer given, ByteBuffer result) {
    if (given.equals(result) || waived.contains(path)) {
      return null;
    }
    return switch (shape.kind()) {
      case RECORD -> inRecord(shape, path, given, result);
      case OPTIONAL, LIST ->
          inItems(shape.part(0), path, parts(shape, given), parts(shape, result));
      case SET -> Set.copyOf(parts(shape, result)).containsAll(parts(shape, given)) ? null : path;
      case MAP -> inMap(shape.part(1), path, parts(shape, given), parts(shape, result));
      default -> path;
    };
  }

  private @Nullable String inRecord(Shape shape, String path, ByteBuffer given, ByteBuffer result) {
    List<ByteBuffer> before = parts(shape, given);
    List<ByteBuffer> after = parts(shape, result);
    for (int at = 0; at < shape.parts().size(); at++) {
      String lost = pathIn(shape.part(at), join(path, shape, at), before.get(at), after.get(at));
      if (lost != null) {
        return lost;
      }
    }
    // What follows is a later version's.
    return before.get(before.size() - 1).hasRemaining() ? path : null;
  }

  private @Nullable String inMap(
      Shape value, String path, List<ByteBuffer> given, List<ByteBuffer> result) {
    Map<ByteBuffer, ByteBuffer> values = new HashMap<>();
    for (int at = 0; at < result.size(); at += 2) {
      values.put(result.get(at), result.get(at + 1));
    }
    String lost = null;
    for (int at = 0; lost == null && at < given.size(); at += 2) {
      ByteBuffer found = values.get(given.get(at));
      lost = found == null ? path : pathIn(value, path, given.get(at + 1), found);
    }
    return lost;
  }

  /**
   * Each given item needs one of its own: its equal if there is one, or else the first that fits.
   */
  private @Nullable String inItems(
      Shape item, String path, List<ByteBuffer> given, List<ByteBuffer> result) {
    Map<ByteBuffer, Integer> unclaimed = new HashMap<>();
    result.forEach(each -> unclaimed.merge(each, 1, Integer::sum));
    List<ByteBuffer> changed = new ArrayList<>();
    given.stream().filter(each -> !tryTake(unclaimed, each)).forEach(changed::add);
    List<ByteBuffer> left = result.stream().filter(each -> tryTake(unclaimed, each)).toList();
    Map<Integer, ArrayDeque<ByteBuffer>> alike = new HashMap<>();
    for (ByteBuffer each : left) {
      alike.computeIfAbsent(hashOfFixed(item, path, each), none -> new ArrayDeque<>(1)).add(each);
    }
    for (int at = 0; at < changed.size(); at++) {
      ByteBuffer sought = changed.get(at);
      ArrayDeque<ByteBuffer> candidates = alike.get(hashOfFixed(item, path, sought));
      if (candidates == null || !tryTakeFitting(item, path, sought, candidates.iterator())) {
        // If none is missing, the one in its place says which field to name.
        String field =
            left.size() == changed.size() ? pathIn(item, path, sought, left.get(at)) : null;
        return field == null ? path : field;
      }
    }
    return null;
  }

  private static boolean tryTake(Map<ByteBuffer, Integer> counts, ByteBuffer item) {
    Integer left = counts.computeIfPresent(item, (same, count) -> count - 1);
    return left != null && left >= 0;
  }

  private boolean tryTakeFitting(
      Shape item, String path, ByteBuffer sought, Iterator<ByteBuffer> candidates) {
    while (candidates.hasNext()) {
      if (pathIn(item, path, sought, candidates.next()) == null) {
        candidates.remove();
        return true;
      }
    }
    return false;
  }

  /**
   * Of the values that must stay as they are, so that a long list is not searched for each item.
   */
  private int hashOfFixed(Shape shape, String path, ByteBuffer value) {
    if (waived.contains(path)) {
      return 0;
    } else if (shape.kind() != Shape.Kind.RECORD) {
      return shape.parts().isEmpty() || shape.kind() == Shape.Kind.ENUM ? value.hashCode() : 0;
    }
    List<ByteBuffer> fields = parts(shape, value);
    int hash = 0;
    for (int at = 0; at < shape.parts().size(); at++) {
      hash = 31 * hash + hashOfFixed(shape.part(at), join(path, shape, at), fields.get(at));
    }
    return hash;
  }

  /** The encodings of its items, keys and values, or of all its fields and of what follows them. */
  private static List<ByteBuffer> parts(Shape shape, ByteBuffer value) {
    Decoder in =
        new Decoder(value.array(), value.arrayOffset() + value.position(), value.remaining());
    List<ByteBuffer> parts = new ArrayList<>();
    if (shape.kind() == Shape.Kind.RECORD) {
      int end = Tuples.readEnd(in);
      for (Field field : shape.parts()) {
        parts.add(in.position() < end ? next(field.shape(), in) : ABSENT);
      }
      parts.add(ByteBuffer.wrap(in.array(), in.position(), end - in.position()));
    } else {
      for (int left = shape.isOptional() ? in.getByte() : in.getCount(); left > 0; left--) {
        shape.parts().forEach(part -> parts.add(next(part.shape(), in)));
      }
    }
    return parts;
  }

  private static ByteBuffer next(Shape shape, Decoder in) {
    int start = in.position();
    shape.walkKnownFields(in);
    return ByteBuffer.wrap(in.array(), start, in.position() - start);
  }

  private static String join(String path, Shape record, int field) {
    String name = record.parts().get(field).name();
    return path.equals(HERE) ? name : path + "." + name;
  }

  /** Whether a state of that shape has a field with that path. */
  static boolean hasField(Shape shape, String path) {
    return hasField(shape, Arrays.asList(path.split("\\.", -1)));
  }

  private static boolean hasField(Shape shape, List<String> names) {
    if (names.isEmpty()) {
      return true;
    }
    boolean isRecord = shape.kind() == Shape.Kind.RECORD;
    return shape.kind() != Shape.Kind.ENUM
        && shape.parts().stream()
            .filter(part -> !isRecord || part.name().equals(names.get(0)))
            .anyMatch(
                part -> hasField(part.shape(), names.subList(isRecord ? 1 : 0, names.size())));
  }
}
