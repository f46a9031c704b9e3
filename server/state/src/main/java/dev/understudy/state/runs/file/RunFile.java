package dev.understudy.state.runs.file;

import dev.understudy.env.BlockingReads;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A file of runs, which is written once. Its counts belong to the loop. */
public final class RunFile {
  private static final String PREFIX = "store-runs-";
  private static final String PARITY_PREFIX = "store-parity-";

  public final long number;
  public final String name;
  public long length;

  /** The size of its runs that partitions have now. */
  public long liveBytes;

  /** The size of its runs whose partitions were erased. */
  public long erasedBytes;

  /** Whether its runs are to be written elsewhere. */
  public boolean isDoomed;

  /** Whether it holds rows of a damaged state that was given up, and so is never deleted. */
  boolean isKept;

  /** Since when it is worth emptying, or 0. */
  public long sparseSinceNanos;

  /** How often its runs are in use, or could be after a crash. With none it is deleted. */
  int holds;

  /** What is read in place of its bad sectors, in order. Any thread may use it. */
  volatile List<Parity.Sector> restored = List.of();

  public RunFile(long number) {
    this.number = number;
    name = PREFIX + number;
  }

  /** The number in such a file's name, or -1 for any other. */
  public static long numberOf(String name) {
    return numberAfter(PREFIX, name);
  }

  /** The same for a file of {@link Parity}. */
  static long numberOfParity(String name) {
    return numberAfter(PARITY_PREFIX, name);
  }

  private static long numberAfter(String prefix, String name) {
    return name.matches(prefix + "[1-9][0-9]{0,17}")
        ? Long.parseLong(name.substring(prefix.length()))
        : -1;
  }

  String parityName() {
    return PARITY_PREFIX + number;
  }

  /** Returns whether that sector was not yet restored. */
  public boolean restore(Parity.Sector sector) {
    if (restored.stream().anyMatch(known -> known.offset() == sector.offset())) {
      return false;
    }
    restored =
        Stream.concat(restored.stream(), Stream.of(sector))
            .sorted(Comparator.comparingLong(Parity.Sector::offset))
            .toList();
    return true;
  }

  /** Returns whether all the bytes were there. It is not for the loop. */
  boolean read(BlockingReads reads, long offset, byte[] into, int at, int length)
      throws IOException {
    int done = 0;
    for (Parity.Sector sector : restored) {
      if (sector.offset() < offset + length && sector.end() > offset) {
        int before = (int) Math.max(0, sector.offset() - offset) - done;
        if (before > 0 && reads.read(name, offset + done, into, at + done, before) < before) {
          return false;
        }
        done += before;
        int skipped = (int) (offset + done - sector.offset());
        int count = Math.min(sector.bytes().length - skipped, length - done);
        System.arraycopy(sector.bytes(), skipped, into, at + done, count);
        done += count;
      }
    }
    int rest = length - done;
    return rest == 0 || reads.read(name, offset + done, into, at + done, rest) == rest;
  }

  /** Tells the blocks of all files apart, for checksums and caches. */
  long placeOf(long offset) {
    return placeOf(number, offset);
  }

  public static long placeOf(long number, long offset) {
    return number * 0x9E3779B97F4A7C15L + offset;
  }
}
