package dev.understudy.service.encoding;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Shape.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An argument with parts. It is encoded token by token, as its tree would take 30 times its size.
 */
record JsonText(String text) {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  /** A value with parts, as it follows an optional's mark. */
  record Encoded(byte[] bytes) {}

  /** A token that is no string, as it was written. No Java number holds both -0.0 and 1.50. */
  private record Token(String text) {
    @Override
    public String toString() {
      return text;
    }
  }

  /** What {@link PlainValues#write} takes for it. */
  @Nullable Object valueAs(Shape shape) {
    try (JsonParser in = FACTORY.createParser(text)) {
      if (in.nextToken() == null) {
        throw new JsonParseException(in, "it is empty");
      }
      Object value = read(shape, in);
      if (in.getParsingContext().inRoot() && in.nextToken() != null) {
        throw new JsonParseException(in, "more follows its value");
      }
      return value;
    } catch (JsonProcessingException bad) {
      throw new IllegalArgumentException(
          Scalars.quote(text) + " is not JSON: " + bad.getOriginalMessage(), bad);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private static @Nullable Object read(Shape wanted, JsonParser in) throws IOException {
    Shape shape = wanted.required();
    JsonToken token = in.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      return null;
    } else if (token.isScalarValue()) {
      return token == JsonToken.VALUE_STRING ? in.getText() : new Token(in.getText());
    } else if (token == JsonToken.START_OBJECT && shape.kind() == Kind.RECORD) {
      return readRecord(shape, in);
    } else if (token == JsonToken.START_OBJECT && shape.kind() == Kind.MAP) {
      return readMap(shape, in);
    } else if (token == JsonToken.START_ARRAY
        && (shape.kind() == Kind.LIST || shape.kind() == Kind.SET)) {
      return readList(shape.part(0), in);
    }
    throw new IllegalArgumentException(PlainValues.mismatch(shape, in.getText() + "..."));
  }

  private static Map<String, @Nullable Object> readRecord(Shape shape, JsonParser in)
      throws IOException {
    Map<String, @Nullable Object> fields = new HashMap<>();
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      requireOnce(!fields.containsKey(name), name);
      in.nextToken();
      fields.put(name, read(PlainValues.shapeOfField(shape, name), in));
    }
    return fields;
  }

  private static Encoded readMap(Shape shape, JsonParser in) throws IOException {
    Encoder entries = new Encoder(16);
    // By their bytes, since a number has many spellings.
    Set<String> keys = new HashSet<>();
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      int start = entries.length();
      PlainValues.write(shape.part(0), name, entries);
      String key =
          new String(entries.array(), start, entries.length() - start, StandardCharsets.ISO_8859_1);
      requireOnce(keys.add(key), name);
      in.nextToken();
      PlainValues.write(shape.part(1), read(shape.part(1), in), entries);
    }
    return counted(keys.size(), entries);
  }

  private static Encoded readList(Shape item, JsonParser in) throws IOException {
    Encoder items = new Encoder(16);
    int count = 0;
    for (; in.nextToken() != JsonToken.END_ARRAY; count++) {
      PlainValues.write(item, read(item, in), items);
    }
    return counted(count, items);
  }

  private static Encoded counted(int count, Encoder parts) {
    Encoder whole = new Encoder(parts.length() + Long.BYTES);
    return new Encoded(whole.putVar(count).putRaw(parts.array(), 0, parts.length()).toBytes());
  }

  private static void requireOnce(boolean isNew, String name) {
    if (!isNew) {
      throw new IllegalArgumentException(Scalars.quote(name) + " is given twice");
    }
  }
}
