package dev.understudy.service.saved;

import dev.understudy.service.Service;
import dev.understudy.service.schema.Shape;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Judges what a service has loaded and saved. */
public final class StateCheck {
  public static final StateCheck NOTHING_SAVED = new StateCheck(null, false);

  /** An optional value that is absent. */
  static final byte[] ABSENT = {0};

  /** Whether the class is marked {@code Migrates}. */
  public final boolean migrates;

  private final @Nullable StateCodec codec;

  public StateCheck(@Nullable StateCodec codec, boolean migrates) {
    this.codec = codec;
    this.migrates = migrates;
  }

  /**
   * Whether a key that saves this loses its row, and goes on with a new instance. Any other state
   * keeps its row, since a later version's new instances may start otherwise.
   */
  public static boolean isNothing(
      Service code, String service, byte[] saved, Supplier<byte[]> savedByNew) {
    if (!Arrays.equals(saved, ABSENT)) {
      return false;
    }
    Shape shape = code.description().keyState(service);
    return shape != null
        && shape.kind() == Shape.Kind.OPTIONAL
        && Arrays.equals(savedByNew.get(), ABSENT);
  }

  /** The first field in which a state differs from what became of it, or null. */
  public @Nullable String differingField(byte[] given, byte[] result) {
    return codec == null ? null : StateDifference.fieldOf(codec.shape(), given, result);
  }
}
