package dev.understudy.conversion;

import dev.understudy.service.ReleasedEncodings;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sums up all that an instance's fields lead to, and shows each collection to a visitor. It throws
 * at an object that it cannot see into, and after a number of steps that is linear in the size of
 * the saved state. So equal sums mean equal instances.
 */
@SuppressWarnings({
  "ReferenceEquality", // A service's equals may be slow, or go round in a circle.
  "unchecked" // A collection gets back only its own items.
})
final class FieldWalk {
  static final Visitor LOOK = (collection, kind, key, items) -> collection;

  private static final int MOST_DEPTH = 100;
  private static final int STEPS_PER_SAVED_BYTE = 4;
  private static final int LEAST_STEPS = 10_000;

  /** A look at one character, or at one object on the path. */
  private static final int LOOKS_PER_STEP = 8;

  /** Empty for a class with a field that is closed, as the JDK's are. */
  private static final ClassValue<Optional<List<Field>>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<List<Field>> computeValue(Class<?> type) {
          List<Field> all = new ArrayList<>();
          for (Class<?> each = type;
              each != null && each != LinkedHashMap.class;
              each = each.getSuperclass()) {
            Arrays.stream(each.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .sorted(Comparator.comparing(Field::getName))
                .forEach(all::add);
          }
          // The first fields then name the place of those that may hold collections.
          all.sort(Comparator.comparing(field -> !isPlain(field.getType())));
          boolean isOpen =
              all.stream().allMatch(Field::trySetAccessible)
                  && (!LinkedHashMap.class.isAssignableFrom(type) || isBoundedMap(type));
          return isOpen ? Optional.of(all) : Optional.empty();
        }
      };

  private final Visitor visitor;

  /** The objects that lead to the present one, which may refer back to them. */
  private final List<Object> path = new ArrayList<>();

  private long stepsLeft;

  interface Visitor {
    /**
     * Returns the collection or map, or one that is to take its place.
     *
     * @param key the same in two instances that differ only in orders
     * @param items the content of each
     */
    Object visit(Object collection, CollectionKind kind, long key, long[] items);
  }

  /**
   * The digests of an object.
   *
   * @param content leaves out the kinds of collections, and the order within them
   * @param value the object, or what takes its place
   */
  record Sum(long content, long exact, @Nullable Object value) {
    static Sum ofLeaf(long digest, @Nullable Object value) {
      return new Sum(mix(digest), mix(digest), value);
    }
  }

  private FieldWalk(int savedBytes, Visitor visitor) {
    this.visitor = visitor;
    stepsLeft = LEAST_STEPS + (long) STEPS_PER_SAVED_BYTE * savedBytes;
  }

  static Sum over(Object instance, int savedBytes, Visitor visitor) {
    return new FieldWalk(savedBytes, visitor).sum(instance, 0);
  }

  private static long mix(long value) {
    return Fingerprint.mix(Fingerprint.mix(value));
  }

  private static boolean isPlain(Class<?> type) {
    return type.isPrimitive() || Comparable.class.isAssignableFrom(type);
  }

  private static boolean isOfJdk(Object value) {
    return value.getClass().getClassLoader() == null;
  }

  private static boolean isBoundedMap(Class<?> type) {
    return type.getSuperclass() == LinkedHashMap.class
        && Arrays.stream(type.getDeclaredMethods())
            .allMatch(method -> method.getName().equals("removeEldestEntry"));
  }

  private void take(long steps) {
    stepsLeft -= steps;
    if (stepsLeft < 0 || path.size() > MOST_DEPTH) {
      throw new IllegalStateException("the fields lead much further than the saved state");
    }
  }

  private Sum sum(@Nullable Object value, long place) {
    take(1);
    if (value == null) {
      return Sum.ofLeaf(Long.MIN_VALUE, null);
    }
    Sum leaf = ofLeaf(value);
    if (leaf != null) {
      return leaf;
    }
    take(path.size() / LOOKS_PER_STEP);
    for (int i = 0; i < path.size(); i++) {
      if (path.get(i) == value) {
        return Sum.ofLeaf(Long.MAX_VALUE - (path.size() - i), value);
      }
    }
    path.add(value);
    Sum sum = ofParts(value, place);
    path.remove(path.size() - 1);
    return sum;
  }

  private @Nullable Sum ofLeaf(Object value) {
    if (value instanceof String text) {
      return ofText(text, value);
    } else if (value instanceof Long || value instanceof Integer || value instanceof Byte) {
      return Sum.ofLeaf(((Number) value).longValue(), value);
    } else if (value instanceof Double || value instanceof Float) {
      // Their text depends on the JDK.
      return Sum.ofLeaf(Double.doubleToLongBits(((Number) value).doubleValue()), value);
    } else if (value instanceof Enum<?> constant) {
      return ofText(constant.name(), value);
    } else if (value instanceof byte[] bytes) {
      take(bytes.length / LOOKS_PER_STEP);
      long digest = bytes.length;
      for (byte next : bytes) {
        digest = Fingerprint.mix(digest + next);
      }
      return Sum.ofLeaf(digest, value);
    } else if (ReleasedEncodings.isOffered(value)
        || value instanceof Clock
        || (value instanceof Comparator<?> && isOfJdk(value))) {
      return Sum.ofLeaf(0, value);
    }
    boolean showsAllInText =
        isOfJdk(value)
            && !(value instanceof Buffer)
            && (value instanceof Comparable<?>
                || value instanceof Number
                || value instanceof BitSet
                || value instanceof Pattern);
    return showsAllInText ? ofText(value.toString(), value) : null;
  }

  private Sum ofText(String text, Object value) {
    take(text.length() / LOOKS_PER_STEP);
    long digest = text.length();
    for (int i = 0; i < text.length(); i++) {
      digest = Fingerprint.mix(digest + text.charAt(i));
    }
    return Sum.ofLeaf(digest, value);
  }

  private Sum ofParts(Object value, long place) {
    if (value.getClass().isArray()) {
      return ofArray(value, place);
    } else if (value instanceof Optional<?> optional) {
      Sum held = sum(optional.orElse(null), place);
      return new Sum(held.content, held.exact, value);
    } else if (isOfJdk(value) && (value instanceof Collection<?> || value instanceof Map<?, ?>)) {
      return ofCollection(value, place);
    }
    Sum own = ofFields(value, place);
    if (value instanceof LinkedHashMap<?, ?>) {
      Sum entries = ofCollection(value, place);
      return new Sum(mix(own.content) + entries.content, mix(own.exact) + entries.exact, value);
    }
    return own;
  }

  private Sum ofArray(Object array, long place) {
    long content = 0;
    long exact = 0;
    int length = Array.getLength(array);
    take(length / LOOKS_PER_STEP);
    for (int i = 0; i < length; i++) {
      Object item = Array.get(array, i);
      Sum sum = sum(item, mix(place + i));
      if (sum.value != item) {
        Array.set(array, i, sum.value);
      }
      content = mix(content + sum.content);
      exact = mix(exact + sum.exact);
    }
    return new Sum(content, exact, array);
  }

  private Sum ofFields(Object owner, long place) {
    long content = 0;
    long exact = 0;
    try {
      for (Field field : FIELDS.get(owner.getClass()).orElseThrow()) {
        Object held = field.get(owner);
        Sum sum = sum(held, mix(place + content));
        if (sum.value != held) {
          field.set(owner, sum.value);
        }
        content = mix(content + sum.content);
        exact = mix(exact + sum.exact);
      }
    } catch (IllegalAccessException ofALambda) {
      throw new IllegalStateException(ofALambda);
    }
    return new Sum(content, exact, owner);
  }

  private Sum ofCollection(Object collection, long place) {
    Collection<?> items =
        collection instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) collection;
    take(items.size() / LOOKS_PER_STEP);
    Object owner = path.get(Math.max(0, path.size() - 2));
    CollectionKind kind =
        CollectionKind.of(collection, !(owner instanceof Record || owner instanceof Optional<?>));
    long[] contents = new long[items.size()];
    long content = 0;
    long exact = kind.ordinal();
    int position = 0;
    for (var each = items instanceof List<?> list ? list.listIterator() : items.iterator();
        each.hasNext(); ) {
      Object item = each.next();
      Sum sum =
          collection instanceof Map<?, ?>
              ? ofEntry((Map.Entry<?, @Nullable Object>) item, place)
              : sum(item, mix(place));
      if (sum.value != item && each instanceof ListIterator<?> cursor) {
        ((ListIterator<@Nullable Object>) cursor).set(sum.value);
      }
      content += mix(sum.content);
      exact = (kind.isOrdered() ? mix(exact) : exact) + mix(sum.exact);
      contents[position++] = sum.content;
    }
    Object visited = visitor.visit(collection, kind, mix(place + content), contents);
    return new Sum(mix(content), mix(exact), visited);
  }

  private Sum ofEntry(Map.Entry<?, @Nullable Object> entry, long place) {
    Sum key = sum(entry.getKey(), mix(place));
    Object held = entry.getValue();
    Sum value = sum(held, mix(place + key.content));
    if (value.value != held) {
      entry.setValue(value.value);
    }
    return new Sum(mix(key.content) + value.content, mix(key.exact) + value.exact, entry);
  }
}
