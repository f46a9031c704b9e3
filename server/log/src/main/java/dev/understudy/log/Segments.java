package dev.understudy.log;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.PartWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of the log. The next one is made ready in the background, from a retired file or from
 * zeros, so that a sync changes no file metadata. If it is late, the current one grows, and the
 * zeros are cut short. Only at a multiple of the full size do writers wait.
 */
final class Segments {
  private static final int FIRST_BYTES = 64 << 10;

  /** Zeros are synced in pieces, so that a writer's sync never queues behind much. */
  private static final int FILL_BYTES = 256 << 10;

  private static final int KEPT_RETIRED = 4;

  /** How far a segment may grow past the full size while the next is not ready. */
  private static final long MOST_EXCESS_BYTES = 48 << 20;

  /**
   * Further retired files are kept this long. A round of checkpoints frees dozens at once, and a
   * busy log would otherwise write all that space twice, the first time with zeros.
   */
  private static final long SURPLUS_NANOS = 10_000_000_000L;

  private final Environment env;
  private final Disk disk;
  private final LongSupplier fullBytes;
  private final Runnable onSpareReady;
  private final Runnable onRefused;
  private final TreeMap<Long, Segment> live = new TreeMap<>();
  private final ArrayDeque<Segment> retired = new ArrayDeque<>();
  private final LastBlock lastBlock = new LastBlock();
  private @Nullable DiskFile file;
  private @Nullable Segment spare;
  private boolean preparing;
  private boolean warned;
  private int lastNumber;
  private long noSurplusUntilNanos;
  private long mostRetiredBytes = Long.MAX_VALUE;

  /** The segments that start before this address take no more batches, and are not reused. */
  private long closedEnd;

  Segments(
      Environment env,
      LongSupplier fullBytes,
      List<Segment> found,
      int lastNumber,
      Runnable onSpareReady,
      Runnable onRefused) {
    this.env = env;
    this.disk = env.disk();
    this.fullBytes = fullBytes;
    this.lastNumber = lastNumber;
    this.onSpareReady = onSpareReady;
    this.onRefused = onRefused;
    found.forEach(segment -> live.put(segment.start, segment));
  }

  Segment containing(long address) {
    return live.floorEntry(address).getValue();
  }

  boolean holds(Segment segment) {
    return live.get(segment.start) == segment;
  }

  Segment oldest() {
    return live.firstEntry().getValue();
  }

  Segment newest() {
    return live.lastEntry().getValue();
  }

  int count() {
    return live.size();
  }

  /** The bytes in batches. */
  long usedBytes() {
    return live.values().stream().mapToLong(segment -> segment.usedBytes).sum();
  }

  /** Where each segment ends after which at least so much is logged, but never the newest. */
  List<Long> endsBeforeTail(long tailBytes) {
    List<Long> ends = new ArrayList<>();
    long afterBytes = usedBytes();
    for (Segment segment : live.headMap(live.lastKey()).values()) {
      afterBytes -= segment.usedBytes;
      if (afterBytes >= tailBytes) {
        ends.add(segment.end());
      }
    }
    return ends;
  }

  /** The size of the files that hold the log. */
  long liveBytes() {
    return live.isEmpty() ? 0 : newest().end() - oldest().start;
  }

  /** The address after the last batch. */
  long usedEnd() {
    return live.isEmpty() ? 0 : newest().start + newest().usedBytes;
  }

  /** The size of all files. */
  long sizeBytes() {
    return liveBytes() + retiredBytes() + (spare == null ? 0 : spare.fileBytes);
  }

  private long retiredBytes() {
    return retired.stream().mapToLong(segment -> segment.fileBytes).sum();
  }

  /** Whether entries must wait for the next segment. */
  boolean isNewestOverlong() {
    return isOutgrown() && isOverlong(newest().usedBytes);
  }

  private boolean isOutgrown() {
    return file != null
        && newest().usedBytes >= Math.max(newest().fileBytes, fullBytes.getAsLong());
  }

  private boolean isOverlong(long bytes) {
    return bytes > fullBytes.getAsLong() + MOST_EXCESS_BYTES;
  }

  boolean isWritable() {
    return file != null;
  }

  /**
   * Moves on to the next segment if that is ready, and a batch of this size calls for it.
   *
   * @param leastBytes the next segment will be no smaller
   */
  boolean rollFor(long batchBytes, long leastBytes) {
    Segment next = spare;
    boolean isClosed = file != null && newest().start < closedEnd;
    if (next == null) {
      if (file == null || isClosed || newest().usedBytes + batchBytes > newest().fileBytes / 2) {
        prepare(leastBytes);
      }
      return false;
    }
    if (file != null) {
      // Even a batch without entries has a header, for which a file that has grown has no room.
      if (!isClosed && newest().usedBytes + batchBytes < newest().fileBytes) {
        return false;
      }
      file.close();
    }
    spare = null;
    next.start = live.isEmpty() ? 0 : newest().end();
    live.put(next.start, next);
    file = disk.openSequential(next.name(), Disk.Lane.LOG);
    return true;
  }

  /** Writes and syncs a batch after the last. After a failure there is no writable segment. */
  void append(Encoder batch, long salt, Completion done) {
    Segment segment = newest();
    List<ByteBuffer> unmarked = batch.parts(0);
    Batch.putEndMark(batch, salt, segment.number, segment.usedBytes);
    DiskFile target = Objects.requireNonNull(file);
    PartWriter.write(
        target,
        segment.usedBytes,
        batch,
        true,
        failure -> {
          if (failure == null) {
            for (ByteBuffer part : unmarked) {
              segment.usedBytes += part.remaining();
              lastBlock.onAppended(part, segment.usedBytes);
            }
            segment.fileBytes = Math.max(segment.fileBytes, segment.usedBytes);
            warned = false;
          } else {
            target.close();
            file = null;
            segment.failed = true;
            warn("write to " + segment.name(), failure);
            if (segment.usedBytes == 0) {
              live.remove(segment.start);
              delete(segment);
            } else {
              lastBlock.restore(env, segment, () -> holds(segment));
            }
          }
          done.onComplete(failure);
        });
  }

  /**
   * Takes the oldest segment out of the log. Its file stays until it is {@link #retire retired}.
   */
  Segment detachOldest() {
    return live.pollFirstEntry().getValue();
  }

  /** Keeps the file of a segment that no durable state needs for reuse, or deletes it. */
  void retire(Segment segment) {
    boolean isUnwanted = retired.size() >= KEPT_RETIRED && env.nanos() < noSurplusUntilNanos;
    if (isUnwanted
        || segment.start < closedEnd
        || segment.failed
        || isOverlong(segment.fileBytes)
        || segment.fileBytes < fullBytes.getAsLong()) {
      delete(segment);
      return;
    }
    retired.add(segment);
    if (retired.size() > KEPT_RETIRED) {
      env.schedule(SURPLUS_NANOS, () -> deleteIfUnused(segment));
    }
    trimRetired();
  }

  /** Bounds the files that wait for reuse. Large writes make them several times the full size. */
  void limitRetiredTo(long bytes) {
    mostRetiredBytes = bytes;
    trimRetired();
  }

  /** The next segment's file stays, since a full disk would give no other. */
  private void trimRetired() {
    int needed = spare == null ? 1 : 0;
    while (retired.size() > needed && retiredBytes() > mostRetiredBytes) {
      deleteIfUnused(Collections.max(retired, Comparator.comparingLong(each -> each.fileBytes)));
    }
  }

  /** Has the log go on in a file that has held nothing, and deletes those that wait for reuse. */
  void closeNewest() {
    closeBefore(newest().start + 1);
  }

  /** Reuses neither the segments that start before an address, nor any that has left the log. */
  void closeBefore(long address) {
    retired.forEach(this::delete);
    retired.clear();
    if (spare != null && spare.recycled) {
      delete(spare);
      spare = null;
    }
    closedEnd = address;
  }

  /**
   * The address that follows the start of every segment up to that number, or 0 if there is none.
   * Unlike an address, a number holds through a restart.
   */
  long addressAfter(long number) {
    return live.values().stream()
        .filter(segment -> segment.number <= number && number <= lastNumber)
        .mapToLong(segment -> segment.start + 1)
        .max()
        .orElse(0);
  }

  /** For a while, the space of retired segments goes back to the disk at once. */
  void keepNoSurplus() {
    noSurplusUntilNanos = env.nanos() + SURPLUS_NANOS;
  }

  private void deleteIfUnused(Segment segment) {
    if (retired.remove(segment)) {
      delete(segment);
    }
  }

  private void prepare(long leastBytes) {
    if (preparing) {
      return;
    }
    preparing = true;
    // With no segment to write to, writers wait for this one, so it is small.
    long grown = file == null ? FIRST_BYTES : Math.max(FIRST_BYTES, liveBytes());
    long wanted = Math.max(leastBytes, Math.min(fullBytes.getAsLong(), grown));
    Segment old = retired.pollLast();
    Segment next = new Segment(++lastNumber, old == null ? wanted : old.fileBytes);
    Completion end = failure -> onPrepared(next, old, failure);
    Completion listed = orFail(() -> disk.syncDirectory(Disk.Lane.BULK, end), end);
    if (old != null) {
      env.reached("log: recycled a segment");
      next.recycled = true;
      Runnable rename = () -> disk.rename(old.name(), next.name(), Disk.Lane.BULK, listed);
      if (old.inherited) {
        // Its first manifest will name its length, and a start takes a shorter file for damage.
        sync(old, orFail(rename, end));
      } else {
        rename.run();
      }
    } else {
      DiskFile fresh = disk.openSequential(next.name(), Disk.Lane.BULK);
      Completion filled =
          failure -> {
            fresh.close();
            listed.onComplete(failure);
          };
      fill(fresh, new byte[(int) Math.min(wanted, FILL_BYTES)], 0, next, filled);
    }
  }

  private void sync(Segment segment, Completion done) {
    DiskFile opened = disk.open(segment.name(), Disk.Lane.BULK);
    opened.sync(
        failure -> {
          opened.close();
          done.onComplete(failure);
        });
  }

  private void fill(DiskFile fresh, byte[] zeros, long from, Segment segment, Completion done) {
    int length = (int) Math.min(zeros.length, segment.fileBytes - from);
    long end = from + length;
    Runnable goOn =
        () -> {
          if (end == segment.fileBytes || isOutgrown()) {
            segment.fileBytes = end;
            done.onComplete(null);
          } else {
            fill(fresh, zeros, end, segment, done);
          }
        };
    fresh.writeAndSync(from, zeros, length, orFail(goOn, done));
  }

  private void onPrepared(Segment next, @Nullable Segment old, @Nullable IOException failure) {
    if (failure == null) {
      preparing = false;
      spare = next;
      onSpareReady.run();
      return;
    }
    warn("prepare " + next.name(), failure);
    // The segment in use still has room for the manifest, without which none can be dropped.
    onRefused.run();
    delete(next);
    if (old != null) {
      delete(old);
    }
    env.schedule(
        SharedLog.RETRY_NANOS,
        () -> {
          preparing = false;
          onSpareReady.run();
        });
  }

  /** A file that cannot be deleted holds nothing needed, and the next boot retires it again. */
  private void delete(Segment segment) {
    disk.delete(segment.name(), Disk.Lane.BULK, harmless -> {});
  }

  private void warn(String action, IOException failure) {
    env.reached("log: the disk failed");
    if (!warned) {
      warned = true;
      env.log(
          Environment.Level.WARN,
          "cannot " + action + " (" + failure.getMessage() + "); the log keeps trying");
    }
  }
}
