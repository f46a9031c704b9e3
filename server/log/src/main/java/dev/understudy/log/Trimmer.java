package dev.understudy.log;

import dev.understudy.env.SlicedWalk;
import dev.understudy.env.Timer;
import dev.understudy.protocol.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the log's size level by dropping its oldest segment. A partition that still needs entries
 * there has them carried forward, or is asked for a checkpoint, whichever writes less.
 */
final class Trimmer {
  private static final long SOON_NANOS = 10_000_000;
  private static final long SOON_NANOS_PER_PARTITION = 16_000;
  private static final long AGAIN_NANOS = 1_000_000_000;

  /** Carrying this much is cheaper than any checkpoint. */
  private static final int FEW_BYTES = 4 << 10;

  private static final int CARRY_BYTES = 64 << 10;
  private static final int MAX_CARRIES = 128;
  private static final int LEAST_CHECKPOINTS = 8;

  /** Files that wait for reuse may take this share of the log's room on the disk, as a divisor. */
  private static final int RETIRED_SHARE = 8;

  /** The same for what it keeps for others beyond its limit. A start reads all of that. */
  private static final int KEPT_SHARE = 4;

  /** With more, reviews are rare and checkpoints small, so each review asks for a larger share. */
  private static final int MANY_PARTITIONS = 2048;

  /** Tells a partition that cannot checkpoint from one that is waiting for its turn. */
  private static final int ASKS_BEFORE_CARRYING = 2;

  /** Scales a review's stretches to the log, so that a tiny one meets their interleavings too. */
  private static final int SEGMENT_BYTES_PER_VISIT = 4 << 10;

  private final SharedLog log;
  private final LogSettings given;
  private final SlicedWalk slicedWalk;

  /** Those that were given, or less where the disk is short of space. */
  private LogSettings settings;

  /** The log's share of the disk. */
  private long roomBytes = Long.MAX_VALUE;

  /** The size beyond which it keeps nothing for others, unless the limit is higher. */
  private long reachBytes;

  /** What the partitions' indexes took of the heap, at the last survey. */
  private long indexBytes;

  /** Whether the partitions that keep all took more than that, when it was last given. */
  private boolean keepsTooMuch;

  private @Nullable Timer timer;
  private boolean soon;
  private boolean reviewing;

  /** Whether another review has become due during this one. */
  private boolean overdue;

  /** Counts the times that entries have passed from one partition's log to another's. */
  private int handovers;

  /** Whether the log was over its limit when the present step of a review began. */
  private boolean keepsNothingForOthers;

  /** Segments that start before this address are too old to stay. */
  private long expiredEnd;

  private int carries;
  private long carriedBytes;
  private int asksThisStep;

  Trimmer(SharedLog log, LogSettings settings) {
    this.log = log;
    this.given = settings;
    this.settings = settings;
    int visits = Math.max(1, settings.segmentBytes() / SEGMENT_BYTES_PER_VISIT);
    slicedWalk = new SlicedWalk(log.env::schedule, Math.min(SlicedWalk.USUAL_STRETCH, visits));
  }

  /** A new segment has begun, or a second has passed without one. */
  void onStep() {
    asksThisStep = 0;
    reviewSoon();
  }

  /** The tail stays in any case, so a log that is no longer has nothing to gain. */
  void makeRoom() {
    if (log.segments.count() > 1 && leavesTail()) {
      log.all().forEach(partition -> partition.retainAfter(Long.MAX_VALUE));
      log.all().forEach(partition -> partition.holdForReaders(Long.MAX_VALUE, Long.MAX_VALUE));
      roomBytes = 0;
      reachBytes = 0;
      log.segments.keepNoSurplus();
      // Writes are using up the room that the manifest needs.
      reviewAfter(0);
    }
  }

  void expire(long end) {
    expiredEnd = end;
    reviewSoon();
  }

  void limitTo(long bytes) {
    roomBytes = bytes;
    reachBytes = bytes / KEPT_SHARE;
    keepsTooMuch = log.segments.liveBytes() > bytes && keptBytes() > bytes;
    settings = given.within(bytes);
    log.segments.limitRetiredTo(bytes / RETIRED_SHARE);
    if (settings.limitBytes() < given.limitBytes() && isOverLimit()) {
      log.segments.keepNoSurplus();
      reviewSoon();
    }
  }

  private long keptBytes() {
    return log.all().stream()
        .filter(partition -> partition.keepsAll && partition.hasEntries())
        .mapToLong(partition -> partition.sections().bytes())
        .sum();
  }

  boolean keepsTooMuch() {
    return keepsTooMuch;
  }

  long limitBytes() {
    return settings.limitBytes();
  }

  void onHandover() {
    handovers++;
  }

  void reviewSoon() {
    if (!soon) {
      // A review visits every partition, so it must be rarer where there are thousands.
      reviewAfter(Math.max(SOON_NANOS, SOON_NANOS_PER_PARTITION * log.all().size()));
    }
  }

  private void reviewAfter(long delayNanos) {
    soon = true;
    if (timer != null) {
      timer.cancel();
    }
    timer = log.env.schedule(delayNanos, this::review);
  }

  private void review() {
    soon = false;
    timer = null;
    overdue = reviewing;
    if (!reviewing) {
      reviewing = true;
      log.forgetUnwanted();
      reviewOldest();
    }
  }

  private void reviewOldest() {
    if (log.segments.count() > 1 && (isOverLimit() || leavesTail())) {
      keepsNothingForOthers = isOverLimit();
      Step step = new Step();
      slicedWalk.through(log.all(), step::survey, step::decide);
    } else {
      endReview();
    }
  }

  private void endReview() {
    reviewing = false;
    if (overdue) {
      reviewAfter(0);
    }
  }

  private boolean pins(LoggedPartition partition, long end) {
    return partition.sections().lastIndexBelow(end) > floor(partition);
  }

  private boolean leavesTail() {
    return !log.segments.endsBeforeTail(settings.tailBytes()).isEmpty();
  }

  private boolean isOverLimit() {
    return log.segments.liveBytes() > mostBytes() || isOldestExpired();
  }

  private long mostBytes() {
    return Math.max(settings.limitBytes(), indexBytes < given.indexBytes() ? reachBytes : 0);
  }

  private boolean isOldestExpired() {
    return expiredEnd > 0 && log.segments.oldest().start < expiredEnd;
  }

  /** The entries after this index must stay. */
  private long floor(LoggedPartition partition) {
    if (partition.keepsAll) {
      return partition.baseIndex();
    }
    return keepsNothingForOthers ? partition.checkpointedIndex() : partition.unneededIndex();
  }

  /** About what the entries after an index take. */
  private static long bytesAfter(LoggedPartition partition, long index) {
    long held = Math.max(1, partition.lastIndex() - partition.baseIndex());
    return partition.sections().bytes() / held * (partition.lastIndex() - index);
  }

  private long nearLimitBytes() {
    return settings.limitBytes() / 4 * 3;
  }

  /**
   * Busy partitions all pin the oldest segment, and their checkpoints together would hold up the
   * log's syncs for seconds. So a round of them is spread over the room that the log has to grow.
   */
  private long asksInAStep(int partitions) {
    long steps = Math.max(1, (nearLimitBytes() - settings.replayBytes()) / log.segmentBytes());
    return (partitions + steps - 1) / steps;
  }

  /** Asks a few at a time. Those that have not answered lose their turn to the others. */
  private void askForCheckpoints(List<LoggedPartition> due, int atOnce, long allowed) {
    long now = log.env.nanos();
    due.sort(Comparator.comparingLong(partition -> partition.checkpointAskedNanos));
    List<LoggedPartition> ready =
        due.stream()
            .filter(
                each ->
                    each.checkpointAskedNanos == 0
                        || now - each.checkpointAskedNanos >= AGAIN_NANOS)
            .toList();
    int room = (int) Math.max(0, Math.min(allowed, atOnce - (due.size() - ready.size())));
    slicedWalk.through(ready.subList(0, Math.min(room, ready.size())), this::ask, this::endReview);
  }

  private void ask(LoggedPartition partition) {
    partition.checkpointAskedNanos = log.env.nanos();
    partition.unansweredAsks++;
    asksThisStep++;
    if (!partition.isShelved()) {
      log.listener.onCheckpointWanted(partition.number);
    }
  }

  private void carry(LoggedPartition partition, long end) {
    if (partition.carrying || carries >= MAX_CARRIES || carriedBytes >= log.bufferBytes()) {
      return;
    }
    long first = partition.sections().firstIndexBelow(end, floor(partition));
    long bytes = partition.sections().bytesOfRead(first, CARRY_BYTES);
    carriedBytes += bytes;
    partition.carrying = true;
    carries++;
    Runnable done =
        () -> {
          partition.carrying = false;
          carries--;
          carriedBytes -= bytes;
          reviewSoon();
        };
    partition.read(
        first,
        CARRY_BYTES,
        read -> {
          List<Entry> durable =
              read.stream().filter(entry -> entry.index() <= partition.durableIndex()).toList();
          if (durable.isEmpty()) {
            done.run();
          } else {
            log.env.reached("log: carried entries forward");
            log.writer.carry(partition, durable, done);
          }
        });
  }

  /**
   * Deals with the oldest segment. The partitions go on changing between its turns, so what the
   * survey has found only chooses the action, which asks each partition again.
   */
  private final class Step {
    private final long oldestEnd = log.segments.oldest().end();

    /** The ends of the segments that may go. A round of checkpoints frees dozens at once. */
    private final List<Long> ends =
        keepsNothingForOthers
            ? List.of(oldestEnd)
            : log.segments.endsBeforeTail(settings.tailBytes());

    /** A restart must not replay more than the limit, however much is kept for others. */
    private final long replayStart = log.segments.usedEnd() - settings.limitBytes();

    private final List<LoggedPartition> pinning = new ArrayList<>();
    private final Set<LoggedPartition> due = new LinkedHashSet<>();
    private long surveyedIndexBytes;
    private int lastUnneeded = ends.size() - 1;
    private int holders;
    private long neededBytes;

    void survey(LoggedPartition partition) {
      if (!partition.hasEntries()) {
        return;
      }
      holders++;
      surveyedIndexBytes += partition.sections().heapBytes();
      if (replayStart > oldestEnd
          && !keepsNothingForOthers
          && partition.sections().lastIndexBelow(replayStart) > partition.checkpointedIndex()) {
        due.add(partition);
      }
      if (pins(partition, oldestEnd)) {
        pinning.add(partition);
        neededBytes += bytesAfter(partition, floor(partition));
      }
      while (pinning.isEmpty() && lastUnneeded > 0 && pins(partition, ends.get(lastUnneeded))) {
        lastUnneeded--;
      }
    }

    void decide() {
      indexBytes = surveyedIndexBytes;
      if (pinning.isEmpty()) {
        drop(ends.get(lastUnneeded));
      } else if (log.segments.liveBytes() <= settings.replayBytes() && !isOldestExpired()) {
        endReview();
      } else {
        if (timer == null) {
          timer = log.env.schedule(AGAIN_NANOS, Trimmer.this::onStep);
        }
        release();
      }
    }

    private void drop(long end) {
      int handoversBefore = handovers;
      slicedWalk.through(
          log.all(),
          partition -> raiseBase(partition, end),
          () -> {
            // A handover may have taken entries to a log that had already been visited.
            if (pinning.isEmpty() && handovers == handoversBefore) {
              detachThrough(end);
              reviewOldest();
            } else {
              log.writer.saveManifest(Trimmer.this::reviewSoon);
              endReview();
            }
          });
    }

    private void raiseBase(LoggedPartition partition, long end) {
      if (partition.hasEntries() && pins(partition, end)) {
        pinning.add(partition);
      } else if (partition.hasEntries()) {
        partition.raiseBase(partition.sections().lastIndexBelow(end));
      }
    }

    /** A newer segment may have failed and gone since the survey, and one must stay. */
    private void detachThrough(long end) {
      while (log.segments.count() > 1 && log.segments.oldest().start < end) {
        Segment dropped = log.segments.detachOldest();
        log.writer.saveManifest(() -> log.retire(dropped));
      }
    }

    private void release() {
      long size = log.segments.liveBytes();
      boolean nearLimit = size > nearLimitBytes();
      // What is carried takes its room twice before the segment goes.
      boolean farOver = size + neededBytes > mostBytes() / 8 * 9;
      // Some partitions cannot checkpoint, such as those that wait for a copy. Carrying them is
      // worthwhile as long as it frees more than it writes, or a third as much once the disk is
      // short.
      boolean forced = isOverLimit() && neededBytes < (size > roomBytes ? size / 4 * 3 : size / 2);
      int asksBeforeCarrying = !forced ? Integer.MAX_VALUE : farOver ? 0 : ASKS_BEFORE_CARRYING;
      int atOnce = Math.max(LEAST_CHECKPOINTS, holders / (holders > MANY_PARTITIONS ? 8 : 16));
      slicedWalk.through(
          pinning,
          partition -> release(partition, nearLimit, asksBeforeCarrying),
          () ->
              askForCheckpoints(
                  new ArrayList<>(due),
                  atOnce,
                  nearLimit ? atOnce : asksInAStep(holders) - asksThisStep));
    }

    private void release(LoggedPartition partition, boolean nearLimit, int asksBeforeCarrying) {
      if (!pins(partition, oldestEnd)) {
        // Nothing else may bring the review that finds the segment free.
        reviewSoon();
        return;
      }
      // What is carried by choice stays within a quarter of the replay size.
      long share = settings.replayBytes() / 4 / holders;
      long needed = bytesAfter(partition, floor(partition));
      boolean cheap = needed <= Math.min(share, Math.max(FEW_BYTES, partition.checkpointCost / 4));
      long checkpointed = partition.checkpointedIndex();
      if (!cheap
          && partition.sections().lastIndexBelow(oldestEnd) > checkpointed
          && (nearLimit || bytesAfter(partition, checkpointed) >= 2 * partition.checkpointCost)) {
        due.add(partition);
      }
      // No checkpoint would free such a partition's entries, so it counts as having been asked.
      int asks = partition.keepsAll ? ASKS_BEFORE_CARRYING : partition.unansweredAsks;
      if (cheap || asks >= asksBeforeCarrying) {
        carry(partition, oldestEnd);
      }
    }
  }
}
