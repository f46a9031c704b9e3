package dev.understudy.raft;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the log file up with the log and promises in memory, one write at a time, without making
 * anyone wait. The file is written afresh at start-up, after a snapshot and after any failure, so
 * nothing rests on bytes that were only read or whose sync failed.
 */
final class LogWriter {
  static final String FILE = "raft-log";

  private static final long BATCH_BYTES = 2 << 20;
  private static final long SLACK_BYTES = 8 << 20;
  private static final long STALL_NANOS = 1_000_000_000;
  private static final long LONGEST_STALL_NANOS = 3_000_000_000L;
  private static final long SLOW_NANOS = 50_000_000;
  private static final long RETRY_NANOS = 250_000_000;
  private static final int KEPT_MARKS = 2 * RaftOptions.MAX_MANAGERS;

  private final Environment env;
  private final RaftLog log;
  private final Runnable onSynced;
  private final List<DiskMark> witnessed;
  private Promises promises;
  private LogOrigin lineage;
  private RaftSnapshot snapshot;
  private long sequence;
  private @Nullable Promises syncedPromises;
  private long syncedSequence;
  private long writtenIndex;
  private long durableIndex;
  private @Nullable DiskFile file;
  private long fileBytes;
  private long rewriteAtBytes;
  private boolean changed;
  private boolean marksChanged;
  private boolean writeDue;
  private boolean failing;
  private long writingSinceNanos;
  private long lastSyncNanos;

  LogWriter(Environment env, RaftRecovery.Result recovered, long boot, Runnable onSynced) {
    this.env = env;
    this.log = recovered.log();
    this.onSynced = onSynced;
    this.witnessed = new ArrayList<>(recovered.witnessed());
    this.promises = recovered.promises();
    this.lineage = recovered.lineage().inBoot(boot);
    this.snapshot = recovered.snapshot();
    this.sequence = recovered.sequence();
    requestWrite();
  }

  Promises promises() {
    return promises;
  }

  boolean arePromisesSynced() {
    return promises.equals(syncedPromises);
  }

  long syncedSequence() {
    return syncedSequence;
  }

  /** Names the disk id that was synced, which need not be the current one. */
  DiskMark syncedMark() {
    long disk = syncedPromises == null ? 0 : syncedPromises.disk();
    return new DiskMark(disk, lineage.boot(), syncedSequence);
  }

  LogOrigin lineage() {
    return lineage;
  }

  void setLineage(LogOrigin next) {
    if (!next.equals(lineage)) {
      lineage = next;
      noteChange();
    }
  }

  long durableIndex() {
    return durableIndex;
  }

  /** How long a write takes, going by the last and by the one under way. At most a second. */
  long syncNanos() {
    long runningNanos = writingSinceNanos == 0 ? 0 : env.nanos() - writingSinceNanos;
    return Math.min(Math.max(lastSyncNanos, runningNanos), STALL_NANOS);
  }

  /**
   * False while writes fail, or one has taken too long. A disk that is steadily slow has not
   * stopped, or managers that all had one would pass the leadership round for ever.
   */
  boolean isHealthy() {
    long limitNanos = Math.max(STALL_NANOS, Math.min(lastSyncNanos * 3 / 2, LONGEST_STALL_NANOS));
    return !failing && (writingSinceNanos == 0 || env.nanos() - writingSinceNanos < limitNanos);
  }

  void promise(Promises next) {
    if (!next.equals(promises)) {
      promises = next;
      noteChange();
    }
  }

  void append(LogEntry entry) {
    log.append(entry);
    noteChange();
  }

  void truncateAfter(long index) {
    log.truncateAfter(index);
    writtenIndex = Math.min(writtenIndex, index);
    durableIndex = Math.min(durableIndex, index);
  }

  /** Goes on from a snapshot that is durable, keeping the later entries if they follow from it. */
  void rebase(RaftSnapshot durable) {
    if (log.contains(durable.index(), durable.term())) {
      // One generation stays in memory, so that a follower slightly behind needs no snapshot.
      log.compactThrough(snapshot.index());
      log.commitThrough(durable.index());
    } else {
      restartAt(durable);
    }
    snapshot = durable;
    rewriteAtBytes = 0;
    noteChange();
  }

  /** Forgets every entry. The file is replaced whole, with whatever else this turn changes. */
  void restartAt(RaftSnapshot durable) {
    log.restartAt(durable);
    writtenIndex = 0;
    durableIndex = 0;
    snapshot = durable;
    rewriteAtBytes = 0;
    noteChange();
  }

  @Nullable DiskMark markOf(long disk) {
    for (DiskMark mark : witnessed) {
      if (mark.disk() == disk) {
        return mark;
      }
    }
    return null;
  }

  /** Remembers another manager's mark, to be stored with the next write or {@link #saveMarks}. */
  void witness(Envelope.Sender from) {
    DiskMark mark = from.mark();
    DiskMark known = markOf(mark.disk());
    // What earlier runs synced says nothing against a manager that has been confirmed since.
    boolean voided = known != null && from.sure() && known.boot() != mark.boot();
    if (mark.sequence() > (known == null || voided ? 0 : known.sequence())) {
      witnessed.remove(known);
      witnessed.add(mark);
      if (witnessed.size() > KEPT_MARKS) {
        witnessed.remove(0);
      }
      marksChanged = true;
    }
  }

  void saveMarks() {
    // On a slow disk this write would double the wait of the next that matters.
    if (marksChanged && lastSyncNanos < SLOW_NANOS) {
      requestWrite();
    }
  }

  private void noteChange() {
    changed = true;
    requestWrite();
  }

  private void requestWrite() {
    if (!writeDue) {
      writeDue = true;
      env.atEndOfTurn(this::write);
    }
  }

  private void write() {
    // Storing marks is no change of our own, or two managers would witness each other for ever.
    sequence += changed ? 1 : 0;
    changed = false;
    marksChanged = false;
    writingSinceNanos = env.nanos();
    if (file == null || fileBytes >= rewriteAtBytes) {
      rewrite();
      return;
    }
    LogBatch batch = nextBatch(false);
    byte[] frame = Frame.encode(LogBatch.CODEC, batch, fileBytes);
    file.writeAndSync(
        fileBytes,
        frame,
        frame.length,
        failure -> {
          if (failure == null) {
            onWritten(batch);
          } else {
            onFailed(failure);
          }
        });
    fileBytes += frame.length;
  }

  private LogBatch nextBatch(boolean wholeFile) {
    long previous = writtenIndex;
    List<LogEntry> entries = log.after(previous, BATCH_BYTES);
    writtenIndex += entries.size();
    return new LogBatch(
        promises,
        sequence,
        List.copyOf(witnessed),
        Math.min(log.commitIndex(), writtenIndex),
        previous,
        log.termAt(previous),
        entries,
        wholeFile && writtenIndex < log.lastIndex(),
        lineage);
  }

  private void rewrite() {
    closeFile();
    rewriteAtBytes = 2 * log.weightBetween(snapshot.index(), log.lastIndex()) + SLACK_BYTES;
    writtenIndex = snapshot.index();
    ArrayDeque<LogBatch> batches = new ArrayDeque<>();
    do {
      batches.add(nextBatch(true));
    } while (batches.getLast().continued());
    fill(new NewFile(env, FILE, Disk.Lane.LOG, this::onFailed), batches);
  }

  private void fill(NewFile fresh, ArrayDeque<LogBatch> batches) {
    LogBatch batch = batches.remove();
    fresh.append(
        Frame.encode(LogBatch.CODEC, batch, fresh.length()),
        () -> {
          writingSinceNanos = env.nanos();
          if (batch.continued()) {
            fill(fresh, batches);
            return;
          }
          fresh.commit(
              opened -> {
                file = opened;
                fileBytes = fresh.length();
                onWritten(batch);
              });
        });
  }

  private void onWritten(LogBatch batch) {
    if (failing) {
      env.log(Environment.Level.INFO, "the manager's disk works again");
    }
    failing = false;
    lastSyncNanos = env.nanos() - writingSinceNanos;
    writingSinceNanos = 0;
    syncedPromises = batch.promises();
    syncedSequence = batch.sequence();
    durableIndex = writtenIndex;
    writeDue = false;
    if (changed || writtenIndex < log.lastIndex()) {
      noteChange();
    }
    onSynced.run();
  }

  private void onFailed(IOException failure) {
    if (!failing) {
      env.log(Environment.Level.ALARM, "cannot write the manager's log: " + failure.getMessage());
    }
    env.reached("raft: log write failed");
    failing = true;
    closeFile();
    env.schedule(RETRY_NANOS, this::write);
  }

  private void closeFile() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
