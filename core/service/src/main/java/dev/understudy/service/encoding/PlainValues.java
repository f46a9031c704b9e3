package dev.understudy.service.encoding;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.UnknownPart;
import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Shape.Kind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts between encoded values and those that JSON can hold: null, Boolean, Long, Double,
 * String, List, and Map by name. It needs only a shape, so a tool can call a service without its
 * classes.
 */
public final class PlainValues {
  private PlainValues() {}

  /** Only values with parts are written as JSON, so a string needs no quotes. */
  public static @Nullable Object fromText(Shape shape, String text) {
    return switch (shape.required().kind()) {
      case STRING -> text;
      case ENUM -> shape.required().hasPart(text) ? text : nullOr(shape, text);
      case RECORD, LIST, SET, MAP -> text.strip().equals("null") ? null : new JsonText(text);
      default -> nullOr(shape, text);
    };
  }

  /** Any value as JSON has it. It is parsed when it is written. */
  public static Object fromJson(String text) {
    return new JsonText(text);
  }

  public static String toJson(Object value) {
    return Json.print(value);
  }

  private static @Nullable String nullOr(Shape shape, String text) {
    return shape.isOptional() && text.equals("null") ? null : text;
  }

  public static void write(Shape shape, @Nullable Object value, Encoder out) {
    if (value instanceof JsonText json) {
      write(shape, json.valueAs(shape), out);
      return;
    }
    if (shape.isOptional()) {
      out.putBoolean(value != null);
      if (value != null) {
        write(shape.part(0), value, out);
      }
      return;
    }
    if (value == null) {
      throw new IllegalArgumentException("a value of type " + shape + " is missing");
    } else if (value instanceof JsonText.Encoded encoded) {
      out.putRaw(encoded.bytes(), 0, encoded.bytes().length);
      return;
    }
    switch (shape.kind()) {
      case STRING -> Scalars.writeArgument(Kind.STRING, as(String.class, shape, value), out);
      case ENUM -> {
        if (!shape.hasPart(value.toString())) {
          throw new UnknownPart(mismatch(shape, value));
        }
        out.putString(value.toString());
      }
      case RECORD -> writeRecord(shape, as(Map.class, shape, value), out);
      case LIST, SET -> {
        List<?> items = as(List.class, shape, value);
        out.putVar(items.size());
        items.forEach(item -> write(shape.part(0), item, out));
      }
      case MAP -> {
        Map<?, ?> entries = as(Map.class, shape, value);
        out.putVar(entries.size());
        entries.forEach(
            (key, item) -> {
              write(shape.part(0), key, out);
              write(shape.part(1), item, out);
            });
      }
      default -> {
        boolean raw = shape.kind() == Kind.BYTES && value instanceof byte[];
        Object scalar = raw ? value : Scalars.parse(shape.kind(), value.toString());
        Scalars.write(shape.kind(), scalar, out);
      }
    }
  }

  private static void writeRecord(Shape shape, Map<?, ?> fields, Encoder out) {
    fields.keySet().forEach(name -> shapeOfField(shape, String.valueOf(name)));
    List<@Nullable Object> values = new ArrayList<>();
    shape.parts().forEach(field -> values.add(fields.get(field.name())));
    int start = Tuples.begin(out);
    writeFields(shape.parts(), values, out);
    Tuples.finish(out, start);
  }

  static Shape shapeOfField(Shape record, String name) {
    for (Field field : record.parts()) {
      if (field.name().equals(name)) {
        return field.shape();
      }
    }
    throw new UnknownPart(Scalars.quote(name) + " is not a field of " + record);
  }

  public static void writeFields(List<Field> fields, List<?> values, Encoder out) {
    int count = values.size();
    int required = Shape.required(fields);
    while (count > required && values.get(count - 1) == null) {
      count--;
    }
    for (int i = 0; i < count; i++) {
      try {
        write(fields.get(i).shape(), values.get(i), out);
      } catch (IllegalArgumentException bad) {
        throw new IllegalArgumentException(fields.get(i).name() + ": " + bad.getMessage(), bad);
      }
    }
  }

  private static <T> T as(Class<T> type, Shape shape, Object value) {
    if (!type.isInstance(value)) {
      throw new IllegalArgumentException(mismatch(shape, value));
    }
    return type.cast(value);
  }

  static String mismatch(Shape shape, Object value) {
    return Scalars.quote(value.toString()) + " is not a valid " + shape;
  }

  public static @Nullable Object read(Shape shape, Decoder in) {
    return switch (shape.kind()) {
      case VOID -> null;
      case OPTIONAL -> in.getBoolean() ? read(shape.part(0), in) : null;
      case ENUM -> in.getString();
      case RECORD -> {
        Iterator<@Nullable Object> values =
            readFields(shape.parts(), in, Tuples.readEnd(in)).iterator();
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        shape.parts().forEach(field -> fields.put(field.name(), values.next()));
        yield fields;
      }
      case LIST, SET -> {
        List<@Nullable Object> items = new ArrayList<>();
        for (int left = in.getCount(); left > 0; left--) {
          items.add(read(shape.part(0), in));
        }
        yield items;
      }
      case MAP -> {
        Map<String, @Nullable Object> entries = new LinkedHashMap<>();
        for (int left = in.getCount(); left > 0; left--) {
          entries.put(String.valueOf(read(shape.part(0), in)), read(shape.part(1), in));
        }
        yield entries;
      }
      default -> Scalars.plain(shape.kind(), Scalars.read(shape.kind(), in));
    };
  }

  public static List<@Nullable Object> readFields(List<Field> fields, Decoder in, int end) {
    List<@Nullable Object> values = new ArrayList<>(fields.size());
    for (Field field : fields) {
      values.add(Tuples.has(field.shape(), in, end) ? read(field.shape(), in) : null);
    }
    Tuples.skipRest(in, end);
    return values;
  }

  /** A class of its own, so that a process that prints no JSON never loads the mapper. */
  private static final class Json {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    static String print(Object value) {
      try {
        return MAPPER.writeValueAsString(value);
      } catch (JsonProcessingException impossible) {
        throw new IllegalStateException(impossible);
      }
    }
  }
}
