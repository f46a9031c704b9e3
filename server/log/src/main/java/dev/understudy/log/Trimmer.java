package dev.understudy.log;

import dev.understudy.env.Timer;
import dev.understudy.protocol.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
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

  /** With more, reviews are rare and checkpoints small, so each review asks for a larger share. */
  private static final int MANY_PARTITIONS = 2048;

  /** Tells a partition that cannot checkpoint from one that is waiting for its turn. */
  private static final int ASKS_BEFORE_CARRYING = 2;

  private final SharedLog log;
  private final LogSettings given;

  /** Those that were given, or less where the disk is short of space. */
  private LogSettings settings;

  private @Nullable Timer timer;
  private boolean soon;

  /** Whether the log was over its limit when the present step of a review began. */
  private boolean keepsNothingForOthers;

  /** Segments that start before this address are too old to stay. */
  private long expiredEnd;

  private int carries;
  private int asksThisStep;

  Trimmer(SharedLog log, LogSettings settings) {
    this.log = log;
    this.given = settings;
    this.settings = settings;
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
    settings = given.within(bytes);
    if (settings.limitBytes() < given.limitBytes() && isOverLimit()) {
      log.segments.keepNoSurplus();
      reviewSoon();
    }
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
    Segments segments = log.segments;
    if (segments.count() == 1 || !(isOverLimit() || leavesTail())) {
      return;
    }
    List<Partition> holders = those(log.all(), Partition::hasEntries);
    while (segments.count() > 1 && (isOverLimit() || leavesTail())) {
      long end = segments.oldest().end();
      keepsNothingForOthers = isOverLimit();
      if (segments.liveBytes() <= settings.replayBytes()
          && !isOldestExpired()
          && holders.stream().anyMatch(each -> pins(each, end))) {
        return;
      }
      List<Partition> pinning = those(holders, each -> pins(each, end));
      if (!pinning.isEmpty()) {
        timer = log.env.schedule(AGAIN_NANOS, this::onStep);
        release(pinning, holders, end);
        return;
      }
      dropThrough(isOverLimit() ? end : unneededEnd(holders), holders);
    }
  }

  /**
   * The end of the last segment that can go, if the oldest can. A round of checkpoints frees
   * dozens, and visiting thousands of partitions for each would stop the loop for a tenth of a
   * second.
   */
  private long unneededEnd(List<Partition> holders) {
    List<Long> ends = log.segments.endsBeforeTail(settings.tailBytes());
    int last = ends.size() - 1;
    for (Partition holder : holders) {
      while (last > 0 && holder.sections().lastIndexBelow(ends.get(last)) > floor(holder)) {
        last--;
      }
    }
    return ends.get(last);
  }

  private void dropThrough(long end, List<Partition> holders) {
    holders.forEach(each -> each.raiseBase(each.sections().lastIndexBelow(end)));
    while (log.segments.oldest().start < end) {
      Segment dropped = log.segments.detachOldest();
      log.writer.saveManifest(() -> log.reader.afterOpenReads(() -> log.segments.retire(dropped)));
    }
  }

  private List<Partition> those(List<Partition> partitions, Predicate<Partition> wanted) {
    List<Partition> found = new ArrayList<>();
    for (int i = 0; i < partitions.size(); i++) {
      log.walk.before(partitions, i, Partition::warmSections);
      if (wanted.test(partitions.get(i))) {
        found.add(partitions.get(i));
      }
    }
    return found;
  }

  private boolean pins(Partition partition, long end) {
    return partition.sections().lastIndexBelow(end) > floor(partition);
  }

  private boolean leavesTail() {
    return !log.segments.endsBeforeTail(settings.tailBytes()).isEmpty();
  }

  private boolean isOverLimit() {
    return log.segments.liveBytes() > settings.limitBytes() || isOldestExpired();
  }

  private boolean isOldestExpired() {
    return expiredEnd > 0 && log.segments.oldest().start < expiredEnd;
  }

  /** The entries after this index must stay. */
  private long floor(Partition partition) {
    return keepsNothingForOthers ? partition.checkpointedIndex() : partition.unneededIndex();
  }

  /** About what the entries after an index take. */
  private static long bytesAfter(Partition partition, long index) {
    long held = Math.max(1, partition.lastIndex() - partition.baseIndex());
    return partition.sections().bytes() / held * (partition.lastIndex() - index);
  }

  private void release(List<Partition> pinning, List<Partition> holders, long end) {
    long size = log.segments.liveBytes();
    boolean nearLimit = size > nearLimitBytes();
    boolean farOver = size > settings.limitBytes() / 8 * 9;
    // What is carried by choice stays within a quarter of the replay size.
    long share = settings.replayBytes() / 4 / holders.size();
    // Some partitions cannot checkpoint, such as those that wait for a copy. Carrying them is
    // worthwhile as long as it frees more than it writes.
    boolean forced =
        isOverLimit()
            && pinning.stream().mapToLong(each -> bytesAfter(each, floor(each))).sum() < size / 2;
    List<Partition> due = new ArrayList<>();
    for (Partition partition : pinning) {
      long needed = bytesAfter(partition, floor(partition));
      boolean cheap = needed <= Math.min(share, Math.max(FEW_BYTES, partition.checkpointCost / 4));
      long checkpointed = partition.checkpointedIndex();
      if (!cheap
          && partition.sections().lastIndexBelow(end) > checkpointed
          && (nearLimit || bytesAfter(partition, checkpointed) >= 2 * partition.checkpointCost)) {
        due.add(partition);
      }
      if (cheap || (forced && (farOver || partition.unansweredAsks >= ASKS_BEFORE_CARRYING))) {
        carry(partition, end);
      }
    }
    int atOnce =
        Math.max(LEAST_CHECKPOINTS, holders.size() / (holders.size() > MANY_PARTITIONS ? 8 : 16));
    askForCheckpoints(due, atOnce, nearLimit ? atOnce : asksInAStep(holders.size()) - asksThisStep);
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
  private void askForCheckpoints(List<Partition> due, int atOnce, long allowed) {
    long now = log.env.nanos();
    due.sort(Comparator.comparingLong(partition -> partition.checkpointAskedNanos));
    List<Partition> ready =
        due.stream()
            .filter(
                each ->
                    each.checkpointAskedNanos == 0
                        || now - each.checkpointAskedNanos >= AGAIN_NANOS)
            .toList();
    int room = (int) Math.max(0, Math.min(allowed, atOnce - (due.size() - ready.size())));
    for (Partition partition : ready.subList(0, Math.min(room, ready.size()))) {
      partition.checkpointAskedNanos = now;
      partition.unansweredAsks++;
      asksThisStep++;
      if (!partition.isShelved()) {
        log.listener.onCheckpointWanted(partition.number);
      }
    }
  }

  private void carry(Partition partition, long end) {
    if (partition.carrying || carries >= MAX_CARRIES) {
      return;
    }
    partition.carrying = true;
    carries++;
    Runnable done =
        () -> {
          partition.carrying = false;
          carries--;
          reviewSoon();
        };
    partition.read(
        partition.sections().firstIndexBelow(end, floor(partition)),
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
}
