package dev.understudy.state.archive;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some keys of a group that entries have changed: one that was put, or a range that was deleted.
 *
 * @param until the first key behind them
 * @param value null if they were deleted
 */
public record Patch(byte[] group, byte[] from, byte[] until, byte @Nullable [] value) {
  /** Both keys belong to it. */
  public static Patch of(byte[] group, byte[] first, byte[] last, byte @Nullable [] value) {
    return new Patch(group, first, Arrays.copyOf(last, last.length + 1), value);
  }

  public boolean endsBefore(Patch other) {
    int order = Arrays.compareUnsigned(group, other.group);
    return order == 0 ? Arrays.compareUnsigned(until, other.from) <= 0 : order < 0;
  }

  /** The part of it between those keys, or null if there is none. */
  @Nullable Patch part(byte[] low, byte[] high) {
    return Arrays.compareUnsigned(low, high) < 0 ? new Patch(group, low, high, value) : null;
  }
}
