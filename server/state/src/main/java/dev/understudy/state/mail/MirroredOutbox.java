package dev.understudy.state.mail;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.rows.Changes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The outbox of the partition that a standby follows. It stays as the parent has it, since the
 * removal of a parcel does not say into which it would have been divided. Settled parcels are kept
 * for a while, because the standby may not yet have their delivery.
 */
public final class MirroredOutbox {
  private static final byte[] PARCELS =
      SystemGroups.ofPartition(SystemGroups.Space.MIRRORED_OUTBOX);
  private static final byte[] SETTLED =
      SystemGroups.ofPartition(SystemGroups.Space.MIRRORED_SETTLED);
  private static final byte[] FIRST = {};
  private static final byte[] LAST = {-1};
  private static final long KEPT_MILLIS = 60_000;
  private static final int ENOUGH_ROW_BYTES = 1 << 20;
  private static final int ENOUGH_BYTES = 128 << 10;

  private final SystemRows rows;
  private final Rows parcels;
  private final Rows settled;

  public MirroredOutbox(SystemRows rows) {
    this.rows = rows;
    parcels = rows.system(PARCELS);
    settled = rows.system(SETTLED);
  }

  /**
   * The rows that keep the parcels which a step is about to remove, or null if they take more than
   * so many bytes.
   */
  public @Nullable List<Encoder> settledBy(Entry step, int mostBytes) {
    Map<byte[], Text> added = new TreeMap<>(Arrays::compare);
    List<Encoder> kept = new ArrayList<>();
    long[] bytes = {0};
    Changes.forEachRow(
        step,
        (group, key, value) -> {
          if (value != null && Arrays.equals(group, PARCELS)) {
            added.put(key, value);
          } else if (Arrays.equals(group, PARCELS) && bytes[0] <= mostBytes) {
            Text recent = added.remove(key);
            byte[] parcel = recent == null ? parcels.get(key) : recent.toBytes();
            if (parcel == null) {
              // An erasure goes by an export, which may be a step behind.
              return;
            }
            if (kept.isEmpty() || kept.get(kept.size() - 1).length() >= ENOUGH_ROW_BYTES) {
              kept.add(new Encoder(256));
            }
            kept.get(kept.size() - 1).putBytes(key).putBytes(parcel);
            bytes[0] += key.length + parcel.length;
          }
        });
    return bytes[0] > mostBytes ? null : kept;
  }

  /**
   * Keeps what {@link #settledBy} has given. It takes the time since which all that were removed
   * are kept, and returns that time for the next step.
   */
  public long keep(@Nullable List<Encoder> kept, Entry step, long keptSinceMillis) {
    long nowMillis = Math.max(keptSinceMillis, step.wallMillis());
    long sinceMillis =
        nowMillis - keptSinceMillis > KEPT_MILLIS * 5 / 4
            ? nowMillis - KEPT_MILLIS
            : keptSinceMillis;
    if (kept == null) {
      sinceMillis = nowMillis + 1;
    } else {
      for (int part = 0; part < kept.size(); part++) {
        ByteBuffer key = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES);
        settled.put(
            key.putLong(nowMillis).putLong(step.index()).putInt(part).array(),
            kept.get(part).toBytes());
      }
    }
    if (sinceMillis > keptSinceMillis) {
      settled.deleteRange(FIRST, Rows.key(sinceMillis));
    }
    return sinceMillis;
  }

  /**
   * As {@link #keep}, for a step that settles nothing. The time moves only past what really goes,
   * since a promotion warns of messages that may have been settled before it.
   */
  public long prune(long nowMillis, long keptSinceMillis) {
    if (nowMillis - keptSinceMillis <= KEPT_MILLIS) {
      return keptSinceMillis;
    }
    List<byte[]> last = new ArrayList<>(1);
    settled.descend(FIRST, Rows.key(nowMillis - KEPT_MILLIS), (key, value) -> !last.add(key));
    if (last.isEmpty()) {
      return keptSinceMillis;
    }
    settled.deleteRange(FIRST, last.get(0));
    return Math.max(keptSinceMillis, ByteBuffer.wrap(last.get(0)).getLong() + 1);
  }

  /**
   * Comes before a full copy replaces the other rows. What is kept outlasts that, unless the writes
   * that sent it are given up.
   */
  public void onCopyBegins(boolean losesWrites, long keptSinceMillis) {
    settled.deleteRange(
        FIRST, losesWrites ? LAST : Rows.key(Math.max(0, keptSinceMillis - KEPT_MILLIS)));
    if (losesWrites) {
      parcels.deleteRange(FIRST, LAST);
    }
  }

  /**
   * Moves some of it into the partition's own outbox, with the parcels that were settled since that
   * time. Returns whether that was all.
   */
  public boolean takeOver(int partition, int partitions, long sinceMillis, long wallMillis) {
    OutboxTable outbox = new OutboxTable(rows);
    BiConsumer<byte[], byte[]> inherit =
        (key, value) ->
            OutboxTable.parcelsIn(key, value)
                .forEach(each -> outbox.inherit(each, partition, partitions, wallMillis));
    BiConsumer<byte[], byte[]> inheritAll =
        (step, kept) -> {
          for (Decoder in = new Decoder(kept); in.remaining() > 0; ) {
            inherit.accept(in.getBytes(), in.getBytes());
          }
        };
    boolean isAll =
        drain(parcels, FIRST, inherit)
            && drain(settled, Rows.key(Math.max(0, sinceMillis)), inheritAll);
    if (isAll) {
      settled.deleteRange(FIRST, LAST);
    }
    return isAll;
  }

  private static boolean drain(Rows source, byte[] from, BiConsumer<byte[], byte[]> taker) {
    List<Map.Entry<byte[], byte[]>> first = new ArrayList<>();
    int[] bytes = {0};
    source.ascend(
        from,
        LAST,
        (key, value) -> {
          bytes[0] += key.length + value.length;
          return first.add(Map.entry(key, value)) && bytes[0] < ENOUGH_BYTES;
        });
    for (Map.Entry<byte[], byte[]> row : first) {
      source.delete(row.getKey());
      taker.accept(row.getKey(), row.getValue());
    }
    return bytes[0] < ENOUGH_BYTES;
  }
}
