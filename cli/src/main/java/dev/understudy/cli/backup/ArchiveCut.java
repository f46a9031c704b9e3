package dev.understudy.cli.backup;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.Admissions;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.SystemCommand;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a restore stops in one partition's archive. Only writes count, since a node that has
 * just started may put any time on the entry that opens its term.
 */
final class ArchiveCut {
  /** Two primaries' times differ by less, unless a clock is wrong. */
  static final long SKEW_MILLIS = 1000;

  /** The same for the cluster's clock and the archiving machine's. */
  private static final long FOREIGN_SKEW_MILLIS = 60_000;

  private final int partition;
  private final long savedIndex;
  private final long atMillis;
  private final boolean keepsWrites;
  private long index;
  private long throughMillis;
  private byte[] schema;
  private boolean isWithinRestore;
  private @Nullable Entry firstLater;

  /** Without a time, it keeps every write. */
  ArchiveCut(SavedBackup backup, int partition, @Nullable Instant at) throws IOException {
    this.partition = partition;
    savedIndex = backup.position(partition).index();
    atMillis = at == null ? Long.MAX_VALUE : at.toEpochMilli();
    index = savedIndex;
    throughMillis = Math.min(atMillis, backup.usedThroughMillis());
    schema = backup.savedSchema(partition);
    backup.forEachArchived(partition, this::take);
    if (isWithinRestore) {
      throw withinRestore(partition);
    }
    keepsWrites = index > savedIndex;
    // Entries after the last write age the request ids, and an earlier release restored them too.
    index = at == null ? backup.lastIndex(partition) : index;
  }

  /** Leaves out an entry, and all later ones, since it needs one of another partition's that is. */
  void stopBefore(long entryIndex, long wallMillis) {
    if (entryIndex <= savedIndex) {
      throw new IllegalArgumentException(
          ("partition %d was saved with the effect of messages that other partitions would lack."
                  + " Choose a later time with --at, or leave it out")
              .formatted(partition));
    }
    index = entryIndex - 1;
    throughMillis = Math.min(throughMillis, wallMillis);
  }

  /** Whether any archived write is restored. */
  boolean keepsWrites() {
    return keepsWrites;
  }

  /** The last entry to restore. */
  long index() {
    return index;
  }

  /** Every write from before this time is at or before that entry. */
  long throughMillis() {
    return throughMillis;
  }

  /** What a service must be able to run, to read the rows as of that entry. */
  byte[] schema() {
    return schema;
  }

  private void take(Entry entry, Archive.Arrival arrival) {
    Write write = entry.write();
    Effect effect = entry.effect();
    if (effect == null ? write == null : effect.kind() != Effect.Kind.RAN) {
      return;
    }
    requireCredibleTime(entry, arrival);
    if (entry.wallMillis() > atMillis) {
      if (entry.index() <= savedIndex) {
        throw savedTooLate(partition, atMillis);
      }
      firstLater = firstLater == null ? entry : firstLater;
    } else if (firstLater != null) {
      if (firstLater.wallMillis() - entry.wallMillis() > SKEW_MILLIS) {
        throw wrongClock(
            "entry %d was logged at %s, and the later entry %d at %s"
                .formatted(firstLater.index(), timeOf(firstLater), entry.index(), timeOf(entry)));
      }
      throughMillis = Math.min(throughMillis, entry.wallMillis());
    } else if (entry.index() > savedIndex) {
      index = entry.index();
      schema = Admissions.newer(schema, arrival.schema());
      isWithinRestore =
          write != null && SystemCommand.in(write) instanceof RestoreStep step && !step.last();
    }
  }

  /** A wrong time on a partition's last writes shows only against the archive's own clock. */
  private void requireCredibleTime(Entry entry, Archive.Arrival arrival) {
    long logged = entry.wallMillis();
    long seen = Math.max(arrival.afterMillis(), Math.min(logged, arrival.byMillis()));
    if ((logged > atMillis) != (seen > atMillis) && Math.abs(logged - seen) > FOREIGN_SKEW_MILLIS) {
      throw wrongClock(
          "entry %d was logged at %s, and archived at about %s"
              .formatted(entry.index(), timeOf(entry), Instant.ofEpochMilli(seen)));
    }
  }

  static IllegalArgumentException withinRestore(int partition) {
    return new IllegalArgumentException(
        ("partition %d was itself being restored at that point of the backup. Choose another time"
                + " with --at, or use the backup that it was restored from")
            .formatted(partition));
  }

  static IllegalArgumentException savedTooLate(int partition, long atMillis) {
    return new IllegalArgumentException(
        "partition %d was saved after %s. Choose a time after the backup had finished"
            .formatted(partition, Instant.ofEpochMilli(atMillis)));
  }

  private IllegalArgumentException wrongClock(String evidence) {
    return new IllegalArgumentException(
        ("a clock was wrong, so partition %d cannot be cut at %s: %s. Choose a time that does not"
                + " lie between those, or leave out --at")
            .formatted(partition, Instant.ofEpochMilli(atMillis), evidence));
  }

  private static Instant timeOf(Entry entry) {
    return Instant.ofEpochMilli(entry.wallMillis());
  }
}
