package dev.understudy.state.rows;

/**
 * Cuts bytes into chunks whose ends are chosen by the content. So nearly the same bytes give nearly
 * the same chunks, even where some were inserted or removed.
 *
 * @param cutBits a chunk ends where this many top bits of a hash of the last 64 bytes are zero
 */
public record Cutter(int minBytes, int maxBytes, int cutBits) {
  public int endOfChunk(byte[] bytes, int from) {
    int limit = Math.min(bytes.length, from + maxBytes);
    long hash = 0;
    for (int at = from + minBytes; at < limit; at++) {
      hash = (hash << 1) + (bytes[at] + 129) * 0x9E3779B97F4A7C15L;
      if (hash >>> (Long.SIZE - cutBits) == 0) {
        return at + 1;
      }
    }
    return limit;
  }
}
