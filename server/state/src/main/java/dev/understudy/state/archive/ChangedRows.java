package dev.understudy.state.archive;

import dev.understudy.api.Rows;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The changes to one group, in memory. It knows nothing of the rows below them. */
public final class ChangedRows implements Rows {
  private final TreeMap<byte[], byte[]> put = new TreeMap<>(Arrays::compareUnsigned);

  /** The last key of each range by its first. They do not overlap. */
  private final TreeMap<byte[], byte[]> deleted = new TreeMap<>(Arrays::compareUnsigned);

  private final IntConsumer onChange;

  public ChangedRows() {
    this(bytes -> {});
  }

  /** It tells how many bytes each change brings. */
  ChangedRows(IntConsumer onChange) {
    this.onChange = onChange;
  }

  public void forEachPut(BiConsumer<byte[], byte[]> taker) {
    put.forEach(taker);
  }

  /** Gives the first and last key of each. Rows may have been put there since. */
  void forEachDeleted(BiConsumer<byte[], byte[]> taker) {
    deleted.forEach(taker);
  }

  public boolean covers(byte[] key) {
    return put.containsKey(key) || rangeAround(key) != null;
  }

  private Map.@Nullable Entry<byte[], byte[]> rangeAround(byte[] key) {
    Map.Entry<byte[], byte[]> range = deleted.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) <= 0 ? range : null;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    put.put(key, value);
    onChange.accept(key.length + value.length);
  }

  @Override
  public void delete(byte[] key) {
    deleteRange(key, key);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) <= 0) {
      put.subMap(from, true, to, true).clear();
      Map.Entry<byte[], byte[]> low = rangeAround(from);
      Map.Entry<byte[], byte[]> high = rangeAround(to);
      deleted.subMap(from, true, to, true).clear();
      deleted.put(low == null ? from : low.getKey(), high == null ? to : high.getValue());
      onChange.accept(from.length + to.length);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return put.get(key);
  }

  @Override
  public void ascend(byte[] from, byte[] to, Visitor visitor) {
    for (Map.Entry<byte[], byte[]> row : put.subMap(from, true, to, true).entrySet()) {
      if (!visitor.visit(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void descend(byte[] from, byte[] to, Visitor visitor) {
    throw new UnsupportedOperationException();
  }
}
