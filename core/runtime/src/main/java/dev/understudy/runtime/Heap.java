package dev.understudy.runtime;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** Tells how full the heap is, and who fills it. */
public final class Heap {
  /** Pools of young objects fill up all the time, which is why they support no threshold. */
  private static final List<MemoryPoolMXBean> LONG_LIVED =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .filter(MemoryPoolMXBean::isUsageThresholdSupported)
          .toList();

  private Heap() {}

  /** Looking it up allocates, which a thread that asks about itself would count. */
  private static final class Threads {
    static final ThreadMXBean BEAN = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  }

  @SuppressWarnings("deprecation") // Java 17 has no threadId.
  static long allocatedBy(Thread thread) {
    return Threads.BEAN.getThreadAllocatedBytes(thread.getId());
  }

  public static double longLivedShare() {
    long used = 0;
    for (MemoryPoolMXBean pool : LONG_LIVED) {
      used += pool.getUsage().getUsed();
    }
    return (double) used / Runtime.getRuntime().maxMemory();
  }
}
