package dev.understudy.state.machine;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads some of the keys whose call has failed in a run of a job. They are kept until the run ends,
 * since the answer that names one may be lost.
 *
 * @param from the number of the first, counted from 0
 */
public record ListJobFailures(long job, long run, long from) implements SystemCommand {
  public static final Codec<List<Failed>> ANSWER = Records.listOf(Failed.CODEC);
  private static final int MOST_AT_ONCE = 128;
  private static final int MOST_REASON_CHARS = 200;

  /** A key, and the start of what its call threw. */
  public record Failed(long number, String key, String reason) {
    static final Codec<Failed> CODEC = Records.growing(Failed.class);

    public Failed {
      reason = reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS));
    }
  }

  static void keep(SystemRows rows, long job, long run, Failed failed) {
    rows.system(JobProgress.GROUP)
        .put(keyOf(job, run, failed.number), Failed.CODEC.toBytes(failed));
  }

  /** Drops those of earlier runs too, which were given up. */
  static void forget(SystemRows rows, long job, long run) {
    rows.system(JobProgress.GROUP).deleteRange(keyOf(job, 0, 0), keyOf(job, run, Long.MAX_VALUE));
  }

  private static byte[] keyOf(long job, long run, long number) {
    return ByteBuffer.allocate(3 * Long.BYTES)
        .put(Rows.key(job))
        .putLong(run)
        .putLong(number)
        .array();
  }

  public byte[] runOn(SystemRows rows) {
    List<Failed> found = new ArrayList<>();
    rows.system(JobProgress.GROUP)
        .ascend(
            keyOf(job, run, from),
            keyOf(job, run, Long.MAX_VALUE),
            (key, value) ->
                found.add(Failed.CODEC.fromBytes(value)) && found.size() < MOST_AT_ONCE);
    return ANSWER.toBytes(found);
  }
}
