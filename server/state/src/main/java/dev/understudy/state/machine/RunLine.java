package dev.understudy.state.machine;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.SystemRows;
import java.nio.ByteBuffer;

/**
 * Runs the call in a line of an import, if that line is the partition's next. Otherwise its result
 * is empty.
 *
 * @param previous the number of the partition's line before it, or 0
 * @param madeMillis when the line counts as made. It is 0 from release 0.7, which sends none.
 */
public record RunLine(long job, long previous, long number, byte[] call, long madeMillis)
    implements SystemCommand {
  static final Codec<RunLine> CODEC =
      Codec.of(
          (line, out) -> {
            out.putSigned(line.job).putSigned(line.previous).putSigned(line.number);
            out.putBytes(line.call).putSigned(line.madeMillis);
          },
          in ->
              new RunLine(
                  in.getSigned(),
                  in.getSigned(),
                  in.getSigned(),
                  in.getBytes(),
                  in.remaining() > 0 ? in.getSigned() : 0));

  @Override
  public boolean claim(KeyedStore store) {
    return pass(store, false);
  }

  /**
   * Returns whether it is the next line, which it no longer is afterwards. Why a call has failed is
   * not kept, since that may quote a user who is later erased.
   */
  public boolean pass(SystemRows system, boolean hasFailed) {
    Rows rows = system.system(NoteImports.GROUP);
    long last = lastLine(rows, job);
    if (last < previous || last >= number) {
      return false;
    }
    rows.put(keyOf(job, 0), Rows.key(number));
    if (hasFailed) {
      rows.put(keyOf(job, number), new byte[0]);
    }
    return true;
  }

  static long lastLine(Rows rows, long job) {
    byte[] value = rows.get(keyOf(job, 0));
    return value == null ? 0 : Rows.number(value);
  }

  /** Line 0 stands for the job's progress, and any other for that line's failure. */
  static byte[] keyOf(long job, long line) {
    ByteBuffer key = ByteBuffer.allocate(1 + (line == 0 ? 1 : 2) * Long.BYTES);
    key.put(NoteImports.BEYOND_NOTES).putLong(job);
    return (line == 0 ? key : key.putLong(line)).array();
  }
}
