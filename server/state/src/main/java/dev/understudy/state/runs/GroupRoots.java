package dev.understudy.state.runs;

import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.runs.block.Block;
import dev.understudy.state.runs.block.CachedReader;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.LayerCursor;
import dev.understudy.state.runs.block.TreeCursor;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.memtable.Arena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One group's root in each run, for one get or scan. Searching every run's directory is most of a
 * short scan's time, so a scan leaves what it has found in the cache, as one note. Runs never
 * change, so a note is never wrong, and only those that it does not name are searched.
 *
 * <pre>
 * note    length:4 key (file:8 start:8 length:4 root)...      no bytes if the run lacks the group
 * </pre>
 */
public final class GroupRoots {
  private static final Block ABSENT = new Block(new byte[0], 0, 0);
  private static final int LONGEST_NOTE = 8 << 10;
  private static final int START = Long.BYTES;
  private static final int LENGTH = 2 * Long.BYTES;
  private static final int ROOT = LENGTH + Integer.BYTES;

  /** Newest first. */
  final Run[] runs;

  private final @Nullable Block[] roots;
  private final GroupRows group;
  private final KeyBound key;
  final CachedReader reader;
  private final Item found = new Item();
  private boolean hasSearched;

  /** The key is the group's in those runs. Any thread may use it. */
  GroupRoots(GroupRows group, KeyBound key, Run[] runs, CachedReader reader) {
    this.group = group;
    this.key = key;
    this.runs = runs;
    this.reader = reader;
    roots = new Block[runs.length];
    Block note = group.layers.hasNotes ? reader.note(group.noteName()) : null;
    if (note != null) {
      take(note);
    }
  }

  private void take(Block note) {
    byte[] bytes = note.bytes();
    int keyAt = note.start() + Integer.BYTES;
    int at = keyAt + Arena.getInt(bytes, note.start());
    if (!Arrays.equals(bytes, keyAt, at, group.groupKey, 0, group.groupKey.length)) {
      return;
    }
    while (at < note.end()) {
      long start = Arena.getLong(bytes, at + START);
      int end = at + ROOT + Arena.getInt(bytes, at + LENGTH);
      for (int i = 0; i < runs.length; i++) {
        if (runs[i].start == start && runs[i].file.number == Arena.getLong(bytes, at)) {
          roots[i] = end == at + ROOT ? ABSENT : new Block(bytes, at + ROOT, end);
        }
      }
      at = end;
    }
  }

  /** Null if the run of that index lacks the group. */
  @Nullable Block in(int index) {
    Block root = roots[index];
    if (root == null) {
      Run run = runs[index];
      boolean isThere = run.find(run.root(reader.directory), key, reader.directory, found);
      root = isThere ? Block.inside(found) : ABSENT;
      roots[index] = root;
      hasSearched = true;
    }
    return root.start() == root.end() ? null : root;
  }

  /** Whether some run has an item for the key that follows the cut. The newest is then read. */
  boolean find(KeyBound row, Item into) {
    for (int i = 0; i < runs.length; i++) {
      Block root = in(i);
      if (root != null && runs[i].find(root, row, reader, into)) {
        return true;
      }
    }
    return false;
  }

  @Nullable LayerCursor cursorIn(int run, boolean descending, KeyBound start) {
    Block root = in(run);
    return root == null ? null : new TreeCursor(runs[run], reader, root, descending, start);
  }

  /** Adds a cursor for each run that has the group to so many, and returns their new number. */
  int addCursors(LayerCursor[] cursors, int earlier, boolean descending, KeyBound start) {
    int count = earlier;
    for (int i = 0; i < runs.length; i++) {
      LayerCursor cursor = cursorIn(i, descending, start);
      if (cursor != null) {
        cursors[count++] = cursor;
      }
    }
    leaveNote();
    return count;
  }

  void leaveNote() {
    if (!hasSearched) {
      return;
    }
    Encoder note = reader.draft;
    note.clear();
    note.putInt(group.groupKey.length).putRaw(group.groupKey, 0, group.groupKey.length);
    for (int i = 0; i < runs.length; i++) {
      Block root = roots[i];
      if (root != null && note.length() <= LONGEST_NOTE) {
        int length = root.end() - root.start();
        note.putLong(runs[i].file.number).putLong(runs[i].start).putInt(length);
        note.putRaw(root.bytes(), root.start(), length);
      }
    }
    if (note.length() <= LONGEST_NOTE) {
      group.layers.worker.readers.cache.putNote(group.noteName(), note.array(), note.length());
      group.layers.hasNotes = true;
    }
  }
}
