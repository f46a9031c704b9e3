package dev.understudy.runtime;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;

/** Tells how full the heap is, and who fills it. */
final class Heap {
  private Heap() {}

  @SuppressWarnings("deprecation") // Java 17 has no threadId.
  static long allocatedBy(Thread thread) {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean())
        .getThreadAllocatedBytes(thread.getId());
  }

  /** Pools of young objects fill up all the time, which is why they support no threshold. */
  static double longLivedShare() {
    long used =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .filter(MemoryPoolMXBean::isUsageThresholdSupported)
            .mapToLong(pool -> pool.getUsage().getUsed())
            .sum();
    return (double) used / Runtime.getRuntime().maxMemory();
  }
}
