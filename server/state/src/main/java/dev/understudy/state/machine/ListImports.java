package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemRows;
import java.util.ArrayList;
import java.util.List;

/** Reads a page of what {@link NoteImports} has added, from that key on. */
public record ListImports(byte[] from) implements SystemCommand {
  public static final Codec<List<NoteImports.Note>> ANSWER =
      Records.listOf(Records.codec(NoteImports.Note.class));
  private static final int ENOUGH_BYTES = 64 << 10;

  public byte[] runOn(SystemRows rows) {
    List<NoteImports.Note> found = new ArrayList<>();
    int[] bytes = {0};
    rows.system(NoteImports.GROUP)
        .ascend(
            from,
            new byte[] {NoteImports.BEYOND_NOTES},
            (key, value) -> {
              found.add(new NoteImports.Note(key, value));
              bytes[0] += key.length + value.length;
              return bytes[0] < ENOUGH_BYTES;
            });
    return ANSWER.toBytes(found);
  }
}
