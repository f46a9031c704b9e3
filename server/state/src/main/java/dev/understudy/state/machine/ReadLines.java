package dev.understudy.state.machine;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads how far the {@link RunLine}s of a job have come, and which have failed after that line. */
public record ReadLines(long job, long after) implements SystemCommand {
  public static final Codec<Passed> ANSWER = Records.codec(Passed.class);
  private static final int MOST_AT_ONCE = 4096;

  /**
   * The answer.
   *
   * @param through the last line that has run, or an earlier one if not all failures fit
   */
  public record Passed(long through, List<Long> failed) {}

  public byte[] runOn(SystemRows system) {
    Rows rows = system.system(NoteImports.GROUP);
    List<Long> failed = new ArrayList<>();
    rows.ascend(
        RunLine.keyOf(job, after + 1),
        RunLine.keyOf(job, Long.MAX_VALUE),
        (key, value) ->
            failed.add(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES))
                && failed.size() < MOST_AT_ONCE);
    long through =
        failed.size() < MOST_AT_ONCE ? RunLine.lastLine(rows, job) : failed.get(MOST_AT_ONCE - 1);
    return ANSWER.toBytes(new Passed(through, failed));
  }
}
