package dev.understudy.service.saved;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
import dev.understudy.service.encoding.KeyArrangement;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.encoding.Tuples;
import dev.understudy.service.schema.Shape;
import java.lang.reflect.AnnotatedType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of what a service saves. It is that of calls, except that a set or map notes its
 * {@link KeyArrangement}, so equal states need not have equal bytes.
 */
public final class StateCodec {
  private final JavaType type;

  private StateCodec(JavaType type) {
    this.type = type;
  }

  /** Throws {@link IllegalArgumentException}, saying what to use instead. */
  public static StateCodec of(AnnotatedType type) {
    return new StateCodec(JavaTypes.ofState(type));
  }

  public Shape shape() {
    return type.shape();
  }

  public byte[] encode(@Nullable Object state) {
    return type.encode(state);
  }

  public @Nullable Object decode(byte[] bytes) {
    return type.decode(bytes);
  }

  /** Whether {@link #decode} passes over a field that a later version added. */
  public boolean hasLaterFields(byte[] bytes) {
    return !shape().holdsAllOf(bytes);
  }

  /** Whether two states differ at most in the kinds of their collections and the order in them. */
  boolean sameContent(byte[] one, byte[] other) {
    return Arrays.equals(one, other) || Arrays.equals(withoutOrder(one), withoutOrder(other));
  }

  private byte[] withoutOrder(byte[] state) {
    Encoder out = new Encoder(state.length + 16);
    copyWithoutOrder(shape(), new Decoder(state), out);
    return out.toBytes();
  }

  private static void copyWithoutOrder(Shape shape, Decoder in, Encoder out) {
    switch (shape.kind()) {
      case RECORD -> {
        int end = Tuples.readEnd(in);
        int start = Tuples.begin(out);
        for (int i = 0; i < shape.parts().size() && in.position() < end; i++) {
          copyWithoutOrder(shape.part(i), in, out);
        }
        int laterBytes = end - in.position();
        Tuples.finish(out.putRaw(in.array(), in.skip(laterBytes), laterBytes), start);
      }
      case OPTIONAL -> {
        boolean isPresent = in.getBoolean();
        out.putBoolean(isPresent);
        if (isPresent) {
          copyWithoutOrder(shape.part(0), in, out);
        }
      }
      case LIST, SET, MAP -> {
        byte[][] items = new byte[in.getCount()][];
        Encoder item = new Encoder(32);
        for (int i = 0; i < items.length; i++) {
          item.clear();
          shape.parts().forEach(part -> copyWithoutOrder(part.shape(), in, item));
          items[i] = item.toBytes();
        }
        Arrays.sort(items, Arrays::compare);
        out.putVar(items.length);
        for (byte[] each : items) {
          out.putRaw(each, 0, each.length);
        }
      }
      default -> {
        int start = in.position();
        Scalars.skip(shape.kind(), in);
        out.putRaw(in.array(), start, in.position() - start);
      }
    }
  }
}
