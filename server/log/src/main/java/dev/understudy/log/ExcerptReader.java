package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Fills excerpts in one pass over the disk, in the order in which their sections lie there. */
final class ExcerptReader {
  /** Reading over a gap of this size costs less than another read. */
  private static final int GAP_BYTES = 32 << 10;

  /** The collector would give a much larger array regions of its own. */
  private static final int MAX_READ_BYTES = 384 << 10;

  /** With the section that takes it past that. A longer one is read in parts. */
  private static final int LONGEST_READ_BYTES = 500 << 10;

  private final SharedLog log;
  private final Runnable done;

  // For each section, by its number among all of them.
  private final Excerpt[] owners;
  private final int[] ranks;
  private final int[] lengths;

  /** Each section's distance from the lowest, above its number, so that they sort as they lie. */
  private final long[] order;

  private final int numberBits;
  private final TreeMap<Long, Segment> segments = new TreeMap<>();
  private long lowest = Long.MAX_VALUE;
  private int openReads;

  ExcerptReader(SharedLog log, List<Excerpt> excerpts, Runnable done) {
    this.log = log;
    this.done = done;
    int count = excerpts.stream().mapToInt(Excerpt::sections).sum();
    owners = new Excerpt[count];
    ranks = new int[count];
    lengths = new int[count];
    order = new long[count];
    numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    int number = 0;
    for (Excerpt excerpt : excerpts) {
      for (int rank = 0; rank < excerpt.sections(); rank++, number++) {
        owners[number] = excerpt;
        ranks[number] = rank;
        lengths[number] = excerpt.length(rank);
        order[number] = excerpt.address(rank);
        lowest = Math.min(lowest, order[number]);
      }
    }
    for (int i = 0; i < count; i++) {
      order[i] = Math.multiplyExact(order[i] - lowest, 1L << numberBits) | i;
    }
    Arrays.sort(order);
  }

  void start() {
    for (int next = 0; next < order.length; ) {
      Segment segment = log.segments.containing(address(next));
      segments.put(segment.start, segment);
      DiskFile file = log.env.disk().open(segment.name(), Disk.Lane.READ);
      while (next < order.length && address(next) < segment.end()) {
        int end = endOfSpan(next, segment);
        for (long start = address(next); start < end(end - 1); start += LONGEST_READ_BYTES) {
          read(file, segment, start, Math.min(start + LONGEST_READ_BYTES, end(end - 1)), next, end);
        }
        next = end;
      }
      file.close();
    }
  }

  /** Where a section was read from, though its segment may have gone since. */
  Segment segmentOf(Excerpt excerpt, int section) {
    return Objects.requireNonNull(segments.floorEntry(excerpt.address(section))).getValue();
  }

  Damage damageOf(Excerpt excerpt, int section) {
    Segment segment = segmentOf(excerpt, section);
    long from = excerpt.address(section) - segment.start;
    return new Damage(segment.number, from, from + excerpt.length(section), false);
  }

  private int number(int at) {
    return (int) (order[at] & ((1L << numberBits) - 1));
  }

  private long address(int at) {
    return lowest + (order[at] >>> numberBits);
  }

  private long end(int at) {
    return address(at) + lengths[number(at)];
  }

  private int endOfSpan(int from, Segment segment) {
    long limit = Math.min(segment.end(), address(from) + MAX_READ_BYTES);
    int to = from + 1;
    while (to < order.length && address(to) < limit && address(to) <= end(to - 1) + GAP_BYTES) {
      to++;
    }
    return to;
  }

  private void read(DiskFile file, Segment segment, long start, long end, int from, int to) {
    openReads++;
    file.read(
        start - segment.start,
        (int) (end - start),
        bytes -> {
          segment.mend(bytes, start - segment.start);
          for (int at = from; at < to; at++) {
            owners[number(at)].fill(ranks[number(at)], bytes, start);
          }
          onRead();
        },
        failed -> {
          if (to - from == 1) {
            owners[number(from)].onUnread(ranks[number(from)], failed);
          } else {
            readEach(segment, start, end, from, to);
          }
          onRead();
        });
  }

  /** A bad sector must fail only the sections that lie in it. */
  private void readEach(Segment segment, long start, long end, int from, int to) {
    DiskFile file = log.env.disk().open(segment.name(), Disk.Lane.READ);
    for (int at = from; at < to; at++) {
      if (address(at) < end && end(at) > start) {
        read(file, segment, Math.max(start, address(at)), Math.min(end, end(at)), at, at + 1);
      }
    }
    file.close();
  }

  private void onRead() {
    if (--openReads == 0) {
      done.run();
    }
  }
}
