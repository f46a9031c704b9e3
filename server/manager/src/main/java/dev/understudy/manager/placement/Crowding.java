package dev.understudy.manager.placement;

import dev.understudy.protocol.Rack;
import java.util.List;

/**
 * How much a replica would share with the others of its partition, as one number: lower is safer.
 * Sharing a zone with one more outweighs any sharing of racks.
 */
public final class Crowding {
  /** On the machine of another, which is never allowed. */
  static final int SAME_MACHINE = Integer.MAX_VALUE;

  /** The limit that allows all else. */
  static final int ANY = SAME_MACHINE - 1;

  /** More than a partition has holders. */
  private static final int ZONE_WEIGHT = 1 << 10;

  private Crowding() {}

  /** What one other replica adds. */
  public static int between(Rack one, Rack other) {
    return of(one.zone() == other.zone() ? 1 : 0, one.equals(other) ? 1 : 0);
  }

  static int of(int inZone, int inRack) {
    return inZone * ZONE_WEIGHT + inRack;
  }

  static int in(Rack rack, List<Holder> others) {
    int sum = 0;
    for (Holder other : others) {
      sum += between(rack, other.rack);
    }
    return sum;
  }
}
