package dev.understudy.protocol.report;

import dev.understudy.protocol.Room;
import java.util.List;

/**
 * What one loop says of its space.
 *
 * @param freeBytes of the whole disk, as is the reserve
 * @param capacityBytes what its replicas may take in all, given its share of the free space
 * @param stateBytes what they take now, without what those that have left still occupy
 * @param states how many they are
 * @param largest those of them that are far above the usual size
 * @param keepsTooMuchLog whether partitions whose only state is here refuse writes for lack of room
 */
public record DiskUse(
    Room room,
    long usedBytes,
    long freeBytes,
    long reserveBytes,
    long capacityBytes,
    long stateBytes,
    int states,
    List<Size> largest,
    boolean keepsTooMuchLog) {
  /**
   * Whether a replica may copy or catch up, which adds what its partition has grown by. That may
   * use half of the reserve, so that a member can return to a cluster that is nearly full.
   */
  public static boolean allowsLearning(long freeBytes, long reserveBytes) {
    return freeBytes > reserveBytes / 2;
  }

  /** Whether copies fit that will free more than they take. They may use any of the reserve. */
  public static boolean allowsSmallerCopy(long freeBytes, long copyBytes) {
    return copyBytes < freeBytes / 2;
  }

  /** One replica's. */
  public record Size(int partition, long bytes) {}
}
