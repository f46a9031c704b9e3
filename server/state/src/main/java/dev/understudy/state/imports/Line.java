package dev.understudy.state.imports;

/**
 * A line of a file that holds a valid write.
 *
 * @param number counts from 1, with blank and bad lines
 * @param content a hash of what it says, which a new version of the service does not change
 */
public record Line(long number, long content, int partition, byte[] call) {
  /** About what it takes on the heap beside its call. */
  private static final int OVERHEAD_BYTES = 64;

  /** These are added up, so that a sum can be had for any lines from two running totals. */
  public long digest() {
    return mix(content, number);
  }

  public int heapBytes() {
    return call.length + OVERHEAD_BYTES;
  }

  /** Stored notes depend on it, so it never changes. */
  public static long mix(long hash, long more) {
    long mixed = (hash ^ (hash >>> 31)) * 0x9E3779B97F4A7C15L + more;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 29);
  }
}
