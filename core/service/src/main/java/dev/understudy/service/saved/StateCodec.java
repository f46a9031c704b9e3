package dev.understudy.service.saved;

import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
import dev.understudy.service.encoding.KeyArrangement;
import dev.understudy.service.schema.Shape;
import java.lang.reflect.AnnotatedType;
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

  /** The same, with room from the start for what it probably takes. */
  public byte[] encode(@Nullable Object state, int likelyBytes) {
    return type.encode(state, likelyBytes);
  }

  public @Nullable Object decode(byte[] bytes) {
    return type.decode(bytes);
  }

  /** Whether {@link #decode} passes over a field that a later version added. */
  public boolean hasLaterFields(byte[] bytes) {
    return !shape().holdsAllOf(bytes);
  }
}
