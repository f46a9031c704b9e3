package dev.understudy.service;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges what one instance of a service has loaded and saved. */
public final class StateCheck {
  static final StateCheck NOTHING_SAVED = new StateCheck(null, new Object(), false, false);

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

  /** Whether two saved states differ at most in the order within their collections. */
  public boolean sameContent(byte[] one, byte[] other) {
    return codec == null || codec.sameContent(one, other);
  }

  /** What {@code load} would be given. */
  public @Nullable Object decode(byte[] saved) {
    return codec == null ? null : codec.decode(saved);
  }

  public List<Reordered> reorderedFields(byte[] before, byte[] after) {
    List<Reordered> found = new ArrayList<>();
    if (codec != null) {
      FieldValues.of(codec.shape(), before)
          .listReorderedIn(FieldValues.of(codec.shape(), after), found);
    }
    return found;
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
