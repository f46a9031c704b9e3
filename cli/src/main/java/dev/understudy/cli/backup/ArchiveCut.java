package dev.understudy.cli.backup;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.ids.Restoration;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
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

  private long index;
  private long coveredIndex;
  private long throughMillis;
  private byte[] schema;

  /** Null unless a restored entry closes or opens the partition. */
  private @Nullable Boolean isLoading;

  private @Nullable Entry firstLater;

  /**
   * Without a time, it keeps every write. It shows the archived entries that come before the cut.
   */
  ArchiveCut(SavedBackup backup, int partition, @Nullable Instant at, Consumer<Entry> restored)
      throws IOException {
    this.partition = partition;
    savedIndex = backup.position(partition).index();
    atMillis = at == null ? Long.MAX_VALUE : at.toEpochMilli();
    index = savedIndex;
    throughMillis = Math.min(atMillis, backup.usedThroughMillis());
    schema = backup.savedSchema(partition);
    backup.forEachArchived(
        partition,
        (entry, arrival) -> {
          take(entry, arrival);
          if (firstLater == null) {
            restored.accept(entry);
          }
        });
    coveredIndex = firstLater == null ? backup.lastIndex(partition) : firstLater.index() - 1;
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
    coveredIndex = index;
    throughMillis = Math.min(throughMillis, wallMillis);
  }

  /** Refuses rows that a restore or a standby was still loading, given how they were saved. */
  void requireWhole(boolean wasSavedLoading) {
    if (isLoading == null ? wasSavedLoading : isLoading) {
      throw new IllegalArgumentException(
          ("partition %d was itself being restored, or was a standby's, at that point of the backup. Choose another time"
                  + " with --at, or use a backup of the cluster that its rows came from")
              .formatted(partition));
    }
  }

  /** Nothing ran between the last entry to restore and this one, so the rows are as of either. */
  long coveredIndex() {
    return coveredIndex;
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
      if (arrival.byMillis() <= atMillis && entry.wallMillis() - arrival.byMillis() > SKEW_MILLIS) {
        // By the archive's clock it came earlier, and nothing tells which clock was right.
        throughMillis = Math.min(throughMillis, arrival.afterMillis());
      }
    } else if (firstLater != null) {
      if (firstLater.wallMillis() - entry.wallMillis() > SKEW_MILLIS) {
        throw wrongClock(
            "entry %d was logged at %s, and the later entry %d at %s"
                .formatted(firstLater.index(), timeOf(firstLater), entry.index(), timeOf(entry)));
      }
      throughMillis = Math.min(throughMillis, entry.wallMillis());
    } else if (entry.index() > savedIndex) {
      index = entry.index();
      schema = UpgradeRules.newer(schema, arrival.schema());
      Restoration.Stage stage = RoleChanges.stageAfter(entry);
      if (stage != null) {
        isLoading = stage == Restoration.Stage.LOADING;
      }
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
