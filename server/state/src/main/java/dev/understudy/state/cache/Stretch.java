package dev.understudy.state.cache;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the store has of a group from one key up to another, lowest first.
 *
 * @param end is not included; null if the stretch runs to the group's end
 */
public record Stretch(
    Group group, byte[] from, byte @Nullable [] end, List<byte[]> keys, List<byte[]> values) {
  /** Whether it covers a key, or with {@code below} the keys just under it. */
  public boolean covers(byte[] name, byte[] key, boolean below) {
    int least = below ? 1 : 0;
    return Arrays.equals(name, group.name())
        && Arrays.compareUnsigned(key, from) >= least
        && (end == null || Arrays.compareUnsigned(key, end) < least);
  }

  boolean isOneKey() {
    return end != null
        && end.length == from.length + 1
        && end[from.length] == 0
        && Arrays.equals(from, 0, from.length, end, 0, from.length);
  }
}
