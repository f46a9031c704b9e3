package dev.understudy.cli.backup;

import dev.understudy.api.HeapState;
import dev.understudy.api.KeyState;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.state.saved.Saving;
import dev.understudy.state.work.Invocation;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds a {@code save} that gives a hash table's order. Such a state passes {@link Saving}'s rule
 * until a write leaves the table with another size than {@code load} gives it. So this makes a
 * loaded instance's tables larger, with the same contents, and sees whether it still saves the
 * same.
 */
final class HashOrder {
  private static final Set<Class<?>> TABLES =
      Set.of(
          HashMap.class,
          HashSet.class,
          ConcurrentHashMap.class,
          ConcurrentHashMap.KeySetView.class);

  /** A heap state may have millions of objects, and its first ones stand for the rest. */
  private static final int MOST_OBJECTS = 10_000;

  /** Enough to make even a small table several times as large. */
  private static final int LEAST_FILLERS = 100;

  private HashOrder() {}

  /** Throws the error that a later write to that state may meet. */
  static void requireUnsaved(Service code, byte[] tagged) {
    TaggedValue state = TaggedValue.decode(tagged);
    Supplier<StateMachine> instances = () -> Saving.openAlone(code, state.service());
    // A migration need not give the same twice.
    byte[] written = Saving.save(Saving.load(state.value(), instances.get()));
    StateMachine plain = Saving.load(written, instances.get());
    Set<Object> ofPlain = Collections.newSetFromMap(new IdentityHashMap<>());
    ofPlain.addAll(tablesIn(plain));
    if (ofPlain.isEmpty()) {
      return;
    }
    StateMachine grown = Saving.load(written, instances.get());
    // What both lead to is static, and other threads may be using it.
    tablesIn(grown).stream().filter(table -> !ofPlain.contains(table)).forEach(HashOrder::grow);
    String field = plain.check().differingField(Saving.save(plain), Saving.save(grown));
    if (field != null) {
      throw new Invocation.Breach(
          ("may later be dropped, since save gives %s in the order of a hash table, which changes"
                  + " with its size. Save it as a plain Set or Map, or sort it")
              .formatted(field));
    }
  }

  /** A table keeps its size when entries leave it. */
  @SuppressWarnings("unchecked") // The fillers are gone before the service can see them.
  private static void grow(Object table) {
    int size = table instanceof Map<?, ?> map ? map.size() : ((Set<?>) table).size();
    List<Object> fillers = Stream.generate(Object::new).limit(LEAST_FILLERS + 2L * size).toList();
    if (table instanceof Map<?, ?> map) {
      fillers.forEach(filler -> ((Map<Object, Object>) map).put(filler, filler));
      fillers.forEach(map::remove);
    } else if (!(table instanceof ConcurrentHashMap.KeySetView<?, ?> view)
        || view.getMappedValue() != null) {
      ((Set<Object>) table).addAll(fillers);
      fillers.forEach(((Set<?>) table)::remove);
    }
  }

  /** Those with an order, which takes two entries. */
  private static List<Object> tablesIn(StateMachine instance) {
    List<Object> parts = new ArrayList<>();
    instance.listParts(parts);
    Queue<Object> waiting = new ArrayDeque<>();
    parts.stream()
        .filter(part -> part instanceof KeyState<?> || part instanceof HeapState<?>)
        .forEach(waiting::add);
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> tables = new ArrayList<>();
    for (Object next = waiting.poll(); next != null; next = waiting.poll()) {
      Collection<?> items = itemsOf(next);
      if (TABLES.contains(next.getClass()) && items.size() > 1) {
        tables.add(next);
      }
      items.stream()
          .filter(Objects::nonNull)
          .limit(MOST_OBJECTS - seen.size())
          .filter(seen::add)
          .forEach(waiting::add);
    }
    return tables;
  }

  private static Collection<?> itemsOf(Object value) {
    if (isOfTheJdk(value.getClass()) && value instanceof Map<?, ?> map) {
      return map.values();
    } else if (isOfTheJdk(value.getClass()) && value instanceof Collection<?> items) {
      return items;
    } else if (value instanceof Object[] array) {
      return Arrays.asList(array);
    } else if (value instanceof Optional<?> optional) {
      return optional.stream().toList();
    }
    List<Object> fields = new ArrayList<>();
    for (Class<?> type = value.getClass(); !isOfTheJdk(type); type = type.getSuperclass()) {
      try {
        for (Field field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers())
              && !field.getType().isPrimitive()
              && field.trySetAccessible()) {
            Optional.ofNullable(field.get(value)).ifPresent(fields::add);
          }
        }
      } catch (IllegalAccessException | LinkageError ofAnOptionalLibrary) {
        // Its tables are not tried.
      }
    }
    return fields;
  }

  private static boolean isOfTheJdk(Class<?> type) {
    return type.getModule().isNamed();
  }
}
