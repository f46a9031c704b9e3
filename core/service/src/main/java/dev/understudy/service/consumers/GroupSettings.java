package dev.understudy.service.consumers;

import java.util.concurrent.TimeUnit;

/**
 * How patient a consumer group is.
 *
 * @param ackMillis an event that a consumer leaves unacknowledged for so long has failed once
 * @param retryMillis one that has failed three times, and for so long, is set aside
 * @param holdMillis events that the group is owed outstay the service's time by up to this
 */
public record GroupSettings(long ackMillis, long retryMillis, long holdMillis) {
  private static final long LONGEST_MILLIS = TimeUnit.DAYS.toMillis(365);

  public static final GroupSettings DEFAULTS =
      new GroupSettings(15_000, 30_000, TimeUnit.DAYS.toMillis(1));

  public GroupSettings {
    if (ackMillis < 2000 || Math.min(retryMillis, holdMillis) < 0) {
      throw new IllegalArgumentException(
          "the time to acknowledge is at least 2 s, and no time is negative");
    } else if (Math.max(ackMillis, Math.max(retryMillis, holdMillis)) > LONGEST_MILLIS) {
      throw new IllegalArgumentException("a group's times are of at most 365 days");
    }
  }
}
