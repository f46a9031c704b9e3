package dev.understudy.state.calls;

import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.Growth;
import dev.understudy.state.work.Invocation.Breach;
import org.jspecify.annotations.Nullable;

/** Counts the bytes that a write adds to its partition, where a nearly full disk allows none. */
final class AddedBytes {
  /** A {@link Growth#FRUGAL} write may write so many bytes for each that it frees. */
  private static final int WRITTEN_PER_FREED = 8;

  /** And so many besides, which a delete from a small saved state needs. */
  private static final int SPARE_BYTES = 4 << 10;

  private final Growth allowed;
  private long bytes;
  private long writtenBytes;

  /** It is no fault of the call's, which may succeed later. */
  static final class Refused extends Breach {
    private static final long serialVersionUID = 1;

    Refused() {
      super(DroppedResults.NO_SPACE);
    }
  }

  AddedBytes(Growth allowed) {
    this.allowed = allowed;
  }

  /** A value is null where there is no row. */
  void onChange(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {
    bytes += sizeOf(key, after) - sizeOf(key, before);
    writtenBytes += sizeOf(key, after);
  }

  void onFreed(int elsewhere) {
    bytes -= elsewhere;
  }

  private static int sizeOf(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : RowCall.ROW_BYTES + key.length + value.length;
  }

  void requireNone() {
    boolean fits =
        switch (allowed) {
          case ANY -> true;
          case NONE -> bytes <= 0;
          case NEGATIVE -> bytes < 0;
          case FRUGAL -> bytes < 0 && writtenBytes <= SPARE_BYTES - WRITTEN_PER_FREED * bytes;
        };
    if (!fits && writtenBytes > 0) {
      throw new Refused();
    }
  }
}
