package dev.understudy.state.rows;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes that lie over other rows: a {@link Slot} for each row that was put or deleted, and under
 * those, the ranges that were deleted.
 */
public final class Layer {
  public final GroupTable slots;

  /** By group, the end of each range by its start. A range excludes its end, and no two touch. */
  private @Nullable TreeMap<byte[], TreeMap<byte[], byte[]>> ranges;

  public Layer(long tableSeed) {
    slots = new GroupTable(tableSeed);
  }

  /** Whether it has any change to that group. */
  public boolean has(byte[] name) {
    return slots.has(name) || rangesOf(name) != null;
  }

  @Nullable TreeMap<byte[], byte[]> rangesOf(byte[] name) {
    return ranges == null ? null : ranges.get(name);
  }

  /** The start and the end of the deleted range that holds a key, if one does. */
  public Map.@Nullable Entry<byte[], byte[]> rangeOver(byte[] name, byte[] key) {
    TreeMap<byte[], byte[]> ofGroup = rangesOf(name);
    Map.Entry<byte[], byte[]> range = ofGroup == null ? null : ofGroup.floorEntry(key);
    return range != null && Words.compare(key, range.getValue()) < 0 ? range : null;
  }

  public void addRange(byte[] name, byte[] from, byte[] end) {
    if (ranges == null) {
      ranges = new TreeMap<>(Words::compare);
    }
    TreeMap<byte[], byte[]> ofGroup =
        ranges.computeIfAbsent(name, unused -> new TreeMap<>(Words::compare));
    byte[] low = from;
    byte[] high = end;
    for (var touched = ofGroup.floorEntry(high);
        touched != null && Words.compare(touched.getValue(), low) >= 0;
        touched = ofGroup.floorEntry(high)) {
      ofGroup.remove(touched.getKey());
      low = Words.compare(touched.getKey(), low) < 0 ? touched.getKey() : low;
      high = Words.compare(touched.getValue(), high) > 0 ? touched.getValue() : high;
    }
    ofGroup.put(low, high);
  }
}
