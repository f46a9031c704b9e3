package dev.understudy.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;

/** Tells how full the heap is. */
final class Heap {
  private Heap() {}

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
