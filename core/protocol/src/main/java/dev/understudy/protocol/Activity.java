package dev.understudy.protocol;

import java.util.Locale;

/** What a node is doing for one partition, as an {@link Observer} is told. */
public enum Activity {
  IDLE,
  FOLLOWING,
  FENCING,
  LEADING,
  SERVING,
  RELEASED,
  REMOVED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
