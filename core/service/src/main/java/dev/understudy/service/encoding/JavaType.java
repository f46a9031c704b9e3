package dev.understudy.service.encoding;

import dev.understudy.api.Text;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.schema.Shape;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A Java type's shape and encoding.
 *
 * @param absent what stands for a missing value if the shape is optional: null or an empty Optional
 */
public record JavaType(Shape shape, Writer writer, Reader reader, @Nullable Object absent) {
  public static final JavaType VOID =
      new JavaType(Shape.VOID, (value, out) -> {}, in -> null, null);

  public interface Writer {
    void write(@Nullable Object value, Encoder out);
  }

  public interface Reader {
    @Nullable Object read(Decoder in);
  }

  /** A type that has no null. */
  static JavaType of(Shape shape, BiConsumer<Object, Encoder> writer, Reader reader) {
    Writer checked =
        (value, out) -> {
          if (value == null) {
            throw new IllegalArgumentException(
                "null is not a valid " + shape + "; declare it as @Nullable or Optional");
          }
          writer.accept(value, out);
        };
    return new JavaType(shape, checked, reader, null);
  }

  public byte[] encode(@Nullable Object value) {
    return encode(value, 64);
  }

  public byte[] encode(@Nullable Object value, int likelyBytes) {
    Encoder out = new Encoder(likelyBytes);
    writer.write(value, out);
    return out.toBytes();
  }

  public @Nullable Object decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    Object value = reader.read(in);
    Tuples.checkEnd(in, bytes.length);
    return value;
  }

  /** This type, which is a string or a nullable one, with a reader that gives a view of it. */
  public JavaType readAsText() {
    Reader view = JavaType::readText;
    return new JavaType(
        shape,
        writer,
        shape.isOptional() ? in -> in.getBoolean() ? readText(in) : null : view,
        null);
  }

  /** A string that stays in UTF-8. */
  static JavaType ofText() {
    return of(
        Shape.of(Shape.Kind.STRING),
        (value, out) -> writeText((Text) value, out),
        JavaType::readText);
  }

  private static void writeText(Text text, Encoder out) {
    int at = out.putVar(text.lengthInBytes()).putRoom(text.lengthInBytes());
    text.copyTo(out.array(), at);
  }

  private static Text readText(Decoder in) {
    int length = in.getCount();
    return Text.view(in.array(), in.skip(length), length);
  }

  public static void writeFields(JavaType[] types, @Nullable Object[] values, Encoder out) {
    int count = types.length;
    while (count > 0 && types[count - 1].isAbsent(values[count - 1])) {
      count--;
    }
    for (int i = 0; i < count; i++) {
      types[i].writer.write(values[i], out);
    }
  }

  boolean isAbsent(@Nullable Object value) {
    return shape.isOptional() && (value == null || value.equals(absent));
  }

  public static @Nullable Object[] readFields(JavaType[] types, Decoder in, int end) {
    @Nullable Object[] values = new Object[types.length];
    for (int i = 0; i < types.length; i++) {
      JavaType type = types[i];
      values[i] = Tuples.has(type.shape, in, end) ? type.reader.read(in) : type.absent;
    }
    Tuples.skipRest(in, end);
    return values;
  }
}
