package dev.understudy.process.support;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.understudy.env.Address;
import dev.understudy.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** JSON as the commands write it, with a record's components in snake case. */
public final class Json {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .registerModule(
              new SimpleModule().addSerializer(Address.class, ToStringSerializer.instance));

  /** A pattern takes a whole pair as one character, which is no surrogate. */
  private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");

  private Json() {}

  public static String line(@Nullable Object value) {
    try {
      return HALF_A_PAIR
          .matcher(MAPPER.writeValueAsString(value))
          .replaceAll(half -> "\\\\u%04X".formatted((int) half.group().charAt(0)));
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** As {@link #line}, with surrogates escaped, since a lone one has no UTF-8. */
  public static byte[] utf8(Object value) throws IOException {
    return MAPPER.writeValueAsBytes(value);
  }

  /** As {@link #line}, in printable ASCII. */
  public static String escaped(Object value) {
    try {
      return MAPPER
          .writer()
          .with(JsonWriteFeature.ESCAPE_NON_ASCII)
          .writeValueAsString(value)
          .replace("\u007f", "\\u007F");
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public static <T> T read(Path file, Class<T> type) throws IOException {
    return parse(file.toString(), Files.readAllBytes(file), type);
  }

  /** The file is named in complaints. */
  public static <T> T parse(String file, byte[] bytes, Class<T> type) throws IOException {
    try {
      T value = MAPPER.readValue(bytes, type);
      if (value == null) {
        throw new IllegalArgumentException(file + " holds nothing");
      }
      return value;
    } catch (JsonProcessingException bad) {
      throw new IllegalArgumentException(
          file + " cannot be read: " + bad.getOriginalMessage(), bad);
    }
  }

  public static void write(Path file, Object value, FileAttribute<?>... attributes)
      throws IOException {
    DurableFiles.replace(file, pretty(value), attributes);
  }

  public static byte[] pretty(Object value) throws IOException {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value);
  }
}
