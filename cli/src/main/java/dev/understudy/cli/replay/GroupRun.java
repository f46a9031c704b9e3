package dev.understudy.cli.replay;

import dev.understudy.api.Text;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.saved.HeapRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What has come of writes that shared a save in production. Here they may take several. */
final class GroupRun {
  private final TreeMap<Long, Effect> effects = new TreeMap<>();
  private final Encoder changes = new Encoder(256);
  private final List<Row> otherRows = new ArrayList<>();
  private @Nullable ByteBuffer digest;
  private int changingSaves;

  /** A change outside the saved state, as to a timer. */
  private record Row(ByteBuffer group, ByteBuffer key, @Nullable Text value) {}

  void add(List<Entry> completed) {
    for (Entry entry : completed) {
      entry
          .carried()
          .forEach(each -> effects.put(each.index(), Objects.requireNonNull(each.effect())));
      Effect shared = entry.effect();
      if (shared != null && shared.length() > 0) {
        changes.putRaw(shared.bytes(), shared.offset(), shared.length());
        otherRows.addAll(otherRowsOf(entry));
        ByteBuffer saved = HeapRows.digestAfter(entry);
        if (saved != null) {
          digest = saved;
          changingSaves++;
        }
      }
    }
  }

  private static List<Row> otherRowsOf(Entry entry) {
    List<Row> rows = new ArrayList<>();
    Changes.forEachRow(
        entry,
        (group, key, value) -> {
          if (!Arrays.equals(group, SystemGroups.heapState())) {
            rows.add(new Row(ByteBuffer.wrap(group), ByteBuffer.wrap(key), value));
          }
        });
    return rows;
  }

  /** Null unless the write with that index has run. */
  @Nullable Effect effectAt(long index) {
    return effects.get(index);
  }

  /** Only the last write can show it. Two saves may undo each other, where one changed nothing. */
  boolean leavesAnotherStateAt(long index, Entry logged) {
    ByteBuffer expected = HeapRows.digestAfter(logged);
    return index == effects.lastKey()
        && ((expected == null ? changingSaves == 1 : !expected.equals(digest))
            || !otherRows.equals(otherRowsOf(logged)));
  }

  Entry inPlaceOf(Entry logged) {
    return logged.carrying(
        List.of(), new Effect(Effect.Kind.RAN, new byte[0], changes.array(), 0, changes.length()));
  }
}
