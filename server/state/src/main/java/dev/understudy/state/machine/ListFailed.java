package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.service.rows.TimerTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Reads the first failed timers and messages, in a list that is empty only at the end.
 *
 * @param passed the {@link DueIndex.Item#key} of the last that has been read, or empty
 */
public record ListFailed(byte[] passed) implements SystemCommand {
  public static final Codec<List<Failed>> RESULT = Records.listOf(Failed.CODEC);

  private static final int ENOUGH_BYTES = 256 << 10;
  private static final int MOST = 256;

  /** A row of a key's {@link TimerTable}. */
  public record Failed(DueIndex.Item item, TimerRow timer) {
    public static final Codec<Failed> CODEC = Records.codec(Failed.class);

    public Failed {
      if (SystemGroups.spaceOf(item.group()) != SystemGroups.Space.TIMERS
          || item.key().length > RowLimits.MAX_KEY_BYTES) {
        throw new MalformedException("no timer has that name");
      }
    }

    public int weightBytes() {
      return item.key().length + timer.call().length + timer.failure().length();
    }
  }

  public byte[] runOn(SystemRows store) {
    List<DueIndex.Item> items = new ArrayList<>();
    new DueIndex(store.system(DueIndex.group()))
        .visitFailedAfter(passed, item -> items.add(item) && items.size() < MOST);
    List<Failed> found = new ArrayList<>();
    for (int bytes = 0; found.size() < items.size() && bytes < ENOUGH_BYTES; ) {
      DueIndex.Item item = items.get(found.size());
      TimerRow timer = Objects.requireNonNull(new TimerTable(store, item.group()).get(item.row()));
      found.add(new Failed(item, timer));
      bytes += found.get(found.size() - 1).weightBytes();
    }
    return RESULT.toBytes(found);
  }
}
