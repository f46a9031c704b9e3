package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.Sequel;
import dev.understudy.state.machine.Position;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * An archive holds the committed entries once and in order, reaches as far as it says, and keeps
 * up. Each backup of a partition is the one before with the archived entries between them.
 */
public final class ArchiveCheck {
  private static final String RULE = "backup";
  private static final long SECOND = 1_000_000_000;

  /** As long as a partition may take to serve again. */
  private static final int MOST_SECONDS_BEHIND = 15;

  private final List<Followed> partitions = new ArrayList<>();
  private final Checkers checkers;
  private final Verdicts verdicts;

  /** A partition's rows, in a form that compares. */
  public static final class Table implements Sequel.RowTaker {
    private final Map<List<ByteBuffer>, ByteBuffer> rows = new HashMap<>();

    @Override
    public void accept(byte[] group, byte[] key, byte[] value) {
      rows.put(List.of(ByteBuffer.wrap(group), ByteBuffer.wrap(key)), ByteBuffer.wrap(value));
    }
  }

  public record Saved(Position position, Table table, byte[] ids) {}

  private static final class Followed {
    final TreeMap<Long, Entry> archived = new TreeMap<>();
    final Map<Long, Long> appliedTerms = new HashMap<>();
    final TreeMap<Long, Long> committedByNanos = new TreeMap<>();
    final TreeSet<Long> writeIndexes = new TreeSet<>();
    final List<Saved> backups = new ArrayList<>();
    long lastIndex;
    long throughNanos;

    boolean isBroken;
  }

  public ArchiveCheck(int count, Checkers checkers, Verdicts verdicts) {
    this.checkers = checkers;
    this.verdicts = verdicts;
    Stream.generate(Followed::new).limit(count).forEach(partitions::add);
  }

  public void onCommitted(int partition, long index, long nanos) {
    partitions.get(partition).committedByNanos.merge(nanos, index, Math::max);
  }

  public void onApplied(int partition, Entry entry) {
    partitions.get(partition).appliedTerms.put(entry.index(), entry.term());
    if (!entry.writes().isEmpty()) {
      partitions.get(partition).writeIndexes.add(entry.index());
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
    followed.lastIndex = run.lastIndex();
  }

  /** The archive goes on from a copy at that index. */
  public void onGap(int partition, long index) {
    partitions.get(partition).lastIndex = index;
  }

  public void onCaughtUp(int partition, long nanos) {
    Followed followed = partitions.get(partition);
    followed.throughNanos = nanos;
    followed.isBroken = false;

    Map.Entry<Long, Long> committed = followed.committedByNanos.lowerEntry(nanos);
    Long firstMissing = followed.writeIndexes.higher(followed.lastIndex);
    if (committed != null && firstMissing != null && firstMissing <= committed.getValue()) {
      report(
          partition,
          "the archive claims a time by which write %d was committed, and lacks it"
              .formatted(firstMissing));
    }
  }

  public void onBroken(int partition, LogTail.Break cause) {
    partitions.get(partition).isBroken = true;
    if (cause == LogTail.Break.FORKED) {
      report(partition, "the archive was told of another history");
    }
  }

  public void onSaved(int partition, Saved saved) {
    partitions.get(partition).backups.add(saved);
  }

  /** Returns how many backups could be compared. */
  public int onEnd() {
    int compared = 0;
    for (int partition = 0; partition < partitions.size(); partition++) {
      Followed followed = partitions.get(partition);
      for (Entry entry : followed.archived.values()) {
        if (followed.appliedTerms.getOrDefault(entry.index(), entry.term()) != entry.term()) {
          report(
              partition, "the archive has another entry " + entry.index() + " than the replicas");
        }
      }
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

  @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
  private int rollForward(int partition, Followed followed) {
    int compared = 0;
    followed.backups.sort(Comparator.comparingLong(saved -> saved.position.index()));
    Saved before = new Saved(Position.EMPTY, new Table(), new byte[0]);
    for (Saved saved : followed.backups) {
      if (saved.position.index() > followed.lastIndex || hasLostWrites(partition)) {
        break;
      }
      Collection<Entry> between =
          followed
              .archived
              .subMap(before.position.index(), false, saved.position.index(), true)
              .values();
      if (between.size() < saved.position.index() - before.position.index()) {
        before = saved;
        continue;
      }
      Sequel sequel = new Sequel(before.position, before.ids);
      between.forEach(sequel::apply);
      Table rolled = new Table();
      Sequel.RowTaker kept = sequel.kept(rolled);
      before.table.rows.forEach(
          (at, value) -> kept.accept(at.get(0).array(), at.get(1).array(), value.array()));
      sequel.giveNewRows(rolled);
      if (!rolled.rows.equals(saved.table.rows) || !Arrays.equals(sequel.ids(), saved.ids)) {
        report(
            partition,
            "the backup at entry %d is not that at entry %d with the archive between"
                .formatted(saved.position.index(), before.position.index()));
      }
      before = saved;
      compared++;
    }
    return compared;
  }

  private void report(int partition, String text) {
    if (!hasLostWrites(partition)) {
      verdicts.broken(RULE, partition, text);
    }
  }

  /** The archive may then hold a history that the cluster has given up. */
  private boolean hasLostWrites(int partition) {
    Config config = checkers.configurations().of(partition);
    return checkers.hasExcusedLoss(partition) || (config != null && config.forcedAt() != 0);
  }
}
