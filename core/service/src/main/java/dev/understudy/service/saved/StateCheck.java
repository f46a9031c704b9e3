package dev.understudy.service.saved;

import dev.understudy.service.Service;
import dev.understudy.service.schema.Shape;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Judges what one instance of a service has loaded and saved. */
public final class StateCheck {
  public static final StateCheck NOTHING_SAVED = new StateCheck(null, new Object(), false, false);

  /** An optional value that is absent. */
  private static final byte[] ABSENT = {0};

  /** The object of the service's own class. */
  public final Object instance;

  /** Whether the last load has passed over a field of a later version. */
  public final boolean isLoadedInPart;

  /** Whether the class is marked {@code Migrates}. */
  public final boolean migrates;

  private final @Nullable StateCodec codec;

  public StateCheck(
      @Nullable StateCodec codec, Object instance, boolean isLoadedInPart, boolean migrates) {
    this.instance = instance;
    this.codec = codec;
    this.isLoadedInPart = isLoadedInPart;
    this.migrates = migrates;
  }

  /**
   * Whether a key that saves this loses its row, and goes on with a new instance. Any other state
   * keeps its row, since a later version's new instances may start otherwise.
   */
  public static boolean isNothing(Service code, byte[] saved, Supplier<byte[]> savedByNew) {
    if (!Arrays.equals(saved, ABSENT)) {
      return false;
    }
    Shape shape = code.description().keyState();
    return shape != null
        && shape.kind() == Shape.Kind.OPTIONAL
        && Arrays.equals(savedByNew.get(), ABSENT);
  }

  /** Whether two saved states differ at most in the order within their collections. */
  public boolean sameContent(byte[] one, byte[] other) {
    return codec == null || codec.sameContent(one, other);
  }

  /**
   * Takes a state, what became of it, and saves that might be expected to agree. A field in which
   * each of the others differs from the one changes by itself, and is not judged.
   */
  public StateChange change(byte[] given, byte[] result, byte[] oneSave, byte[]... otherSaves) {
    Shape shape = Objects.requireNonNull(codec).shape();
    return new StateChange(shape, given, result, oneSave, List.of(otherSaves));
  }
}
