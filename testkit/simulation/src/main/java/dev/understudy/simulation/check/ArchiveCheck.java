package dev.understudy.simulation.check;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Section;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * An archive holds the committed entries once and in order, reaches as far as it says, and keeps
 * up. Each backup of a partition is the one before with the archived entries between them.
 */
public final class ArchiveCheck {
  private static final String RULE = "backup";

  /** As long as a partition may take to serve again. */
  private static final int MOST_SECONDS_BEHIND = 15;

  private final List<Followed> partitions = new ArrayList<>();
  private final Map<Integer, OfStream> streams = new HashMap<>();
  private final Checkers checkers;
  private final Verdicts verdicts;

  private static final class OfStream {
    final Set<EntryId> applied = new HashSet<>();
    final List<Entry> unsettled = new ArrayList<>();
    EntryId committed = EntryId.START;
  }

  private static final class Followed {
    final TreeMap<Long, Entry> archived = new TreeMap<>();

    /** By index, in every history that the partition has had. */
    final Map<Long, Set<Long>> appliedTerms = new HashMap<>();

    final TreeMap<Long, EntryId> committedByNanos = new TreeMap<>();
    final TreeSet<EntryId> writes =
        new TreeSet<>(Comparator.comparingLong(EntryId::index).thenComparingLong(EntryId::term));

    /** Writes that it lacked at a time which it claimed. Only a recovery can excuse that. */
    final Set<EntryId> passedOver = new LinkedHashSet<>();

    /** The entries that follow a copy, and not the entry that was archived before them. */
    final Set<EntryId> afterCopies = new HashSet<>();

    final List<SavedState> backups = new ArrayList<>();
    long lastIndex;
    long throughNanos;

    boolean isBroken;
    boolean endsInACopy;
  }

  public ArchiveCheck(int count, Checkers checkers, Verdicts verdicts) {
    this.checkers = checkers;
    this.verdicts = verdicts;
    Stream.generate(Followed::new).limit(count).forEach(partitions::add);
  }

  public void onCommitted(int partition, EntryId entry, long nanos) {
    partitions.get(partition).committedByNanos.put(nanos, entry);
  }

  public void onStreamCommitted(int stream, EntryId entry, long nanos) {
    OfStream of = streams.computeIfAbsent(stream, absent -> new OfStream());
    of.committed = entry;
    settle(of, nanos);
  }

  public void onStreamApplied(int stream, Entry entry, long nanos) {
    OfStream of = streams.computeIfAbsent(stream, absent -> new OfStream());
    if (of.applied.add(idOf(entry))) {
      of.unsettled.add(entry);
      settle(of, nanos);
    }
  }

  /** A write is answered once its entry is both. A successor applies some before it may answer. */
  private void settle(OfStream of, long nanos) {
    for (Iterator<Entry> all = of.unsettled.iterator(); all.hasNext(); ) {
      Entry entry = all.next();
      if (entry.index() <= of.committed.index() && entry.term() <= of.committed.term()) {
        all.remove();
        for (Section section : entry.sections()) {
          onCommitted(
              section.partition(), new EntryId(entry.term(), section.run().lastIndex()), nanos);
        }
      }
    }
  }

  public void onApplied(int partition, Entry entry) {
    partitions
        .get(partition)
        .appliedTerms
        .computeIfAbsent(entry.index(), index -> new HashSet<>())
        .add(entry.term());
    if (!entry.writes().isEmpty()) {
      partitions.get(partition).writes.add(idOf(entry));
    }
  }

  public void onArchived(int partition, Entries run) {
    Followed followed = partitions.get(partition);
    if (run.firstIndex() != followed.lastIndex + 1) {
      verdicts.broken(
          RULE,
          partition,
          "entry %d was archived after entry %d".formatted(run.firstIndex(), followed.lastIndex));
    }
    LogMessage.entriesOf(run).forEach(entry -> followed.archived.put(entry.index(), entry));
    if (followed.endsInACopy) {
      followed.afterCopies.add(idOf(LogMessage.entriesOf(run).get(0)));
    }
    followed.endsInACopy = false;
    followed.lastIndex = run.lastIndex();
  }

  /** The archive goes on from a copy at that index. */
  public void onGap(int partition, long index) {
    partitions.get(partition).lastIndex = index;
    partitions.get(partition).endsInACopy = true;
  }

  public void onCaughtUp(int partition, long nanos) {
    Followed followed = partitions.get(partition);
    followed.throughNanos = nanos;
    followed.isBroken = false;

    Map.Entry<Long, EntryId> committed = followed.committedByNanos.lowerEntry(nanos);
    if (committed != null) {
      followed.writes.tailSet(new EntryId(0, followed.lastIndex + 1)).stream()
          .takeWhile(write -> write.index() <= committed.getValue().index())
          .filter(write -> write.term() <= committed.getValue().term())
          .forEach(followed.passedOver::add);
    }
  }

  public void onBroken(int partition, LogTail.Break cause) {
    partitions.get(partition).isBroken = true;
    Config config = checkers.configurations().of(partition);
    // A recovery ends an archive.
    if (cause == LogTail.Break.FORKED && (config == null || config.forcedAt() == 0)) {
      report(partition, "the archive was told of another history");
    }
  }

  public void onSaved(int partition, SavedState saved) {
    partitions.get(partition).backups.add(saved);
  }

  /** Returns how many backups could be compared. */
  public int onEnd() {
    int compared = 0;
    for (int partition = 0; partition < partitions.size(); partition++) {
      int at = partition;
      Followed followed = partitions.get(partition);
      for (Entry entry : followed.archived.values()) {
        Entry before = followed.archived.get(entry.index() - 1);
        if (before != null
            && !followed.afterCopies.contains(idOf(entry))
            && !survives(partition, before)
            && survives(partition, entry)) {
          report(partition, "the archive joins two histories at entry " + entry.index());
        } else if (!followed
            .appliedTerms
            .getOrDefault(entry.index(), Set.of(entry.term()))
            .contains(entry.term())) {
          report(
              partition, "the archive has another entry " + entry.index() + " than the replicas");
        }
      }
      followed.passedOver.stream()
          .filter(write -> checkers.survives(at, write))
          .findFirst()
          .ifPresent(
              write ->
                  report(
                      at,
                      "the archive claims a time by which write %d was committed, and lacks it"
                          .formatted(write.index())));
      long busySeconds =
          followed.committedByNanos.tailMap(followed.throughNanos).keySet().stream()
              .map(nanos -> nanos / SECOND)
              .distinct()
              .count();
      if (!followed.isBroken && busySeconds > MOST_SECONDS_BEHIND) {
        report(partition, "the archive has stood still through " + busySeconds + " s of commits");
      }
      compared += rollForward(partition, followed);
    }
    return compared;
  }

  private int rollForward(int partition, Followed followed) {
    int compared = 0;
    followed.backups.sort(Comparator.comparingLong(saved -> saved.position.index()));
    SavedState before = SavedState.EMPTY;
    for (SavedState saved : followed.backups) {
      if (saved.position.index() > followed.lastIndex || checkers.hasExcusedLoss(partition)) {
        break;
      } else if (saved.position.index() > 0 && !checkers.survives(partition, saved.id())) {
        continue;
      }
      Collection<Entry> between =
          followed
              .archived
              .subMap(before.position.index(), false, saved.position.index(), true)
              .values();
      if (between.size() < saved.position.index() - before.position.index()
          || !between.stream().allMatch(entry -> survives(partition, entry))) {
        before = saved;
        continue;
      }
      if (!saved.follows(before, between)) {
        report(
            partition,
            "the backup at entry %d is not that at entry %d with the archive between"
                .formatted(saved.position.index(), before.position.index()));
      }
      before = saved.position.index() == 0 ? before : saved;
      compared++;
    }
    return compared;
  }

  private void report(int partition, String text) {
    if (!checkers.hasExcusedLoss(partition)) {
      verdicts.broken(RULE, partition, text);
    }
  }

  private boolean survives(int partition, Entry entry) {
    return checkers.survives(partition, idOf(entry));
  }

  private static EntryId idOf(Entry entry) {
    return new EntryId(entry.term(), entry.index());
  }
}
