package dev.understudy.service.call;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.service.encoding.PlainValues;
import dev.understudy.service.encoding.Tuples;
import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Signature;
import org.jspecify.annotations.Nullable;

/**
 * Takes a result part by part, as {@link Signature#plainResult} would give it whole. The whole can
 * take a hundred times the memory of its bytes.
 */
public abstract class ResultParts {
  /** A value without parts, a field's name or a map's key. */
  protected abstract void onValue(@Nullable Object plain);

  /** A result that is only bytes. Those inside another value come as Base64 text. */
  protected abstract void onBytes(byte[] bytes);

  /** That many items follow. */
  protected abstract void onList(int items);

  /** That many names follow, each with its value. */
  protected abstract void onMap(int entries);

  /** Throws as {@link Signature#plainResult} does. */
  public final void read(Signature method, byte[] encoded) {
    Shape shape = method.result();
    Decoder in = Results.open(encoded);
    if (shape.required().kind() != Shape.Kind.BYTES) {
      readPart(shape, in);
    } else if (shape.isOptional() && !in.getBoolean()) {
      onValue(null);
    } else {
      onBytes(in.getBytes());
    }
  }

  private void readPart(Shape shape, Decoder in) {
    switch (shape.kind()) {
      case OPTIONAL -> readPart(in.getBoolean() ? shape.part(0) : Shape.VOID, in);
      case RECORD -> {
        int end = Tuples.readEnd(in);
        onMap(shape.parts().size());
        for (Field field : shape.parts()) {
          onValue(field.name());
          readPart(Tuples.has(field.shape(), in, end) ? field.shape() : Shape.VOID, in);
        }
        Tuples.skipRest(in, end);
      }
      case LIST, SET -> {
        int items = in.getCount();
        onList(items);
        for (int i = 0; i < items; i++) {
          readPart(shape.part(0), in);
        }
      }
      case MAP -> {
        int entries = in.getCount();
        onMap(entries);
        for (int i = 0; i < entries; i++) {
          onValue(String.valueOf(PlainValues.read(shape.part(0), in)));
          readPart(shape.part(1), in);
        }
      }
      default -> onValue(PlainValues.read(shape, in));
    }
  }
}
