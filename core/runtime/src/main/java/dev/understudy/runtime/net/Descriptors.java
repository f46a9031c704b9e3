package dev.understudy.runtime.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Says when an accepted connection would leave a process too few descriptors for files and
 * dialling.
 *
 * <p>Linux gives out the lowest free descriptor. So a connection's own number shows how many the
 * whole process is using, and refusing the high numbers keeps those free. A few connections need
 * leave only a few, or a store with many files would shut everybody out.
 */
public final class Descriptors {
  public static final String TOO_FEW = "too few file descriptors are left (ulimit -n)";

  private static final long LARGEST_RESERVE = 4096;

  private final long limit =
      ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
          .getMaxFileDescriptorCount();
  private final long reserve = Math.min(LARGEST_RESERVE, limit / 4);

  /** For any connection, where the process has accepted so many. */
  public boolean isScarce(int descriptor, int accepted) {
    return descriptor >= limit - Math.min(reserve, accepted);
  }

  /** Clients leave a second reserve, for peers and operators, and for being told so. */
  public boolean isScarceForClient(int descriptor, int clients) {
    return descriptor >= limit - Math.min(2 * reserve, 3L * clients);
  }
}
