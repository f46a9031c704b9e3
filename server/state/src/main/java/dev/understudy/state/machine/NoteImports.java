package dev.understudy.state.machine;

import dev.understudy.api.Rows;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import java.util.Arrays;
import java.util.List;

/**
 * Adds rows to the notes of what has been imported. A row never changes once it is there. The
 * result is empty unless one of them is there with another value, and then none is added.
 */
public record NoteImports(List<Note> notes) implements SystemCommand {
  static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.IMPORTS);

  /** A note's key begins with a lower byte. The rows of {@link RunLine} begin with this one. */
  static final byte BEYOND_NOTES = 2;

  /** One row. */
  public record Note(byte[] key, byte[] value) {}

  public byte[] runOn(SystemRows system) {
    Rows rows = system.system(GROUP);
    for (Note note : notes) {
      byte[] there = rows.get(note.key);
      if (there != null && !Arrays.equals(there, note.value)) {
        return note.key;
      }
    }
    notes.forEach(note -> rows.put(note.key, note.value));
    return new byte[0];
  }
}
