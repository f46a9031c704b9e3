package dev.understudy.service;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Proves that no call can change an instance of a service. What it cannot see into may change. */
final class FixedFields {
  /** It also ends the walk through objects that refer to each other. */
  private static final int DEEPEST = 6;

  /** A class's fields that hold references, unless some field is not final or is out of reach. */
  private static final ClassValue<Optional<List<Field>>> REFERENCES =
      new ClassValue<>() {
        @Override
        protected Optional<List<Field>> computeValue(Class<?> type) {
          try {
            return referencesIn(type);
          } catch (NoClassDefFoundError ofAFieldThatIsNeverUsed) {
            return Optional.empty();
          }
        }
      };

  private FixedFields() {}

  /**
   * Whether all that it reaches is final.
   *
   * @param offered the framework's objects, which keep whatever they are given in the store
   */
  static boolean areAllOf(Object instance, List<Object> offered) {
    return isFixed(instance, offered, DEEPEST);
  }

  @SuppressWarnings("ReferenceEquality") // A service's own object may say that it equals any.
  private static boolean isFixed(@Nullable Object value, List<Object> offered, int depthLeft) {
    if (value == null || value instanceof String || offered.stream().anyMatch(it -> it == value)) {
      return true;
    }
    Optional<List<Field>> fields = REFERENCES.get(value.getClass());
    return depthLeft > 0
        && fields.isPresent()
        && fields.get().stream()
            .allMatch(field -> isFixed(read(field, value), offered, depthLeft - 1));
  }

  private static Optional<List<Field>> referencesIn(Class<?> type) {
    List<Field> references = new ArrayList<>();
    for (Class<?> at = type; at != Object.class && at != Record.class; at = at.getSuperclass()) {
      // The JDK's objects may keep their contents elsewhere, as a thread's locals do.
      if (at.isArray() || at.getModule().isNamed()) {
        return Optional.empty();
      }
      for (Field field : at.getDeclaredFields()) {
        boolean isOwn = !Modifier.isStatic(field.getModifiers());
        if (isOwn && !Modifier.isFinal(field.getModifiers())) {
          return Optional.empty();
        } else if (isOwn && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          references.add(field);
        }
      }
    }
    return Optional.of(references);
  }

  private static @Nullable Object read(Field field, Object holder) {
    try {
      return field.get(holder);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
