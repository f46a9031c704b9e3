package dev.understudy.state;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.env.Environment;
import dev.understudy.env.Space;
import dev.understudy.env.Throttle;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.report.DiskUse.Size;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.engine.Engine;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows one loop's disk space, and works out what its replicas take. */
public final class SpaceGauge {
  /** Begins the alarm of a node that has no {@link Room#ENOUGH}. */
  public static final String ALARM = "the disk is nearly full";

  /** Room for a log that only takes deletes, and for what the store has yet to write. */
  private static final long LEAST_RESERVE_BYTES = 256 << 20;

  /**
   * Rewriting files takes room in proportion to the node's own data. A share of the disk's size
   * would make a small node refuse writes on a large disk that others use.
   */
  private static final int DATA_PER_RESERVE = 20;

  private static final int RESERVES_PER_SMALL_DISK = 3;
  private static final int SHORT_RESERVES = 2;
  private static final int FULL_PART_OF_RESERVE = 8;

  /** For a copy's parity and the entries that follow it, as a divisor. */
  private static final int COPY_MARGIN = 8;

  /** The space is read so often that writing at this rate could not use it up unseen. */
  private static final long FASTEST_BYTES_PER_NANO = 10;

  /** The stores give a replica's space back within this time of its leaving. */
  private static final long RECLAIM_NANOS = 60 * SECOND;

  private static final int MOST_LISTED = 16;
  private static final Comparator<Size> LARGEST_FIRST =
      Comparator.comparingLong(Size::bytes).reversed().thenComparing(Size::partition);

  private final Environment env;
  private final NodeLog log;
  private final Engine engine;
  private final Supplier<List<Size>> sizes;

  private Room room = Room.ENOUGH;
  private @Nullable Space space;
  private long reserveBytes;
  private List<Size> largest = List.of();

  /** Since the last reading. Small copies come and go many times between two. */
  private long importedBytes;

  private volatile boolean isShort;
  private int loops = 1;
  private long readAtNanos;
  private final Throttle alarms = Throttle.ofAlarms();
  private long reclaimedAtNanos;

  /** What a replica took on the disk for each byte that the engine counted, when last known. */
  private double scale;

  /** The sizes are the engine's. One of 0 is unknown, and counts as usual. */
  SpaceGauge(Environment env, NodeLog log, Engine engine, Supplier<List<Size>> sizes) {
    this.env = env;
    this.log = log;
    this.engine = engine;
    this.sizes = sizes;
  }

  /** Takes a reading if one is due, and returns whether the managers should hear of it. */
  public boolean onTick(long nowNanos, int loopsOnDisk, int level) {
    if (nowNanos < readAtNanos) {
      return false;
    }
    loops = loopsOnDisk;
    boolean couldLearn = hasRoomToLearn(0);
    boolean keptTooMuch = log.keepsTooMuch();
    Space now = env.disk().space();
    space = now;
    importedBytes = 0;
    Room before = room;
    if (now == null) {
      readAtNanos = nowNanos + SECOND / 10;
      room = Room.ENOUGH;
      isShort = false;
      return room != before;
    }
    long free = now.freeBytes();
    long pauseNanos = Math.min(SECOND, free / FASTEST_BYTES_PER_NANO);
    readAtNanos = nowNanos + Math.max(SECOND / 10, pauseNanos);
    log.fitBeside(free / loops);
    reserveBytes = reserveOf(now.usedBytes() * loops, free);
    isShort = free < SHORT_RESERVES * reserveBytes;
    if (isShort || nowNanos < reclaimedAtNanos) {
      engine.giveBackSpace();
    }
    room = roomWith(free, level);
    if (room != Room.ENOUGH && before == Room.ENOUGH && alarms.lets(nowNanos)) {
      env.log(
          Environment.Level.ALARM,
          "%s: less than its reserve of %d MB is free. Add nodes, delete data or enlarge it"
              .formatted(ALARM, reserveBytes / 1_000_000));
    }
    return room != before || couldLearn != hasRoomToLearn(0) || keptTooMuch != log.keepsTooMuch();
  }

  private Room roomWith(long freeBytes, int level) {
    if (freeBytes >= reserveBytes) {
      return Room.ENOUGH;
    } else if (freeBytes <= reserveBytes / FULL_PART_OF_RESERVE) {
      return Room.FULL;
    }
    return freeBytes < reserveBytes / 2 && level >= Levels.SECOND ? Room.CRAMPED : Room.NEARLY_FULL;
  }

  private static long reserveOf(long usedBytes, long freeBytes) {
    long least = Math.min(LEAST_RESERVE_BYTES, (usedBytes + freeBytes) / RESERVES_PER_SMALL_DISK);
    return Math.max(least, usedBytes / DATA_PER_RESERVE);
  }

  public Room room() {
    return room;
  }

  boolean isShort() {
    return isShort;
  }

  public boolean hasRoomToLearn(long bytes) {
    return space == null
        || DiskUse.allowsLearning(space.freeBytes() - importedBytes - bytes, reserveBytes);
  }

  /**
   * Whether a copy fits, beside the others and what the store has yet to write. Only one at a time
   * may go into the reserve, so that the next is judged by what the last has really taken.
   *
   * @param allBytes of this loop's copies, with this one
   */
  boolean hasRoomToCopy(long bytes, long allBytes) {
    long takenBytes = allBytes + (allBytes + importedBytes) / COPY_MARGIN + engine.owedBytes();
    if (space == null || (allBytes == bytes && importedBytes == 0)) {
      return hasRoomToLearn(takenBytes);
    }
    // The other loops may be admitting as much.
    return space.freeBytes() - loops * (importedBytes + takenBytes) > reserveBytes;
  }

  /** Whether the disk will not be short once this loop's copies have taken so much. */
  boolean hasRoomToSpare(long allBytes) {
    return space == null || space.freeBytes() - loops * allBytes >= SHORT_RESERVES * reserveBytes;
  }

  boolean hasRoomToShrink(long copyBytes) {
    return space == null || DiskUse.allowsSmallerCopy(space.freeBytes(), copyBytes);
  }

  void onImported(long bytes) {
    importedBytes += bytes;
  }

  void onErased() {
    reclaimedAtNanos = env.nanos() + RECLAIM_NANOS;
  }

  /** The replicas that the store counts most bytes for, as of the latest {@link #use}, if any. */
  public List<Size> largest() {
    return space == null ? largestOf(sizes.get()) : largest;
  }

  private static List<Size> largestOf(List<Size> all) {
    // Sorting thousands would stop the loop for milliseconds.
    PriorityQueue<Size> largest = new PriorityQueue<>(LARGEST_FIRST.reversed());
    for (Size each : all) {
      if (each.bytes() > 0 && largest.add(each) && largest.size() > MOST_LISTED) {
        largest.remove();
      }
    }
    return largest.stream().sorted(LARGEST_FIRST).toList();
  }

  /** Null unless the disk tells its space. */
  public @Nullable DiskUse use() {
    if (space == null) {
      return null;
    }
    List<Size> counted = sizes.get();
    long besideLog = Math.max(0, space.usedBytes() - log.sizeBytes());
    double usual =
        counted.stream().mapToLong(Size::bytes).filter(bytes -> bytes > 0).average().orElse(1);
    double weight = usual * counted.size();
    boolean holdsLeftovers = env.nanos() < reclaimedAtNanos;
    if (weight > 0 && (!holdsLeftovers || scale == 0 || scale * weight > besideLog)) {
      scale = besideLog / weight;
    } else if (weight > 0) {
      // Copies that had only begun may have lowered it, and no replica takes less than its rows.
      scale = Math.max(scale, Math.min(1, besideLog / weight));
    }
    largest = largestOf(counted);
    List<Size> unusual =
        largest.stream()
            .filter(each -> each.bytes() > 2 * usual)
            .map(each -> new Size(each.partition(), (long) (scale * each.bytes())))
            .toList();
    // On a roomy disk, rows can stay in the log for long. A small one would have to save them.
    long onlyInLog = Math.max(0, Math.min(engine.bytesOnceSaved(), space.usedBytes()) - besideLog);
    return new DiskUse(
        room,
        space.usedBytes(),
        space.freeBytes(),
        reserveBytes,
        Math.max(1, besideLog + onlyInLog + (space.freeBytes() - reserveBytes) / loops),
        (long) (scale * weight) + onlyInLog,
        counted.size(),
        unusual,
        log.keepsTooMuch());
  }
}
