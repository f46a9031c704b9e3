package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * One position in a partition's log. Indexes count from 1.
 *
 * @param wallMillis the cluster's wall time as the primary judged it
 * @param elapsedMillis monotonic time since that primary's previous entry; 0 in its first
 * @param write null in the entry that opens a term
 */
public record Entry(
    long term, long index, long wallMillis, long elapsedMillis, @Nullable Write write) {

  public void encode(Encoder out) {
    out.putLong(term).putVar(index).putLong(wallMillis).putVar(elapsedMillis);
    out.putBoolean(write != null);
    if (write != null) {
      write.encode(out);
    }
  }

  public static Entry decode(Decoder in) {
    return new Entry(
        in.getLong(),
        in.getVar(),
        in.getLong(),
        in.getVar(),
        in.getBoolean() ? Write.decode(in) : null);
  }

  /** About what the entry takes on the wire, for limits. */
  public int weightBytes() {
    return 48 + (write == null ? 0 : write.command().length);
  }
}
