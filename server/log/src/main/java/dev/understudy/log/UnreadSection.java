package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.io.IOException;

/**
 * Watches entries that a running log could not read. The error may pass, or a peer may give them
 * again. Failing that, a checkpoint makes them needless. They are never cut.
 */
final class UnreadSection {
  private static final long PAUSE_NANOS = 2_000_000_000L;

  private final SharedLog log;
  private final LoggedPartition partition;

  private UnreadSection(SharedLog log, LoggedPartition partition) {
    this.log = log;
    this.partition = partition;
  }

  /** Takes the last index of the section. */
  static void mark(SharedLog log, LoggedPartition partition, long last, IOException failure) {
    long first = partition.sections().firstIndex(partition.sections().slotOf(last));
    log.env.reached("log: entries cannot be read while it runs");
    log.env.log(
        Environment.Level.ALARM,
        "entries %d to %d of partition %d cannot be read: %s"
            .formatted(
                first, last, partition.number & ~LoggedPartition.SHELF, failure.getMessage()));
    if (partition.unreadIndex() == 0) {
      partition.unreadFromIndex = first;
      partition.isUnreadAskedFor = false;
      log.env.schedule(PAUSE_NANOS, new UnreadSection(log, partition)::readAgain);
    }
    partition.unreadIndex = last;
    log.reportUnreadChanged(partition);
  }

  private void readAgain() {
    if (partition.unreadIndex() == 0) {
      return;
    }
    SectionIndex index = partition.sections();
    int slot = index.slotOf(partition.firstUnreadIndex());
    if (index.length(slot) == 0) {
      // The start has missed them, so their place is unknown.
      return;
    }
    Segment segment = log.segments.containing(index.address(slot));
    long last = index.lastIndex(slot);
    int cuts = partition.cuts;
    DiskFile file = log.env.disk().open(segment.name(), Disk.Lane.READ);
    file.read(
        index.address(slot) - segment.start,
        index.length(slot),
        bytes -> {
          partition.onReadable(last, cuts);
          readAgain();
        },
        failure -> onStillUnread());
    file.close();
  }

  private void onStillUnread() {
    partition.dropUnreadIfCheckpointed();
    if (partition.mayDropUnread()
        && !partition.isShelved()
        && log.listener.hasApplied(partition.number, partition.unreadIndex())) {
      log.listener.onCheckpointWanted(partition.number);
    }
    log.env.schedule(PAUSE_NANOS, this::readAgain);
  }
}
