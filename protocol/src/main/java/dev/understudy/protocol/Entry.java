package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * One position in a partition's log. Indexes count from 1.
 *
 * @param wallMillis the cluster's wall time as the primary judged it
 * @param elapsedMillis monotonic time since that primary's previous entry. No time has passed at
 *     its first, which holds the term's id window here, negated.
 * @param write null in the entry that opens a term
 */
public record Entry(
    long term, long index, long wallMillis, long elapsedMillis, @Nullable Write write) {

  /** A term's first entry, which tells every replica for how long to remember request ids. */
  public static Entry opening(long term, long index, long wallMillis, int idWindowMillis) {
    return new Entry(term, index, wallMillis, -idWindowMillis, null);
  }

  /** The id window from this entry on, or 0 if it stays as it is. */
  public int idWindowMillis() {
    return elapsedMillis < 0 && write == null ? (int) -elapsedMillis : 0;
  }

  public void encode(Encoder out) {
    out.putLong(term).putVar(index).putLong(wallMillis).putVar(elapsedMillis);
    out.putBoolean(write != null);
    if (write != null) {
      write.encode(out);
    }
  }

  /** Decodes an entry whose command stays in the decoder's array, which must not change. */
  public static Entry view(Decoder in) {
    return new Entry(
        in.getLong(),
        in.getVar(),
        in.getLong(),
        in.getVar(),
        in.getBoolean() ? Write.view(in) : null);
  }

  /** Passes over an entry, refusing whatever {@link #view} would, and returns its length. */
  public static int skip(Decoder in) {
    int start = in.skip(Long.BYTES);
    in.getVar();
    in.skip(Long.BYTES);
    in.getVar();
    if (in.getBoolean()) {
      Write.skip(in);
    }
    return in.position() - start;
  }

  /** About what the entry takes on the wire, for limits. */
  public int weightBytes() {
    return 48 + (write == null ? 0 : write.length());
  }
}
