package dev.understudy.service;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Judges what one instance of a service has loaded and saved. */
public final class StateCheck {
  static final StateCheck NOTHING_SAVED = new StateCheck(null, new Object(), false, false);

  /** An optional value that is absent. */
  private static final byte[] ABSENT = {0};

  /** The object of the service's own class. */
  public final Object instance;

  /** Whether the last load has passed over a field of a later version. */
  public final boolean isLoadedInPart;

  /** Whether the class is marked {@code Migrates}. */
  public final boolean migrates;

  private final @Nullable StateCodec codec;

  /** A field whose collections have changed only their order, and the number of items in each. */
  public record Reordered(String name, List<Integer> sizes) {}

  StateCheck(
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

  /** What {@code load} would be given. */
  public @Nullable Object decode(byte[] saved) {
    return codec == null ? null : codec.decode(saved);
  }

  public List<Reordered> reorderedFields(byte[] before, byte[] after) {
    return codec == null ? List.of() : FieldValues.reordered(codec.shape(), before, after);
  }

  /**
   * Names a field that lacks a value which it had before, or is null. A time may become another,
   * since a state may note when it was saved. Two saves of one instance show which other fields
   * change by themselves.
   */
  public @Nullable String lostField(byte[] before, byte[] after, byte[] oneSave, byte[] nextSave) {
    if (codec == null) {
      return null;
    }
    Shape shape = codec.shape();
    return FieldValues.of(shape, before)
        .lostIn(
            FieldValues.of(shape, after),
            FieldValues.of(shape, oneSave),
            FieldValues.of(shape, nextSave));
  }
}
