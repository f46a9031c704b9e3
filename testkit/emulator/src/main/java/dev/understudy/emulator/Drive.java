package dev.understudy.emulator;

import dev.understudy.env.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine's disk, which outlives its processes: its faults, and a look at what it holds. */
public final class Drive {
  private static final int BLOCK_BYTES = 4096;

  final Bandwidth bandwidth;
  FileSystem files = new FileSystem();
  private boolean full;

  private final Hardware hardware;
  private final SeededRandom random;
  private final List<Runnable> hung = new ArrayList<>();
  private final Map<String, Long> badSectors = new TreeMap<>();
  private final List<Flip> flips = new ArrayList<>(0);
  private final List<Flip> unreadFlips = new ArrayList<>(0);
  private Runnable onDamageRead = () -> {};
  private boolean spoilsNextBlockingRead;
  private long blockingReadBytes;
  private long sizeBytes;
  private long ballastBytes;
  private long foreignBytes;
  private double fullest;
  private long syncNanos;
  private int syncsToFail;
  private int writesToSpoil;
  private boolean stalled;
  private Predicate<String> unreadable = name -> false;

  /** Tells the monitor. */
  Runnable onDamage = () -> {};

  private record Flip(StoredFile file, long position, int bit) {
    boolean isIn(StoredFile read, long from, int length) {
      return file.equals(read) && position >= from && position - from < length;
    }
  }

  String frozenName = "";

  /** The disk as a power loss at one moment would have left it. */
  public static final class Snapshot {
    final FileSystem files;

    private Snapshot(FileSystem files) {
      this.files = files;
    }
  }

  Drive(Hardware hardware, SeededRandom random) {
    this.hardware = hardware;
    this.random = random;
    bandwidth = new Bandwidth(8 * hardware.diskMegabytesPerSecond());
    syncNanos = hardware.syncNanos();
  }

  /** Makes each sync take about this long. */
  public void slow(Duration sync) {
    syncNanos = sync.toNanos();
  }

  /** While stalled, no operation completes. */
  public void stall(boolean stall) {
    stalled = stall;
    if (!stall) {
      hung.forEach(Runnable::run);
      hung.clear();
    }
  }

  /** While full, a write that would make a file longer fails. */
  public void fill(boolean fill) {
    full = fill;
  }

  /** Gives it a size. One that has none, or 0, is endless and tells nothing of its space. */
  public void resize(long bytes) {
    sizeBytes = bytes;
  }

  /** Sets what modelled state takes beside the files. */
  public void holdBallast(long bytes) {
    ballastBytes = bytes;
  }

  /** Sets what other programs' files take. */
  public void holdForeign(long bytes) {
    foreignBytes = bytes;
  }

  /** Null if it has no size. */
  public @Nullable Space space() {
    if (sizeBytes == 0) {
      return null;
    }
    long used = ballastBytes;
    for (StoredFile file : files.files.values()) {
      used += file.length();
    }
    return new Space(used, full ? 0 : Math.max(0, sizeBytes - foreignBytes - used));
  }

  /** The largest share of its room that it has used since this was last asked. */
  public double takeFullest() {
    mayGrowBy(0);
    double highest = fullest;
    fullest = 0;
    return highest;
  }

  /** Whether there is room for a file to grow by so much. */
  boolean mayGrowBy(long bytes) {
    Space space = space();
    if (space == null) {
      return !full;
    }
    double room = Math.max(1, space.usedBytes() + space.freeBytes());
    fullest = Math.max(fullest, Math.min(1, 1 - (space.freeBytes() - bytes) / room));
    return bytes <= space.freeBytes();
  }

  /** Fails the next syncs of files, whose unsynced bytes are then lost or torn. */
  public void failSyncs(int count) {
    syncsToFail = count;
  }

  /**
   * Fails the next writes past the page cache. Each leaves its first block blank and unreadable
   * until that is written again, with whatever the block held before.
   */
  public void spoilDirectWrites(int count) {
    writesToSpoil = count;
  }

  /** Fails the reads of files with such names, which stay as they are, until it is healed. */
  public void failReads(Predicate<String> names) {
    unreadable = names;
  }

  /** Fails the renames that would replace this file, until it is healed. */
  public void freezeName(String name) {
    frozenName = name;
  }

  /** Fails the reads that touch one byte of a file, until it is written or healed. */
  public void failSector(String name, long position) {
    badSectors.put(name, position);
  }

  /** Ends every fault. Damage stays. */
  public void heal() {
    frozenName = "";
    syncNanos = hardware.syncNanos();
    syncsToFail = 0;
    writesToSpoil = 0;
    unreadable = name -> false;
    badSectors.clear();
    fill(false);
    stall(false);
  }

  /** Flips one bit, in a file drawn by the seed and ahead of its trailing zeros. Says where. */
  public String corrupt() {
    return corrupt(1);
  }

  /** The same with a bit in each of so many neighbouring bytes. */
  public String corrupt(int bits) {
    List<String> names =
        files.files.entrySet().stream()
            .filter(entry -> entry.getValue().contentEnd() > 0)
            .map(Map.Entry::getKey)
            .toList();
    if (names.isEmpty()) {
      return "nothing";
    }
    String name = names.get(random.nextInt(names.size()));
    long position = random.nextLong(file(name).contentEnd());
    for (long at = Math.max(0, position - bits + 1); at <= position; at++) {
      flipBit(name, at);
    }
    return name + " at " + position;
  }

  public void flipBit(String name, long position) {
    onDamage.run();
    flipUnannounced(name, position);
  }

  private void flipUnannounced(String name, long position) {
    Flip flip = new Flip(file(name), position, random.nextInt(Byte.SIZE));
    flip.file.flipBit(position, flip.bit);
    flips.add(flip);
    unreadFlips.add(flip);
  }

  /** Flips a bit in whatever a worker reads next, so that the damage cannot lie unused. */
  public void spoilNextBlockingRead() {
    spoilsNextBlockingRead = true;
  }

  /** Sets what runs when a worker first reads a flipped bit. */
  public void whenWorkerReadsDamage(Runnable action) {
    onDamageRead = action;
  }

  /** Flips every bit back, as if the fault had been in a cable. */
  public void mendBits() {
    flips.forEach(flip -> flip.file.flipBit(flip.position, flip.bit));
    flips.clear();
    unreadFlips.clear();
  }

  /** How much workers and read threads have asked for. */
  public long blockingReadBytes() {
    return blockingReadBytes;
  }

  /** As a worker reads it. A missing file is empty. */
  byte[] readBlocking(String name, long position, int length) {
    blockingReadBytes += length;
    StoredFile file = files.files.get(name);
    if (file == null || position + length > file.length()) {
      return file == null ? new byte[0] : file.read(position, length);
    }
    if (spoilsNextBlockingRead) {
      spoilsNextBlockingRead = false;
      flipUnannounced(name, position + random.nextInt(length));
    }
    if (unreadFlips.removeIf(flip -> flip.isIn(file, position, length))) {
      onDamageRead.run();
    }
    return file.read(position, length);
  }

  public Snapshot snapshot() {
    FileSystem copy = files.copy();
    copy.losePower(random);
    return new Snapshot(copy);
  }

  /** The files now, with their lengths. */
  public TreeMap<String, Long> list() {
    TreeMap<String, Long> lengths = new TreeMap<>();
    files.files.forEach((name, file) -> lengths.put(name, file.length()));
    return lengths;
  }

  public byte[] read(String name) {
    return file(name).read(0, Integer.MAX_VALUE);
  }

  /** Replaces or creates a file, durably. Not for a file that a process has open. */
  public void write(String name, byte[] bytes) {
    files.move(name, null);
    StoredFile file = files.open(name);
    file.write(0, bytes, bytes.length);
    file.sync();
    files.sync();
  }

  /** Deletes a file, durably. */
  public void delete(String name) {
    onDamage.run();
    files.move(name, null);
    files.sync();
  }

  long drawSyncNanos() {
    return syncNanos * 9 / 10 + random.nextLong(1 + syncNanos / 5);
  }

  boolean failsRead(String name, long position, int length) {
    long bad = badSectors.getOrDefault(name, -1L);
    return unreadable.test(name) || (position <= bad && bad - position < length);
  }

  /** A disk puts a spare sector in the place of a bad one that is written. */
  void onWritten(String name, long position, int length) {
    long bad = badSectors.getOrDefault(name, -1L);
    if (position <= bad && bad - position < length) {
      badSectors.remove(name);
    }
  }

  boolean spoilsDirectWrite(String name, StoredFile file, long position) {
    if (writesToSpoil == 0) {
      return false;
    }
    writesToSpoil--;
    long start = position - position % BLOCK_BYTES;
    file.write(start, new byte[BLOCK_BYTES], (int) Math.min(BLOCK_BYTES, file.length() - start));
    file.sync();
    failSector(name, start);
    return true;
  }

  boolean failsSync() {
    if (syncsToFail == 0) {
      return false;
    }
    syncsToFail--;
    return true;
  }

  boolean isStalled() {
    return stalled;
  }

  void whenMoving(Runnable action) {
    hung.add(action);
  }

  private StoredFile file(String name) {
    return Objects.requireNonNull(files.files.get(name), () -> "no file named " + name);
  }
}
