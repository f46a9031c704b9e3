package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.protocol.Entry;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.Groups;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds what a write left of one row, by playing its changes without keeping any. */
final class LastChange implements Groups, Rows {
  private final byte[] name;
  private final byte[] wanted;
  private boolean inGroup;
  private boolean changed;
  private @Nullable Text value;

  LastChange(byte[] name, byte[] key) {
    this.name = name;
    wanted = key;
  }

  /** Whether the entry changes the row. If so, {@link #value} tells to what. */
  boolean isIn(Entry entry) {
    Changes.apply(entry, this);
    return changed;
  }

  /** Null if the row was deleted. */
  byte @Nullable [] value() {
    if (value == null) {
      return null;
    }
    byte[] copy = new byte[value.lengthInBytes()];
    value.copyTo(copy, 0);
    return copy;
  }

  @Override
  public Rows rows(byte[] group) {
    inGroup = Arrays.equals(group, name);
    return this;
  }

  @Override
  public void put(byte[] key, Text text) {
    note(Arrays.equals(key, wanted), text);
  }

  @Override
  public void put(byte[] key, byte[] bytes) {
    put(key, Text.view(bytes, 0, bytes.length));
  }

  @Override
  public void delete(byte[] key) {
    note(Arrays.equals(key, wanted), null);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    note(
        Arrays.compareUnsigned(from, wanted) <= 0 && Arrays.compareUnsigned(wanted, to) <= 0, null);
  }

  private void note(boolean coversKey, @Nullable Text left) {
    if (inGroup && coversKey) {
      changed = true;
      value = left;
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void ascend(byte[] from, byte[] to, Visitor visitor) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void descend(byte[] from, byte[] to, Visitor visitor) {
    throw new UnsupportedOperationException();
  }
}
