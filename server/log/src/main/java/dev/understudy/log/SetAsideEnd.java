package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file whose end a start could not read, and went on without. Peers had those writes then, but
 * may lose them before this node has caught up. So until it has, the file stays and is tried again.
 * If it can be read, the logs that are still short get their entries back.
 *
 * <p>An empty file marks it for later starts, with the segment and the place in its name.
 */
final class SetAsideEnd {
  private static final Pattern MARK = Pattern.compile("aside-([0-9]{1,9})-([0-9]{1,18})");
  private static final long PAUSE_NANOS = 1_000_000_000L;

  private final SharedLog log;
  private final Segment segment;
  private final long offset;
  private boolean isReleased;

  /** Set once the log has dropped the segment. */
  private @Nullable Runnable retirement;

  private SetAsideEnd(SharedLog log, Segment segment, long offset) {
    this.log = log;
    this.segment = segment;
    this.offset = offset;
  }

  static String markOf(String file, long offset) {
    return "aside-" + Segment.numberOf(file) + "-" + offset;
  }

  /** Null unless that file is the mark of one of those segments. */
  static @Nullable SetAsideEnd markedBy(String name, SharedLog log, List<Segment> segments) {
    Matcher mark = MARK.matcher(name);
    if (!mark.matches()) {
      return null;
    }
    for (Segment segment : segments) {
      if (segment.number == Integer.parseInt(mark.group(1))) {
        return new SetAsideEnd(log, segment, Long.parseLong(mark.group(2)));
      }
    }
    log.env.disk().delete(name, Disk.Lane.BULK, harmless -> {});
    return null;
  }

  /** Whether it will run the retirement of a dropped segment later, as that is its own. */
  boolean putsOff(Segment dropped, Runnable retire) {
    if (isReleased || dropped != segment) {
      return false;
    }
    retirement = retire;
    return true;
  }

  void tryAgain() {
    if (log.all().stream().noneMatch(SetAsideEnd::mayBeShort)) {
      release();
      return;
    }
    DiskFile file = log.env.disk().open(segment.name(), Disk.Lane.READ);
    file.read(offset, SegmentLoad.BLOCK_BYTES, bytes -> walk(), failure -> tryLater());
    file.close();
  }

  private void tryLater() {
    log.env.schedule(PAUSE_NANOS, this::tryAgain);
  }

  /** One that takes a copy in place of the entries has shelved its log until that is stored. */
  private static boolean mayBeShort(LoggedPartition partition) {
    return partition.isDamaged() || (partition.isShelved() && partition.exists());
  }

  private void walk() {
    Map<Integer, Long> ends = new HashMap<>();
    for (LoggedPartition partition : log.all()) {
      if (mayBeShort(partition)) {
        ends.merge(unshelved(partition.number), partition.lastIndex(), Math::min);
      }
    }
    Map<Integer, Map<EntryId, Entry>> found = new TreeMap<>();
    Scan scan = new Scan(log.salt);
    scan.onEntries =
        (number, entries) -> {
          for (Entry entry : entries) {
            if (entry.index() > ends.getOrDefault(number, Long.MAX_VALUE)) {
              found
                  .computeIfAbsent(number, absent -> new HashMap<>())
                  .put(new EntryId(entry.term(), entry.index()), entry);
            }
          }
        };
    Runnable then = () -> onWalked(scan, found);
    new SegmentWalk(log.env, segment.name(), segment.fileBytes, Long.MAX_VALUE, scan, then).start();
  }

  private void onWalked(Scan scan, Map<Integer, Map<EntryId, Entry>> found) {
    for (LoggedPartition partition : List.copyOf(log.all())) {
      int number = unshelved(partition.number);
      FoundPartition before = scan.partitions.get(number);
      if (mayBeShort(partition) && before != null) {
        restore(partition, before.shape, found.getOrDefault(number, Map.of()));
      }
    }
    // Its entries may go on from those of an earlier file that is still unread.
    if (scan.failedReads.stream().allMatch(place -> place.end() <= scan.manifestOffset)
        && log.setAside.stream()
            .allMatch(other -> other.isReleased || other.segment.number >= segment.number)) {
      release();
    } else {
      tryLater();
    }
  }

  /** A log that has since taken another course keeps that. */
  private void restore(LoggedPartition partition, Positions before, Map<EntryId, Entry> entries) {
    long end = partition.lastIndex();
    if (end < before.baseIndex()
        || end >= before.lastIndex()
        || before.termAt(end) != partition.termAt(end)) {
      return;
    }
    for (long index = end + 1; index <= before.lastIndex(); index++) {
      Entry entry = entries.get(new EntryId(before.termAt(index), index));
      if (entry == null) {
        break;
      }
      partition.append(entry);
    }
    if (partition.lastIndex() > end) {
      log.env.reached("log: an end that was set aside is restored");
      log.env.log(
          Environment.Level.INFO,
          "entries %d to %d of partition %d can be read again"
              .formatted(end + 1, partition.lastIndex(), unshelved(partition.number)));
      if (!partition.isShelved()) {
        log.listener.onEndRestored(partition.number);
      }
    }
  }

  /** What has made it needless must be durable first. */
  private void release() {
    log.writer.saveManifest(
        () -> {
          isReleased = true;
          log.env.disk().delete(markOf(segment.name(), offset), Disk.Lane.BULK, harmless -> {});
          if (retirement != null) {
            retirement.run();
          }
        });
  }

  private static int unshelved(int number) {
    return number & ~LoggedPartition.SHELF;
  }
}
