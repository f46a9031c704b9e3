package dev.understudy.simulation.fuzz;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Write;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes random messages from their declarations, so that a new message is fuzzed unasked. */
final class Samples {
  private static final int TRIES = 200;

  private final SeededRandom random;

  Samples(SeededRandom random) {
    this.random = random;
  }

  Object of(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType list) {
      List<Object> items = new ArrayList<>();
      for (int left = random.nextInt(4); left > 0; left--) {
        items.add(of(list.getActualTypeArguments()[0]));
      }
      return items;
    }
    Class<?> named = (Class<?>) type;
    if (named == int.class || named == Integer.class) {
      return random.nextInt(1 << random.nextInt(24));
    } else if (named == long.class || named == Long.class) {
      return random.nextLong(1L << random.nextInt(62));
    } else if (named == boolean.class) {
      return random.nextBoolean();
    } else if (named == String.class) {
      return "näme" + random.nextInt(1000);
    } else if (named == byte[].class) {
      byte[] bytes = new byte[random.nextInt(40)];
      random.nextBytes(bytes);
      return bytes;
    } else if (named == Write.class) {
      return new Write(number(), number(), number(), number(), (byte[]) of(byte[].class));
    } else if (named == Entry.class) {
      return entry(number(), number());
    } else if (named == PartitionRanges.class) {
      return PartitionRanges.of(random.ints(5, 0, 12).toArray());
    } else if (named == Entries.class) {
      return run();
    } else if (named.isEnum()) {
      return pick(named.getEnumConstants());
    }
    return named.isSealed() ? of(pick(named.getPermittedSubclasses())) : recordOf(named);
  }

  private Object recordOf(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    for (int tries = 1; ; tries++) {
      Object[] values = new Object[components.length];
      for (int i = 0; i < values.length; i++) {
        boolean nullable = components[i].getAnnotatedType().isAnnotationPresent(Nullable.class);
        values[i] = nullable && random.nextBoolean() ? null : of(components[i].getGenericType());
      }
      try {
        return constructor.newInstance(values);
      } catch (InvocationTargetException refused) {
        if (tries == TRIES) {
          throw refused;
        }
      }
    }
  }

  private <T> T pick(T[] choices) {
    return choices[random.nextInt(choices.length)];
  }

  private long number() throws ReflectiveOperationException {
    return (long) of(long.class);
  }

  private Entry entry(long term, long index) throws ReflectiveOperationException {
    Write write = random.nextBoolean() ? (Write) of(Write.class) : null;
    Entry entry = new Entry(term, index, number(), number(), write);
    if (write != null && random.nextBoolean()) {
      byte[] changes = (byte[]) of(byte[].class);
      Effect.Kind kind = (Effect.Kind) of(Effect.Kind.class);
      entry =
          entry.withEffect(new Effect(kind, (byte[]) of(byte[].class), changes, 0, changes.length));
    }
    return random.nextBoolean() ? entry : entry.withNote((byte[]) of(byte[].class));
  }

  private Entries run() throws ReflectiveOperationException {
    long term = number();
    long index = number();
    List<Entry> entries = new ArrayList<>();
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      entries.add(entry(term, index++));
    }
    return Entries.of(entries).get(0);
  }
}
