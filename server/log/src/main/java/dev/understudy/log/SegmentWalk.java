package dev.understudy.log;

import dev.understudy.env.Environment;
import java.util.stream.LongStream;

/**
 * Finds the batches of one segment for a {@link Scan}, in memory that does not follow its length.
 */
final class SegmentWalk {
  /** A damaged length may claim any size, so a longer batch is checked before it is held whole. */
  private static final int UNCHECKED_BYTES = 32 << 20;

  /** The length that a bad batch states may be what is damaged. */
  private static final int END_MARK_SLACK_BYTES = 1 << 20;

  private final Environment env;
  private final Scan scan;
  private final SegmentLoad file;
  private final Segment segment;
  private final Runnable done;
  private final boolean isGivenUp;

  /** Whether this is a recycled file that no batch has been written to yet. */
  private boolean startsAnEarlierSegment;

  /** The last place at which a batch was due and none could be mended. */
  private long unmendedAt = -1;

  SegmentWalk(
      Environment env, String name, long length, long givenUpFrom, Scan scan, Runnable done) {
    this.env = env;
    this.scan = scan;
    this.done = done;
    file = new SegmentLoad(env, name, length, givenUpFrom);
    isGivenUp = givenUpFrom < length;
    segment = scan.addSegment(Segment.numberOf(name));
  }

  void start() {
    holdBatchAt(0, this::onFirstBatch);
  }

  private void onFirstBatch() {
    startsAnEarlierSegment = Batch.startsAnEarlierSegment(file.window(), limit(), segment.number);
    Batch first = Batch.at(file.window(), 0, limit(), segment.number);
    // Only its first batch shows that a recycled file has not been written to yet.
    segment.failed = first == null && !startsAnEarlierSegment && !file.isBlankFrom(0);
    if (scan.lastSegment == 0) {
      scan.onFirstBatch(first);
    }
    searchFrom(0);
  }

  private void searchFrom(long from) {
    long next = from;
    while (next <= file.length() - Batch.FIXED_BYTES && !leavesANewGap(next)) {
      long position = next;
      if (!file.holds(position, Batch.FIXED_BYTES)) {
        file.hold(position, Batch.FIXED_BYTES, () -> searchFrom(position));
        return;
      }
      int offset = file.offsetOf(position);
      int head = Batch.nextHead(file.window(), offset, limit(), segment.number, scan.salt);
      if (head > offset) {
        next = file.start() + head;
      } else if (file.holds(position, claimedBytes(position))) {
        next = take(position);
      } else {
        holdBatchAt(position, () -> searchFrom(take(position)));
        return;
      }
    }
    file.hold(
        segment.usedBytes, Batch.FIXED_BYTES, leavesANewGap(next) ? this::onGap : this::finish);
  }

  private boolean leavesANewGap(long position) {
    return position > segment.usedBytes && unmendedAt != segment.usedBytes;
  }

  /** Returns where the search goes on. */
  private long take(long position) {
    Batch batch = Batch.at(file.window(), file.offsetOf(position), limit(), segment.number);
    if (batch == null) {
      return position + 1;
    }
    scan.onBatch(batch, segment, file.window(), file.start());
    return segment.usedBytes;
  }

  private void onGap() {
    long gap = segment.usedBytes;
    unmendedAt = gap;
    if (Batch.isNearlyAHead(
        file.window(), file.offsetOf(gap), limit(), segment.number, scan.salt)) {
      // A turn of its own keeps the stack short, however many gaps there are.
      env.schedule(0, () -> file.hold(gap, UNCHECKED_BYTES, this::mend));
    } else {
      searchFrom(gap);
    }
  }

  private void mend() {
    byte[] bytes = file.window();
    int offset = file.offsetOf(segment.usedBytes);
    int wrongAt = Batch.mend(bytes, offset, limit(), segment.number, scan.salt);
    if (wrongAt >= 0) {
      env.reached("log: mended a batch");
      env.log(Environment.Level.WARN, "a bit of the log was wrong on the disk, and was put right");
      segment.mends.put(file.start() + wrongAt, new byte[] {bytes[wrongAt]});
    }
    searchFrom(segment.usedBytes);
  }

  private void finish() {
    long tail = segment.usedBytes;
    boolean isOld =
        tail == 0
            ? startsAnEarlierSegment
            : Batch.isEndMark(
                file.window(), file.offsetOf(tail), limit(), segment.number, scan.salt, tail);
    if (isOld || file.isBlankFrom(tail)) {
      end(Scan.Tail.NONE);
    } else if (claimedBytes(tail) > UNCHECKED_BYTES
        || !Batch.isNearlyAHead(
            file.window(), file.offsetOf(tail), limit(), segment.number, scan.salt)) {
      end(Scan.Tail.WHOLE);
    } else {
      file.hold(
          tail,
          claimedBytes(tail) + END_MARK_SLACK_BYTES,
          () -> end(hasEndMarkAfter(tail) ? Scan.Tail.WHOLE : Scan.Tail.CUT_SHORT));
    }
  }

  private boolean hasEndMarkAfter(long tail) {
    return LongStream.range(tail, file.end())
        .anyMatch(
            at ->
                Batch.isEndMark(
                    file.window(), file.offsetOf(at), limit(), segment.number, scan.salt, at));
  }

  private void end(Scan.Tail tail) {
    // A file with a bad sector is not used again.
    segment.failed |= isGivenUp;
    scan.onSegmentEnd(segment, file.length(), tail, file.unread());
    file.close();
    done.run();
  }

  /** Moves the window to a position, and over the whole batch there if that may be intact. */
  private void holdBatchAt(long position, Runnable then) {
    file.hold(
        position,
        Batch.FIXED_BYTES,
        () -> {
          int bytes = claimedBytes(position);
          if (bytes <= UNCHECKED_BYTES) {
            file.hold(position, bytes, then);
            return;
          }
          Batch.Check check = new Batch.Check(file.window(), file.offsetOf(position));
          feed(
              check,
              position + Batch.FIXED_BYTES,
              position + bytes,
              () -> file.hold(position, check.difference() == 0 ? bytes : Batch.FIXED_BYTES, then));
        });
  }

  private void feed(Batch.Check check, long from, long to, Runnable then) {
    if (from >= Math.min(to, file.length())) {
      then.run();
      return;
    }
    file.hold(
        from,
        1,
        () -> {
          long end = Math.min(to, file.end());
          check.add(file.window(), file.offsetOf(from), (int) (end - from));
          feed(check, end, to, then);
        });
  }

  /** The length that the header at a position states, or 0 if the file has no room for that. */
  private int claimedBytes(long position) {
    int bytes = Batch.claimedBytes(file.window(), file.offsetOf(position), limit());
    return bytes < 0 || bytes > file.length() - position ? 0 : bytes;
  }

  private int limit() {
    return file.offsetOf(file.end());
  }
}
