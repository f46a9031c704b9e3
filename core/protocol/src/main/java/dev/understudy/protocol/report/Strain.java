package dev.understudy.protocol.report;

/**
 * How a node has coped with its work in the last second or two.
 *
 * @param busyPercent the share of the time in which its busiest thread had work
 * @param fullPercent the share in which its queues were full
 * @param limping whether its log has long been far slower than its peers'
 * @param late whether it has been for a moment, in which every turn of its loop was late
 */
public record Strain(int busyPercent, int fullPercent, boolean limping, boolean late) {
  public static final Strain NONE = new Strain(0, 0, false, false);

  private static final int LEAST_OPEN_PERCENT = 10;

  /** The share of its time that it would need, if it took all the writes that it now holds up. */
  public int demandPercent() {
    return 100 * busyPercent / Math.max(LEAST_OPEN_PERCENT, 100 - fullPercent);
  }
}
