package dev.understudy.protocol;

/**
 * A stretch of the managers' history in which a higher version is a later one. A rebuild begins
 * another, and so does a leap after the managers may have been restored from images.
 *
 * @param epoch that of the group of managers
 * @param leap the version that the group last leapt to, or 0
 */
public record Era(long epoch, long leap) {
  public static final Era FIRST = new Era(0, 0);

  /**
   * Whether a process of that era has been replaced, if managers of this one name another in its
   * place. After a leap they may only have forgotten it.
   */
  public boolean mayReplaceOneOf(Era other) {
    return epoch > other.epoch || equals(other);
  }

  public boolean isAfter(Era other) {
    return epoch == other.epoch ? leap > other.leap : epoch > other.epoch;
  }

  // Written out because the generated one is slow until it is fully compiled, as in a failover.
  @Override
  public boolean equals(Object other) {
    return other instanceof Era era && epoch == era.epoch && leap == era.leap;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(epoch) + Long.hashCode(leap);
  }
}
