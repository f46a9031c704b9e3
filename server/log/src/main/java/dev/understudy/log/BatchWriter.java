package dev.understudy.log;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Everything that changed goes into one batch, with one write and one sync, and one
 * batch is under way at a time. So only the very last batch can be torn. Entries for which a batch
 * has no room go first in the next.
 */
final class BatchWriter {
  /** After this long without a batch, an empty one proves that the last was synced. */
  private static final long CONFIRM_NANOS = 100_000_000;

  /** A manifest is repeated after this many times its size, which confines damage. */
  private static final int MANIFEST_SPACING = 64;

  private static final int HINTED_PARTITIONS = 64;
  private static final int KEPT_BUFFER_BYTES = 4 << 20;
  private static final int SPARE_BYTES = 64 << 10;

  /**
   * Entries this long are written from where they lie. Java 17 never moves them, so among many a
   * small heap has no gap for an array of several.
   */
  private static final int SHARED_BYTES = 512 << 10;

  final CommitPoints commitPoints;
  private final SharedLog log;
  private final Environment env;
  private final long salt;
  private final CRC32C crc = new CRC32C();
  private final Runnable flushTask = this::flushAtEndOfTurn;
  private Encoder out = Encoder.sharing(256, SHARED_BYTES);
  private Changes waiting = new Changes();
  private @Nullable Changes writing;
  private Batch.Footprint previous = new Batch.Footprint(true, new int[0]);
  private boolean flushDue;
  private boolean backingOff;
  private boolean confirmationDue;
  private long sequence;
  private long position;

  /** The highest position in any batch. A failed batch may lie on the disk, so none is reused. */
  private long issuedPosition;

  /** Null until the log is told to stop. */
  private @Nullable List<Runnable> whenStopped;

  private boolean stopped;
  private long address;
  private long fullBytes;
  private long manifestBytes;
  private long bytesSinceManifest;
  private long lastStartNanos;
  private long syncNanos;

  /** What goes into one batch. */
  private static final class Changes {
    final List<LoggedPartition> partitions = new ArrayList<>();
    final List<Carry> carries = new ArrayList<>();
    final List<Runnable> whenDurable = new ArrayList<>();
    boolean manifest;

    boolean movesPosition;
    boolean endsLog;
    long bytes;

    /** The part of those that is not {@link #SHARED_BYTES shared}. */
    long copiedBytes;

    /** When the first change came, or 0 if there is none. */
    long sinceNanos;
  }

  /** Consecutive entries that are written again, so that their old segment can go. */
  private record Carry(
      LoggedPartition partition, int cuts, List<Entry> entries, SectionIndex moved) {}

  BatchWriter(SharedLog log, long salt, long sequence, long position) {
    this.log = log;
    this.env = log.env;
    this.salt = salt;
    this.sequence = sequence;
    this.position = position;
    issuedPosition = position;
    commitPoints = new CommitPoints(env, this::wake);
  }

  long position() {
    return position;
  }

  long syncNanos() {
    return syncNanos;
  }

  long unsyncedBytes() {
    return waiting.bytes + (writing == null ? 0 : writing.bytes);
  }

  long stalledNanos() {
    long since = writing == null ? waiting.sinceNanos : writing.sinceNanos;
    return since == 0 ? 0 : Math.max(1, env.nanos() - since);
  }

  void onChange(LoggedPartition partition, long bytes) {
    waiting.bytes += bytes;
    waiting.copiedBytes += bytes < SHARED_BYTES ? bytes : 0;
    if (!partition.queued) {
      partition.queued = true;
      waiting.partitions.add(partition);
      waiting.movesPosition = true;
      wake();
    }
  }

  /** Stores a manifest, and with it every partition's base. */
  void saveManifest(Runnable done) {
    waiting.manifest = true;
    waiting.whenDurable.add(done);
    wake();
  }

  /** Makes the next batch count as a change, which an image of the disk must not lack. */
  void movePosition() {
    waiting.movesPosition = true;
  }

  /** Makes the next batch the last, with a clean-stop record. */
  void stop(Runnable done) {
    if (stopped) {
      env.schedule(0, done);
      return;
    }
    if (whenStopped == null) {
      whenStopped = new ArrayList<>();
    }
    whenStopped.add(done);
    wake();
  }

  /** Stores durable entries again. Whether they then lie in the new place is not promised. */
  void carry(LoggedPartition partition, List<Entry> entries, Runnable done) {
    waiting.carries.add(
        new Carry(partition, partition.cuts, entries, new SectionIndex(log.sparePages)));
    waiting.whenDurable.add(done);
    wake();
  }

  /** Starts a batch if there is something to write and nothing in the way. */
  void flush() {
    if (writing != null || backingOff || stopped || waiting.sinceNanos == 0) {
      return;
    }
    Changes changes = waiting;
    long expectedBytes =
        Math.min(changes.bytes, log.bufferBytes()) + (changes.manifest ? manifestBytes : 0);
    if (log.segments.rollFor(expectedBytes, 8 * manifestBytes)) {
      changes.manifest = true;
      Segment segment = log.segments.newest();
      changes.whenDurable.add(() -> log.onRolled(segment));
    }
    // Without a manifest no old segment can go, which may be what the next one waits for.
    if (log.segments.isWritable()
        && (changes.manifest || whenStopped != null || !log.segments.isNewestOverlong())) {
      writing = changes;
      waiting = new Changes();
      makeRoomFor(changes);
      encode(changes);
      lastStartNanos = env.nanos();
      log.segments.append(out, salt, failure -> onWritten(changes, failure));
    }
  }

  int heldBytes() {
    return out.array().length;
  }

  boolean isFull() {
    return out.wholeLength() >= fullBytes;
  }

  /**
   * Adds a section to the batch that is being encoded, notes where it will lie, and returns its
   * last index.
   */
  long putSection(
      int partition, long first, long last, LongFunction<Entries> runs, SectionIndex index) {
    int start = out.putByte(Batch.ENTRIES).wholeLength();
    long through = Section.write(out, crc, partition, first, last, runs) - 1;
    index.add(first, through, address + start, out.wholeLength() - start);
    return through;
  }

  void putShape(LoggedPartition partition) {
    partition.encodeShape(out.putByte(Batch.SHAPE));
  }

  /** Has a batch written, even an empty one. */
  void wake() {
    if (waiting.sinceNanos == 0) {
      waiting.sinceNanos = env.nanos();
      if (writing == null && !flushDue) {
        flushDue = true;
        env.lastInTurn(flushTask);
      }
    }
  }

  private void flushAtEndOfTurn() {
    flushDue = false;
    flush();
  }

  /** Growing by doubling would need up to three times the batch at once. */
  private void makeRoomFor(Changes changes) {
    long carriedBytes = 0;
    for (Carry carry : changes.carries) {
      carriedBytes += carry.entries.stream().mapToLong(Entry::weightBytes).sum();
    }
    long entryBytes = Math.min(changes.copiedBytes, log.bufferBytes() + SHARED_BYTES);
    // A large buffer is not kept, so room that goes unused would be made anew for every sync.
    long shapeBytes = needsManifest(changes) ? 2 * manifestBytes : 0;
    long bytes = entryBytes + carriedBytes + shapeBytes + SPARE_BYTES;
    if (bytes > Math.max(heldBytes(), KEPT_BUFFER_BYTES / 4)) {
      out = Encoder.sharing(Math.toIntExact(bytes), SHARED_BYTES);
    }
  }

  /** A manifest with news is repeated at once, so that no one batch holds the only copy. */
  private boolean needsManifest(Changes changes) {
    return changes.manifest
        || previous.everything()
        || bytesSinceManifest > MANIFEST_SPACING * manifestBytes;
  }

  private void encode(Changes changes) {
    Segment segment = log.segments.newest();
    address = segment.start + segment.usedBytes;
    boolean withManifest = needsManifest(changes);
    out.clear();
    issuedPosition += changes.movesPosition ? 1 : 0;
    Batch.begin(out, salt, segment.number, ++sequence, issuedPosition, previous);
    for (Carry carry : changes.carries) {
      if (carry.cuts == carry.partition.cuts) {
        for (Entries run : Entries.of(carry.entries)) {
          putSection(
              carry.partition.number, run.firstIndex(), run.lastIndex(), any -> run, carry.moved);
        }
      }
    }
    int[] changed = putPartitions(changes, withManifest);
    if (withManifest) {
      putManifest(segment);
    }
    commitPoints.putDue(out);
    changes.endsLog = whenStopped != null;
    if (changes.endsLog) {
      Proof.CODEC.encode(log.proofs.through(position), out.putByte(Batch.STOPPED));
    }
    Batch.finish(out);
    bytesSinceManifest += out.wholeLength();
    previous = new Batch.Footprint(changes.manifest, changed);
  }

  /** Returns their numbers. */
  private int[] putPartitions(Changes changes, boolean withManifest) {
    boolean isShort = changes.partitions.size() > 1 && env.rarely("log: a short batch");
    fullBytes = out.wholeLength() + (isShort ? 1 : log.bufferBytes());
    List<LoggedPartition> served = new ArrayList<>(0);
    int[] changed = new int[changes.partitions.size()];
    for (int i = 0; i < changed.length; i++) {
      LoggedPartition partition = changes.partitions.get(i);
      boolean hadRoom = !isFull();
      partition.queued = false;
      partition.writeChanges(this, withManifest);
      changed[i] = partition.number;
      if (!hadRoom) {
        putOffRest(partition, changes);
      } else if (isFull()) {
        served.add(partition);
      }
    }
    // The one that filled this batch must not fill every batch.
    served.forEach(partition -> putOffRest(partition, changes));
    // What a partition has put off was counted as one entry.
    waiting.copiedBytes = Math.min(waiting.bytes, Math.max(0, changes.copiedBytes - out.length()));
    return changed;
  }

  private void putOffRest(LoggedPartition partition, Changes changes) {
    long bytes = partition.unwrittenBytes();
    if (bytes > 0) {
      changes.bytes -= bytes;
      onChange(partition, bytes);
    }
  }

  private void putManifest(Segment segment) {
    int start = out.length();
    LogManifest.CODEC.encode(log.manifest(segment.fileBytes), out.putByte(Batch.MANIFEST));
    if (log.epoch() > 0) {
      out.putByte(Batch.EPOCH).putVar(log.epoch());
    }
    List<LoggedPartition> all = log.all();
    for (int i = 0; i < all.size(); i++) {
      log.walk.before(all, i, LoggedPartition::warmShape);
      LoggedPartition partition = all.get(i);
      if (partition.exists()) {
        putShape(partition);
        CommitPoints.put(partition, out);
      }
    }
    if (!log.knownDamage.places().isEmpty()) {
      Damage.Known.CODEC.encode(log.knownDamage, out.putByte(Batch.KNOWN_DAMAGE));
    }
    manifestBytes = (long) out.length() - start;
    bytesSinceManifest = 0;
  }

  private void onWritten(Changes changes, @Nullable IOException failure) {
    writing = null;
    if (heldBytes() > KEPT_BUFFER_BYTES) {
      out = Encoder.sharing(256, SHARED_BYTES);
    }
    out.clear();
    if (failure != null) {
      retryLater(changes);
      return;
    }
    if (changes.endsLog) {
      stopped = true;
      log.observer.onStopped();
      Objects.requireNonNull(whenStopped).forEach(Runnable::run);
      return;
    }
    long took = env.nanos() - lastStartNanos;
    syncNanos += syncNanos == 0 ? took : (took - syncNanos) / 8;
    position = issuedPosition;
    log.proofs.onSynced(position);
    changes.partitions.forEach(LoggedPartition::onWritten);
    for (Carry carry : changes.carries) {
      carry.partition.onCarried(carry.moved, carry.cuts);
    }
    // The disk works on the next batch while the listeners work on this one.
    flush();
    reportDurable(changes.partitions);
    changes.whenDurable.forEach(Runnable::run);
    log.limitCache();
    confirmLater(CONFIRM_NANOS);
  }

  private void reportDurable(List<LoggedPartition> partitions) {
    for (int from = 0; from < partitions.size(); from += HINTED_PARTITIONS) {
      List<LoggedPartition> some =
          partitions.subList(from, Math.min(partitions.size(), from + HINTED_PARTITIONS));
      int[] numbers = new int[some.size()];
      Arrays.setAll(numbers, i -> some.get(i).number);
      log.listener.expectDurable(numbers);
      some.forEach(log::reportDurable);
    }
  }

  /** Puts a failed batch back in front of what has come since. */
  private void retryLater(Changes failed) {
    for (LoggedPartition partition : failed.partitions) {
      partition.onWriteFailed();
      onChange(partition, 0);
    }
    for (Carry carry : failed.carries) {
      waiting.carries.add(
          new Carry(carry.partition, carry.cuts, carry.entries, new SectionIndex(log.sparePages)));
    }
    waiting.whenDurable.addAll(0, failed.whenDurable);
    waiting.movesPosition |= failed.movesPosition;
    waiting.bytes += failed.bytes;
    waiting.copiedBytes += failed.copiedBytes;
    waiting.sinceNanos = failed.sinceNanos;
    backingOff = true;
    env.schedule(
        SharedLog.RETRY_NANOS,
        () -> {
          backingOff = false;
          flush();
        });
  }

  private void confirmLater(long delayNanos) {
    if (!confirmationDue && needsConfirmation()) {
      confirmationDue = true;
      env.schedule(delayNanos, this::confirm);
    }
  }

  private void confirm() {
    confirmationDue = false;
    long quietNanos = env.nanos() - lastStartNanos;
    if (quietNanos < CONFIRM_NANOS) {
      confirmLater(CONFIRM_NANOS - quietNanos);
    } else if (writing == null && needsConfirmation()) {
      wake();
    }
  }

  private boolean needsConfirmation() {
    return previous.everything() || previous.partitions().length > 0;
  }
}
