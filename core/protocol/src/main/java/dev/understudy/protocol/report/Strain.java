package dev.understudy.protocol.report;

/**
 * How a node copes with its work. It is behind while a write spends several times as long in it as
 * in most of its peers.
 *
 * @param busyPercent the share of the last second in which its busiest thread had work
 * @param behindMillis for how long it has been behind since it started
 * @param holdingMillis the part of that in which it was behind even with its work as a backup
 * @param heldMillis how long it keeps each of its peers' writes, or 0 if it is not behind with them
 * @param workMicros what the calls that it leads take in a second
 */
public record Strain(
    int busyPercent, long behindMillis, long holdingMillis, long heldMillis, long workMicros) {
  public static final Strain NONE = new Strain(0, 0, 0, 0, 0);
}
