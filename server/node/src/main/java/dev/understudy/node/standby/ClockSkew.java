package dev.understudy.node.standby;

import dev.understudy.protocol.Standby;

/**
 * The bounds on how far a standby's time is ahead of its source's. It is never stored, since a
 * process cannot know how its clock was set before it started.
 *
 * @param originMillis the standby's time less the monotonic clock, which moves when that time steps
 */
record ClockSkew(long leastMillis, long mostMillis, long originMillis) {
  /** What it has become through steps of the standby's own time. */
  ClockSkew at(long laterOriginMillis) {
    long stepMillis = laterOriginMillis - originMillis;
    return new ClockSkew(leastMillis + stepMillis, mostMillis + stepMillis, laterOriginMillis);
  }

  boolean isSmall() {
    return leastMillis >= -Standby.MOST_SKEW_MILLIS && mostMillis <= Standby.MOST_SKEW_MILLIS;
  }

  /** As {@link Standby#aheadMillis}. */
  long provenMillis() {
    long nearestMillis = leastMillis > 0 ? leastMillis : Math.min(0, mostMillis);
    return Math.abs(nearestMillis) > Standby.MOST_SKEW_MILLIS ? nearestMillis : 0;
  }
}
