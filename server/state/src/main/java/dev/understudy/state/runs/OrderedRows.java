package dev.understudy.state.runs;

import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.runs.block.GroupKeys;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Adds one partition to a run, from rows that come from outside, and checks their order. */
public final class OrderedRows {
  public static final String DISORDER = "its rows are out of order";

  private RunBuilder builder;
  private final byte[] prefix;
  private byte[] groupKey = {};
  private byte @Nullable [] lastKey;

  OrderedRows(RunBuilder builder, byte[] prefix) {
    this.prefix = prefix;
    this.builder = builder;
  }

  /** Names the group of the rows that follow, perhaps once more. Returns whether it is new. */
  boolean group(byte[] name) {
    byte[] key = GroupKeys.of(name);
    int order = Arrays.compareUnsigned(key, groupKey);
    if (order < 0) {
      throw new MalformedException(DISORDER);
    } else if (order > 0) {
      endGroup();
      groupKey = key;
      lastKey = null;
    }
    return order > 0;
  }

  /** The present group must have no rows yet. */
  void goOnIn(RunBuilder next) {
    builder = next;
  }

  /** It keeps the key. */
  void row(byte[] key, byte[] value) {
    if (lastKey != null && Arrays.compareUnsigned(key, lastKey) <= 0) {
      throw new MalformedException(DISORDER);
    }
    lastKey = key;
    builder.addRow(KeyBound.before(key), value, 0, value.length);
  }

  Run end(byte[] ids, long nowHour) {
    endGroup();
    return builder.endRun(ids, 0, 0, nowHour);
  }

  void endGroup() {
    builder.endGroup(SharedKeys.under(prefix, KeyBound.before(groupKey)));
  }
}
