package dev.understudy.gateway;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What to do about client libraries that send a command again when its connection breaks. A gateway
 * that was killed cannot tell its successor what it ran, so only an id makes their writes safe.
 */
public enum Resending {
  /** Refuse their writes that have no id. */
  NEEDS_IDS,
  /** Take all writes. For libraries whose resending has been turned off. */
  TRUSTED;

  /**
   * How the names in {@code CLIENT SETINFO} begin of the libraries that send a command only once.
   * Frameworks add to the end. Any other may resend, as most do. Jedis and node-redis do in some of
   * their clients, under the same name.
   */
  private static final List<String> SENDING_ONCE = List.of("redis-cli", "valkey-cli");

  /** The error for each write without an id from that library, or null if there is none. */
  Replies.@Nullable Failure objectionTo(String library) {
    String announced = library.toLowerCase(Locale.ROOT);
    return this == TRUSTED || SENDING_ONCE.stream().anyMatch(announced::startsWith)
        ? null
        : Replies.Failure.usage(
            "this library may send commands again by itself, which could apply a write twice: end"
                + " each write with ID and a new UUIDv7 (or an id from NEWID), as in"
                + " SERVICE.METHOD ARG... ID <uuid>");
  }
}
