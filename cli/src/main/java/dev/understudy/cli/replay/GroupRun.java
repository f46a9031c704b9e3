package dev.understudy.cli.replay;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.saved.HeapRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What has come of writes that shared a save in production. Here they may take several. */
final class GroupRun {
  private final TreeMap<Long, Effect> effects = new TreeMap<>();
  private final Encoder changes = new Encoder(256);
  private final List<Entry> saves = new ArrayList<>();
  private @Nullable ByteBuffer digest;
  private int changingSaves;

  void add(List<Entry> completed) {
    for (Entry entry : completed) {
      entry
          .carried()
          .forEach(each -> effects.put(each.index(), Objects.requireNonNull(each.effect())));
      Effect shared = entry.effect();
      if (shared != null && shared.length() > 0) {
        changes.putRaw(shared.bytes(), shared.offset(), shared.length());
        saves.add(entry);
        ByteBuffer saved = HeapRows.digestAfter(entry);
        if (saved != null) {
          digest = saved;
          changingSaves++;
        }
      }
    }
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
            || !Deeds.besideHeapState(saves).areThoseOf(Deeds.besideHeapState(List.of(logged))));
  }

  Entry inPlaceOf(Entry logged) {
    return logged.carrying(
        List.of(), new Effect(Effect.Kind.RAN, new byte[0], changes.array(), 0, changes.length()));
  }
}
