package dev.understudy.state.machine;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads the names of all jobs that have had a {@link RunLine} in the partition. */
public record ListLineJobs() implements SystemCommand {
  public static final Codec<List<Long>> ANSWER =
      Records.listOf(Codec.of((job, out) -> out.putLong(job), Decoder::getLong));

  /** As bytes, it comes after every line's number. */
  private static final long BEYOND_LINES = -1;

  public byte[] runOn(SystemRows system) {
    Rows rows = system.system(NoteImports.GROUP);
    List<Long> jobs = new ArrayList<>();
    byte[] from = {NoteImports.BEYOND_NOTES};
    for (int count = 0; ; count++) {
      rows.ascend(
          from,
          new byte[] {NoteImports.BEYOND_NOTES + 1},
          (key, value) -> !jobs.add(ByteBuffer.wrap(key).getLong(1)));
      if (jobs.size() == count) {
        return ANSWER.toBytes(jobs);
      }
      from = RunLine.keyOf(jobs.get(count), BEYOND_LINES);
    }
  }
}
