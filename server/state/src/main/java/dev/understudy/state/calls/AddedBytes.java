package dev.understudy.state.calls;

import dev.understudy.service.Dropped;
import dev.understudy.state.work.Invocation.Breach;
import org.jspecify.annotations.Nullable;

/** Counts the bytes that a write adds to its partition, where a nearly full disk allows none. */
final class AddedBytes {
  private long bytes;

  /** It is no fault of the call's, which may succeed later. */
  static final class Refused extends Breach {
    private static final long serialVersionUID = 1;

    Refused() {
      super(Dropped.NO_SPACE);
    }
  }

  /** A value is null where there is no row. */
  void onChange(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {
    bytes += sizeOf(key, after) - sizeOf(key, before);
  }

  void onFreed(int elsewhere) {
    bytes -= elsewhere;
  }

  private static int sizeOf(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : RowCall.ROW_BYTES + key.length + value.length;
  }

  void requireNone() {
    if (bytes > 0) {
      throw new Refused();
    }
  }
}
