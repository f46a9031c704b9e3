package dev.understudy.state.saved;

import dev.understudy.api.Codec;
import dev.understudy.api.Events;
import dev.understudy.api.Outbox;
import dev.understudy.api.Timers;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Clock;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and replaces what one object of a service holds: its fields, its items, or a map's keys and
 * values in turn.
 */
@SuppressWarnings({
  "ReferenceEquality", // A service's equals may be slow, or go round in a circle.
  "unchecked" // An object gets back only parts like its own.
})
final class Parts {
  /** What the framework gives to a constructor leads to the whole node. */
  private static final List<Class<?>> OFFERED =
      List.of(
          Codec.class,
          Timers.class,
          Outbox.class,
          Events.class,
          Clock.class,
          RandomGenerator.class);

  private static final List<Class<?>> CONTAINERS =
      List.of(Collection.class, Map.class, Map.Entry.class, Optional.class, AtomicReference.class);

  /** Those that are open, which the JDK's are not. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
              .filter(each -> each.getClassLoader() != null)
              .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
              .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
              .toList();
        }
      };

  private static final ClassValue<Boolean> HAS_ANY =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return OFFERED.stream().noneMatch(each -> each.isAssignableFrom(type))
                && ((type.isArray() && type != byte[].class && type != char[].class)
                    || CONTAINERS.stream().anyMatch(each -> each.isAssignableFrom(type))
                    || !FIELDS.get(type).isEmpty());
          } catch (NoClassDefFoundError ofAnOptionalLibrary) {
            return false;
          }
        }
      };

  private Parts() {}

  static boolean mayHaveAny(Object value) {
    return HAS_ANY.get(value.getClass());
  }

  /** An array of primitives shows none. */
  static @Nullable Object[] of(Object value) {
    if (value instanceof Object[] array) {
      return Arrays.copyOf(array, array.length, Object[].class);
    } else if (value instanceof Collection<?> items) {
      return items.toArray();
    }
    List<@Nullable Object> parts = new ArrayList<>();
    if (value instanceof Map<?, ?> map) {
      map.forEach((key, held) -> parts.addAll(Arrays.asList(key, held)));
    } else if (value instanceof Map.Entry<?, ?> entry) {
      parts.addAll(Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (value instanceof Optional<?> optional) {
      optional.ifPresent(parts::add);
    } else if (value instanceof AtomicReference<?> reference) {
      parts.add(reference.get());
    } else {
      for (Field field : FIELDS.get(value.getClass())) {
        try {
          parts.add(field.get(value));
        } catch (IllegalAccessException thoughOpen) {
          throw new IllegalStateException(thoughOpen);
        }
      }
    }
    return parts.toArray();
  }

  /**
   * Whether it keeps its items where they are put. An array with free slots may be a hash table
   * that was written by hand. A null or a repeated number may mark those, unless every slot is
   * saved.
   */
  static boolean isSequence(Object value, BitSet savedSizes) {
    if (value instanceof Object[] array) {
      return array.length > 1
          && (savedSizes.get(array.length) || Arrays.stream(array).allMatch(Objects::nonNull));
    } else if (value.getClass().isArray()) {
      int length = Array.getLength(value);
      int[] codes =
          IntStream.range(0, length).map(i -> Array.get(value, i).hashCode()).sorted().toArray();
      return length > 1
          && (savedSizes.get(length)
              || IntStream.range(1, length).allMatch(i -> codes[i] != codes[i - 1]));
    }
    Object items = value instanceof Map<?, ?> map ? map.keySet() : value;
    return items instanceof Collection<?> all
        && all.size() > 1
        && (all instanceof List<?>
            || ((all instanceof Queue<?>
                    || (all instanceof Set<?> && !(all instanceof SortedSet<?>)))
                && (all.spliterator().characteristics()
                        & (Spliterator.ORDERED | Spliterator.SORTED))
                    == Spliterator.ORDERED));
  }

  /** Like {@link #give}, with the items of a sequence from last to first. */
  static Object giveReversed(Object value, @Nullable Object[] parts) {
    if (value.getClass().isArray() && !(value instanceof Object[])) {
      int length = Array.getLength(value);
      Object copy = Array.newInstance(value.getClass().componentType(), length);
      for (int i = 0; i < length; i++) {
        Array.set(copy, i, Array.get(value, length - 1 - i));
      }
      return copy;
    }
    int withinEntry = value instanceof Map<?, ?> ? 1 : 0;
    @Nullable Object[] reversed = parts.clone();
    for (int i = 0; i < parts.length; i++) {
      reversed[i] = parts[(parts.length - 1 - i) ^ withinEntry];
    }
    return give(value, reversed);
  }

  /**
   * Returns the object, or one to take its place if it cannot be changed. A part that it refuses,
   * by its type or by a check of the service's, stays as it was.
   */
  static Object give(Object value, @Nullable Object[] parts) {
    try {
      if (value instanceof Object[] array) {
        System.arraycopy(parts, 0, array, 0, parts.length);
      } else if (value instanceof Collection<?>) {
        return giveItems((Collection<@Nullable Object>) value, Arrays.asList(parts));
      } else if (value instanceof Map<?, ?>) {
        return giveEntries((Map<@Nullable Object, @Nullable Object>) value, parts);
      } else if (value instanceof Map.Entry<?, ?>) {
        return new AbstractMap.SimpleEntry<>(parts[0], parts[1]);
      } else if (value instanceof Optional<?>) {
        return Optional.ofNullable(parts[0]);
      } else if (value instanceof AtomicReference<?>) {
        return new AtomicReference<>(parts[0]);
      } else {
        return giveFields(value, parts);
      }
      return value;
    } catch (ReflectiveOperationException | RuntimeException refused) {
      return value;
    }
  }

  /** A hash table would put other keys in other places, so a linked one stands in for it. */
  private static Object giveItems(Collection<@Nullable Object> old, List<@Nullable Object> items) {
    try {
      if (old instanceof List<@Nullable Object> list) {
        Iterator<@Nullable Object> next = items.iterator();
        list.replaceAll(each -> next.next());
        return old;
      } else if (old instanceof Queue<?>
          || (old instanceof Set<?> && old.getClass() != HashSet.class)) {
        if (old instanceof Set<?>) {
          // A view of a map's keys can be emptied, but not filled again.
          old.add(old.iterator().next());
        }
        old.clear();
        old.addAll(items);
        return old;
      }
      return standIn(old, items);
    } catch (UnsupportedOperationException unmodifiable) {
      return standIn(old, items);
    }
  }

  private static Object standIn(Object old, List<@Nullable Object> items) {
    return old instanceof Set<?> ? new LinkedHashSet<>(items) : new ArrayList<>(items);
  }

  private static Object giveEntries(
      Map<@Nullable Object, @Nullable Object> old, @Nullable Object[] parts) {
    Iterator<@Nullable Object> keys = old.keySet().iterator();
    try {
      if (IntStream.range(0, old.size()).allMatch(i -> keys.next() == parts[2 * i])) {
        var positions = IntStream.range(0, old.size()).iterator();
        old.replaceAll((key, held) -> parts[2 * positions.nextInt() + 1]);
        return old;
      }
      return fill(old.getClass() == HashMap.class ? new LinkedHashMap<>() : old, parts);
    } catch (UnsupportedOperationException unmodifiable) {
      return fill(new LinkedHashMap<>(), parts);
    }
  }

  private static Object fill(
      Map<@Nullable Object, @Nullable Object> map, @Nullable Object[] parts) {
    map.clear();
    for (int i = 0; i < parts.length; i += 2) {
      map.put(parts[i], parts[i + 1]);
    }
    return map;
  }

  private static Object giveFields(Object value, @Nullable Object[] parts)
      throws ReflectiveOperationException {
    List<Field> fields = FIELDS.get(value.getClass());
    @Nullable Object[] fitting = parts.clone();
    for (int i = 0; i < parts.length; i++) {
      Class<?> type = fields.get(i).getType();
      if (!type.isPrimitive() && !type.isInstance(parts[i])) {
        fitting[i] = fields.get(i).get(value);
      }
    }
    if (value instanceof Record) {
      Constructor<?> canonical =
          value
              .getClass()
              .getDeclaredConstructor(fields.stream().map(Field::getType).toArray(Class<?>[]::new));
      canonical.setAccessible(true);
      return canonical.newInstance(fitting);
    }
    for (int i = 0; i < parts.length; i++) {
      fields.get(i).set(value, fitting[i]);
    }
    return value;
  }
}
