package dev.understudy.protocol.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Derives a codec from a record's components, in their order. Components may be int, long, boolean,
 * String, byte[], enums (by position), records, lists of these, and {@code @Nullable}.
 */
public final class Records {
  /** In every type's encoding this is the zero: 0, false, empty, null or the first constant. */
  private static final byte[] ZERO = {0};

  private Records() {}

  /** For a format that never changes: just the components. */
  @SuppressWarnings("unchecked")
  public static <T> Codec<T> codec(Class<T> type) {
    return (Codec<T>) forType(type, false);
  }

  /**
   * For a format whose records, nested ones too, can gain last components. Each has a length. An
   * older build passes over what it does not know, and a newer one reads what is missing as zero.
   */
  @SuppressWarnings("unchecked")
  public static <T> Codec<T> growing(Class<T> type) {
    return (Codec<T>) forType(type, true);
  }

  @SuppressWarnings("unchecked")
  private static Codec<Object> forType(Type type, boolean grows) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return (Codec<Object>) (Codec<?>) listOf(forType(list.getActualTypeArguments()[0], grows));
    } else if (type == int.class || type == Integer.class) {
      return Codec.of((value, out) -> out.putSigned((int) value), in -> (int) in.getSigned());
    } else if (type == long.class || type == Long.class) {
      return Codec.of((value, out) -> out.putSigned((long) value), Decoder::getSigned);
    } else if (type == boolean.class) {
      return Codec.of((value, out) -> out.putBoolean((boolean) value), Decoder::getBoolean);
    } else if (type == String.class) {
      return Codec.of((value, out) -> out.putString((String) value), Decoder::getString);
    } else if (type == byte[].class) {
      return Codec.of((value, out) -> out.putBytes((byte[]) value), Decoder::getBytes);
    } else if (type instanceof Class<?> named && named.isEnum()) {
      Object[] constants = named.getEnumConstants();
      return Codec.of(
          (value, out) -> out.putVar(Arrays.asList(constants).indexOf(value)),
          in -> choose(constants, in.getVarInt()));
    } else if (type instanceof Class<?> named && Recoded.class.isAssignableFrom(named)) {
      return recoding(named, grows);
    } else if (type instanceof Class<?> named && named.isRecord()) {
      RecordCodec codec = new RecordCodec(named, grows);
      return grows ? codec.sized() : codec;
    }
    throw new IllegalArgumentException("no encoding for " + type);
  }

  private static Codec<Object> recoding(Class<?> type, boolean grows) {
    try {
      Class<?> other = type.getMethod("recoded").getReturnType();
      Constructor<?> constructor = type.getConstructor(other);
      Codec<Object> codec = forType(other, grows);
      return Codec.of(
          (value, out) -> codec.encode(((Recoded<?>) value).recoded(), out),
          in -> construct(constructor, codec.decode(in)));
    } catch (NoSuchMethodException missing) {
      throw new IllegalArgumentException(
          type + " cannot be made of what it is encoded as", missing);
    }
  }

  private static Object construct(Constructor<?> constructor, Object... values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException invalid) {
      throw new MalformedException("invalid " + constructor.getName() + ": " + invalid.getCause());
    }
  }

  /** The choice at a position that came from the input. */
  public static <T> T choose(T[] choices, int position) {
    if (position >= choices.length) {
      throw new MalformedException("unknown choice " + position);
    }
    return choices[position];
  }

  public static <T> Codec<List<T>> listOf(Codec<T> item) {
    return Codec.of(
        (items, out) -> {
          out.putVar(items.size());
          items.forEach(each -> item.encode(each, out));
        },
        in -> {
          List<T> items = new ArrayList<>();
          for (int left = in.getListSize(); left > 0; left--) {
            items.add(item.decode(in));
          }
          return List.copyOf(items);
        });
  }

  /** Java 17 reads a field directly, where it would call an accessor through native code. */
  private record Component(Field value, Codec<Object> codec, boolean nullable) {}

  private static final class RecordCodec implements Codec<Object> {
    private final List<Component> fields = new ArrayList<>();
    private final Constructor<?> constructor;
    private final boolean grows;

    RecordCodec(Class<?> type, boolean grows) {
      this.grows = grows;
      List<Class<?>> types = new ArrayList<>();
      for (RecordComponent component : type.getRecordComponents()) {
        boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        fields.add(
            new Component(
                fieldOf(component), forType(component.getGenericType(), grows), nullable));
        types.add(component.getType());
      }
      try {
        constructor = type.getDeclaredConstructor(types.toArray(new Class<?>[0]));
        constructor.setAccessible(true);
      } catch (NoSuchMethodException impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    private static Field fieldOf(RecordComponent component) {
      try {
        Field field = component.getDeclaringRecord().getDeclaredField(component.getName());
        field.setAccessible(true);
        return field;
      } catch (NoSuchFieldException impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    @Override
    public void encode(Object record, Encoder out) {
      try {
        for (Component field : fields) {
          Object value = field.value.get(record);
          if (field.nullable) {
            out.putBoolean(value != null);
          }
          if (value != null || !field.nullable) {
            field.codec.encode(Objects.requireNonNull(value), out);
          }
        }
      } catch (ReflectiveOperationException impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    @Override
    public Object decode(Decoder in) {
      Object[] values = new Object[fields.size()];
      for (int i = 0; i < values.length; i++) {
        Component field = fields.get(i);
        Decoder from = grows && in.remaining() == 0 ? new Decoder(ZERO) : in;
        if (!field.nullable || from.getBoolean()) {
          values[i] = field.codec.decode(from);
        }
      }
      return construct(constructor, values);
    }
  }
}
