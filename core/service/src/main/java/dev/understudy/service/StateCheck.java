package dev.understudy.service;

import org.jspecify.annotations.Nullable;

/** Judges what one instance of a service has loaded and saved. */
public final class StateCheck {
  static final StateCheck NOTHING_SAVED = new StateCheck(null, false, false);

  /** Whether the last load has passed over a field of a later version. */
  public final boolean isLoadedInPart;

  /** Whether the class is marked {@code Migrates}. */
  public final boolean migrates;

  private final @Nullable StateCodec codec;

  StateCheck(@Nullable StateCodec codec, boolean isLoadedInPart, boolean migrates) {
    this.codec = codec;
    this.isLoadedInPart = isLoadedInPart;
    this.migrates = migrates;
  }

  /** Whether two saved states differ at most in the order within their collections. */
  public boolean sameContent(byte[] one, byte[] other) {
    return codec == null || codec.sameContent(one, other);
  }

  /**
   * Names a field that holds less afterwards than before, or is null. A value that has only changed
   * may be a noted time. Two saves of one instance show which fields shrink by themselves.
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
