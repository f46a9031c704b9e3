package dev.understudy.service;

import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import org.jspecify.annotations.Nullable;

/** Sums up all that an object's fields lead to, but for the order within hash tables. */
final class Fields {
  private static final int MOST_DEPTH = 100;

  /** An object that many others refer to is summed up for each of them. */
  private static final int STEPS_PER_SAVED_BYTE = 64;

  private static final int LEAST_STEPS = 10_000;

  /** The objects that lead to the present one, which may refer back to them. */
  private final List<Object> path = new ArrayList<>();

  private long stepsLeft;

  private Fields(int savedBytes) {
    stepsLeft = LEAST_STEPS + (long) STEPS_PER_SAVED_BYTE * savedBytes;
  }

  /** It is false also if they lead too far for a state that takes so many bytes to save. */
  static boolean areAlike(Object one, Object other, int savedBytes) {
    Fields ofOne = new Fields(savedBytes);
    Fields ofOther = new Fields(savedBytes);
    return ofOne.digest(one) == ofOther.digest(other)
        && ofOne.stepsLeft > 0
        && ofOther.stepsLeft > 0;
  }

  @SuppressWarnings("ReferenceEquality") // A service's equals may itself go round in a circle.
  private long digest(@Nullable Object value) {
    stepsLeft = path.size() < MOST_DEPTH ? stepsLeft - 1 : 0;
    if (value == null || stepsLeft <= 0 || path.stream().anyMatch(each -> each == value)) {
      return 0;
    } else if (value instanceof CharSequence) {
      return value.toString().hashCode();
    } else if (value instanceof Comparable<?> && value.getClass().getModule().isNamed()) {
      return value.hashCode();
    } else if (value instanceof Enum<?> constant) {
      return constant.ordinal();
    }
    path.add(value);
    Collection<?> parts = partsOf(value);
    boolean isTable =
        parts instanceof Set<?> && !parts.spliterator().hasCharacteristics(Spliterator.ORDERED);
    long digest = 0;
    for (Object part : parts) {
      digest = (isTable ? digest : Fingerprint.mix(digest)) + Fingerprint.mix(digest(part));
    }
    path.remove(path.size() - 1);
    return digest;
  }

  private Collection<?> partsOf(Object value) {
    if (value instanceof Collection<?> items) {
      return items;
    } else if (value instanceof Map<?, ?> map) {
      return map.entrySet();
    } else if (value instanceof Optional<?> optional) {
      return optional.stream().toList();
    } else if (value instanceof Object[] array) {
      return Arrays.asList(array);
    } else if (value.getClass().isArray()) {
      stepsLeft -= Array.getLength(value) / Long.BYTES;
      return List.of(Arrays.deepHashCode(new Object[] {value}));
    }
    List<@Nullable Object> parts = new ArrayList<>();
    if (value instanceof Map.Entry<?, ?> entry) {
      parts.add(entry.getKey());
      parts.add(entry.getValue());
      return parts;
    }
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      for (var field : type.getDeclaredFields()) {
        // The JDK's own fields are closed.
        if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
          try {
            parts.add(field.get(value));
          } catch (IllegalAccessException impossible) {
            throw new LinkageError("cannot read " + field, impossible);
          }
        }
      }
    }
    return parts;
  }
}
