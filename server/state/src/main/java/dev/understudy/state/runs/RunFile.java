package dev.understudy.state.runs;

/** A file of runs, which is written once. Its counts belong to the loop. */
final class RunFile {
  private static final String PREFIX = "store-runs-";

  final long number;
  final String name;
  long length;

  /** The size of its runs that partitions have now. */
  long liveBytes;

  /** The size of its runs whose partitions were erased. */
  long erasedBytes;

  /** Whether its runs are to be written elsewhere. */
  boolean isDoomed;

  /** Whether it holds rows of a damaged state that was given up, and so is never deleted. */
  boolean isKept;

  /** Since when it is worth emptying, or 0. */
  long sparseSinceNanos;

  /** How often its runs are in use, or could be after a crash. With none it is deleted. */
  int holds;

  RunFile(long number) {
    this.number = number;
    name = PREFIX + number;
  }

  /** The number in such a file's name, or -1 for any other. */
  static long numberOf(String name) {
    return name.matches(PREFIX + "[1-9][0-9]{0,17}")
        ? Long.parseLong(name.substring(PREFIX.length()))
        : -1;
  }

  /** Tells the blocks of all files apart, for checksums and caches. */
  long placeOf(long offset) {
    return placeOf(number, offset);
  }

  static long placeOf(long number, long offset) {
    return number * 0x9E3779B97F4A7C15L + offset;
  }
}
