package dev.understudy.process.code;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Estimates what the static fields of a service's classes hold. It only reads, and from samples,
 * since other calls go on using them.
 */
final class StaticFields {
  private static final int SAMPLE_ITEMS = 32;
  private static final int MOST_OBJECTS = 100_000;
  private static final int OBJECT_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;

  private final LeashedLoader loader;
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Queue<Sample> waiting = new ArrayDeque<>();

  /** The static field that has led to the present object. */
  private String root = "";

  /** An object that stands for so many. */
  private record Sample(Object value, double count, String root) {}

  private StaticFields(LeashedLoader loader) {
    this.loader = loader;
  }

  /** By the name of the field. */
  static Map<String, Long> bytesIn(LeashedLoader loader) {
    StaticFields walk = new StaticFields(loader);
    loader.withChangeableFields().forEach(type -> walk.addFields(type, null, 1));
    Map<String, Long> bytes = new HashMap<>();
    for (Sample next = walk.waiting.poll(); next != null; next = walk.waiting.poll()) {
      walk.root = next.root;
      bytes.merge(
          next.root,
          (long) (next.count * (OBJECT_BYTES + walk.open(next.value, next.count))),
          Long::sum);
    }
    return bytes;
  }

  private void add(@Nullable Object value, double count) {
    if (value != null && seen.size() < MOST_OBJECTS && seen.add(value)) {
      waiting.add(new Sample(value, count, root));
    }
  }

  /** Adds what an object leads to, and returns its own bytes. */
  private long open(Object value, double count) {
    long bytes = 0;
    Class<?> type = value.getClass();
    for (; type.getClassLoader() == loader; type = type.getSuperclass()) {
      bytes += addFields(type, value, count);
    }
    if (value instanceof Object[] array) {
      return addItems(Arrays.asList(array), count);
    } else if (type.isArray()) {
      return (long) Array.getLength(value) * bytesOf(type.componentType());
    } else if (Modifier.isAbstract(type.getModifiers()) || type == Object.class) {
      return bytes;
    } else if (value instanceof CharSequence text) {
      bytes += text.length();
    } else if (value instanceof Buffer buffer) {
      bytes += buffer.capacity();
    } else if (value instanceof Collection<?> items) {
      bytes += addItems(items, count);
    } else if (value instanceof Map<?, ?> map && !(map instanceof WeakHashMap<?, ?>)) {
      // Even a look changes a weak map, which frees itself anyway.
      bytes += addItems(map.keySet(), count) + addItems(map.values(), count);
      bytes += 2L * OBJECT_BYTES * map.size();
    } else if (value instanceof AtomicReference<?> reference) {
      add(reference.get(), count);
    } else if (value instanceof Optional<?> optional) {
      add(optional.orElse(null), count);
    }
    return bytes;
  }

  private static int bytesOf(Class<?> type) {
    return switch (type.descriptorString()) {
      case "Z", "B" -> Byte.BYTES;
      case "C", "S" -> Short.BYTES;
      case "J", "D" -> Long.BYTES;
      default -> REFERENCE_BYTES;
    };
  }

  /** The static ones, if there is no owner. */
  private long addFields(Class<?> type, @Nullable Object owner, double count) {
    long bytes = 0;
    try {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers()) == (owner == null)) {
          bytes += bytesOf(field.getType());
          if (!field.getType().isPrimitive() && field.trySetAccessible()) {
            root = owner == null ? field.toString() : root;
            add(field.get(owner), count);
          }
        }
      }
      return bytes;
    } catch (IllegalAccessException | LinkageError ofAnOptionalLibrary) {
      return bytes;
    }
  }

  private long addItems(Collection<?> items, double count) {
    int size = items.size();
    int taken = Math.min(size, SAMPLE_ITEMS);
    try {
      Iterator<?> each = items.iterator();
      for (int i = 0; i < taken; i++) {
        add(each.next(), count * size / taken);
      }
    } catch (RuntimeException changedMeanwhile) {
      // The estimate is too low this once.
    }
    return (long) REFERENCE_BYTES * size;
  }
}
