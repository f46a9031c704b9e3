package dev.understudy.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import dev.understudy.log.LogSettings;
import dev.understudy.state.StateSettings;
import java.lang.management.ManagementFactory;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Divides a node's memory. All that grows with the load takes its size from here, except the
 * connections' buffers, which every kind of process bounds by its heap.
 *
 * @param limitBytes what the process may take in all
 * @param heapBytes the most that the heap grows to, by default a quarter of that
 */
record MemoryBudget(long limitBytes, long heapBytes, int loops, int workers) {
  private static final long MIB = 1 << 20;

  /** Classes, compiled code, stacks and the buffers of files and sockets. */
  private static final long RUNTIME_BYTES = 160 * MIB;

  /** The collector's tables, as a divisor of the heap. */
  private static final int COLLECTOR_SHARE = 16;

  /** The bounds on open requests and queued work do not shrink, since one write may fill them. */
  private static final long LEAST_LOOP_HEAP_BYTES = 160 * MIB;

  private static final long LEAST_STORE_BYTES = 32 * MIB;

  /** A loop's buffers for peers and files, and what the connections' allocator wastes. */
  private static final long LOOP_BUFFER_BYTES = 68 * MIB;

  // As divisors of a loop's heap.
  private static final int ID_SHARE = 8;
  private static final int LOG_CACHE_SHARE = 16;
  private static final int LOG_INDEX_SHARE = 16;
  private static final int WRITE_BACK_SHARE = 8;

  /** More would make a restart replay for long. */
  private static final long MAX_WRITE_BACK_BYTES = 256 * MIB;

  /** The limit is {@code -XX:MaxRAM}, or else the memory of the container or the machine. */
  static MemoryBudget ofThisProcess(int loops, int workers) {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new MemoryBudget(
        statedLimit(jvm::getVMOption).orElse(machineBytes),
        Runtime.getRuntime().maxMemory(),
        loops,
        workers);
  }

  static OptionalLong statedLimit(Function<String, VMOption> options) {
    VMOption option;
    try {
      option = options.apply("MaxRAM");
    } catch (IllegalArgumentException notInThisJdk) {
      return OptionalLong.empty();
    }
    return option.getOrigin() == VMOption.Origin.DEFAULT
            || option.getOrigin() == VMOption.Origin.ERGONOMIC
        ? OptionalLong.empty()
        : OptionalLong.of(Long.parseLong(option.getValue()));
  }

  /**
   * What each worker's store may take outside the heap. Together they get as much as the heap, but
   * leave half of what is free to the page cache and to the allocator's waste.
   */
  long storeBytes() {
    return Math.min(heapBytes, (limitBytes - jvmBytes()) / 2) / loops / workers;
  }

  private long jvmBytes() {
    return heapBytes + heapBytes / COLLECTOR_SHARE + RUNTIME_BYTES;
  }

  /** Refuses a budget that a load would overrun. */
  void requireEnough(boolean onDisk) {
    long leastHeapBytes = loops * LEAST_LOOP_HEAP_BYTES;
    if (heapBytes < leastHeapBytes) {
      throw new IllegalArgumentException(
          ("a heap of %d MiB is too small for this node, which needs %d. Give it %d MiB of memory,"
                  + " of which the heap is a quarter, or set -Xmx in UNDERSTUDY_OPTS")
              .formatted(heapBytes / MIB, leastHeapBytes / MIB, 4 * leastHeapBytes / MIB));
    }
    long neededBytes = jvmBytes() + (onDisk ? 2 * LEAST_STORE_BYTES * loops * workers : 0);
    if (limitBytes < neededBytes) {
      throw new IllegalArgumentException(
          ("%d MiB of memory is too little for this node, which needs %d with its heap of %d. Give"
                  + " it more, or lower -Xmx in UNDERSTUDY_OPTS")
              .formatted(limitBytes / MIB, neededBytes / MIB, heapBytes / MIB));
    }
  }

  LogSettings fit(LogSettings log) {
    return new LogSettings(
        log.segmentBytes(),
        log.tailBytes(),
        log.replayBytes(),
        log.limitBytes(),
        Math.min(log.cacheBytes(), heapBytes / loops / LOG_CACHE_SHARE),
        log.ageNanos(),
        log.indexBytes() == 0 ? 0 : heapBytes / loops / LOG_INDEX_SHARE);
  }

  /**
   * The JVM allows as much outside the heap as in it. Clients' unfinished frames may take a quarter
   * of that, and their unread answers an eighth.
   */
  private long cacheBytes() {
    long leftBytes = heapBytes - heapBytes / 4 - heapBytes / 8 - loops * LOOP_BUFFER_BYTES;
    return Math.min(storeBytes(), Math.min(heapBytes / 2, leftBytes) / loops / workers);
  }

  StateSettings fit(StateSettings state) {
    long workerHeapBytes = heapBytes / loops / workers;
    boolean isUsual = state.writeBackBytes() == StateSettings.DEFAULTS.writeBackBytes();
    long wantedBytes = isUsual ? MAX_WRITE_BACK_BYTES : state.writeBackBytes();
    return state
        .withWriteBackBytes(Math.min(wantedBytes, workerHeapBytes / WRITE_BACK_SHARE))
        .withCacheBytes(cacheBytes())
        .withPageCacheBytes((limitBytes - jvmBytes()) / loops - workers * cacheBytes())
        .withCalls(state.calls().within(workerHeapBytes))
        .withIdBytes(heapBytes / loops / ID_SHARE);
  }
}
