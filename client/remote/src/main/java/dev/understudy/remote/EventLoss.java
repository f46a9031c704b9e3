package dev.understudy.remote;

/**
 * Why the events that a group has got no longer add up to the service's state. The group goes on.
 *
 * @param expired how many events have expired before the group read them
 * @param tookBack whether {@code recover} or a forced promotion may have given up writes whose
 *     events were delivered
 * @param description the same in words, with the partitions
 */
public record EventLoss(long expired, boolean tookBack, String description) {
  @Override
  public String toString() {
    return description;
  }
}
