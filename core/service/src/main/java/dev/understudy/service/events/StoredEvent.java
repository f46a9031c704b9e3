package dev.understudy.service.events;

import dev.understudy.api.Cursor;

/** An event, with its value as the service's type encodes it. */
public record StoredEvent(String key, Cursor cursor, byte[] value) {
  public static final int MOST_VALUE_BYTES = 256 << 10;

  /** With the rest of a group's name, such a key fits every store. */
  public static final int MOST_KEY_BYTES = 65_000;

  private static final int OVERHEAD_BYTES = 32;

  /** About what it takes in a message. */
  public int weightBytes() {
    return OVERHEAD_BYTES + key.length() + value.length;
  }
}
