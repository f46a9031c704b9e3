package dev.understudy.emulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A machine's disk, which outlives its processes: its faults, and a look at what it holds. */
public final class Drive {
  final Bandwidth bandwidth;
  FileSystem files = new FileSystem();
  boolean full;
  long blockingReadNanos;

  private final Hardware hardware;
  private final SeededRandom random;
  private final List<Runnable> hung = new ArrayList<>();
  private final Map<String, Long> badSectors = new TreeMap<>();
  private long syncNanos;
  private int syncsToFail;
  private boolean stalled;
  private Predicate<String> unreadable = name -> false;

  /** Tells the monitor. */
  Runnable onDamage = () -> {};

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

  /** Makes each read by a worker block it for this long. */
  public void slowBlockingReads(Duration each) {
    blockingReadNanos = each.toNanos();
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

  /** Fails the next syncs of files, whose unsynced bytes are then lost or torn. */
  public void failSyncs(int count) {
    syncsToFail = count;
  }

  /** Fails the reads of files with such names, which stay as they are, until it is healed. */
  public void failReads(Predicate<String> names) {
    unreadable = names;
  }

  /** Fails the reads that touch one byte of a file, until it is healed. */
  public void failSector(String name, long position) {
    badSectors.put(name, position);
  }

  /** Ends every fault. Damage stays. */
  public void heal() {
    syncNanos = hardware.syncNanos();
    syncsToFail = 0;
    blockingReadNanos = 0;
    unreadable = name -> false;
    badSectors.clear();
    fill(false);
    stall(false);
  }

  /** Flips one bit, in a file drawn by the seed and ahead of its trailing zeros. Says where. */
  public String corrupt() {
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
    flipBit(name, position);
    return name + " at " + position;
  }

  public void flipBit(String name, long position) {
    onDamage.run();
    file(name).flipBit(position, random.nextInt(Byte.SIZE));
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
