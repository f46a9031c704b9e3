package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.service.rows.TimerTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Looks through a few more of the items that are due soon, for calls that have been put off. A
 * message that only waits behind another is none of those.
 *
 * @param passed from the last page, or empty
 */
public record ListPutOff(byte[] passed) implements SystemCommand {
  private static final int ENOUGH_BYTES = 256 << 10;
  private static final int MOST = 256;

  /** Nothing has been passed by the page after the last. */
  public record Page(List<ListFailed.Failed> calls, byte[] passed) {
    public static final Codec<Page> CODEC = Records.codec(Page.class);
  }

  /** Takes the latest time to which a call can have been put off. */
  public byte[] runOn(SystemRows store, long throughMillis) {
    List<DueIndex.Item> items = new ArrayList<>();
    if (OverdueCounts.in(store).putOff() > 0) {
      new DueIndex(store.system(DueIndex.group()))
          .visitAfter(
              passed,
              item -> item.atMillis() <= throughMillis && items.add(item) && items.size() < MOST);
    }
    List<ListFailed.Failed> found = new ArrayList<>();
    byte[] last = {};
    for (int at = 0, bytes = 0; at < items.size() && bytes < ENOUGH_BYTES; at++) {
      DueIndex.Item item = items.get(at);
      last = item.key();
      TimerRow timer =
          SystemGroups.spaceOf(item.group()) == SystemGroups.Space.TIMERS
              ? new TimerTable(store, item.group()).ifPutOff(item.row())
              : null;
      if (timer != null) {
        found.add(new ListFailed.Failed(item, timer));
        bytes += found.get(found.size() - 1).weightBytes();
      }
    }
    return Page.CODEC.toBytes(new Page(found, last));
  }
}
