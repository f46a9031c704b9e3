package dev.understudy.service;

import dev.understudy.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** Drops a write that the framework's failure to decode has ended half way. */
public final class Undecodable extends Error {
  private static final long serialVersionUID = 1;

  /** Causes may form a ring. */
  private static final int MOST_CAUSES = 16;

  private Undecodable(MalformedException cause) {
    super("could not decode a value: " + cause.getMessage(), null, false, false);
  }

  /** Throws if that is what a method's exception comes from, however the service has wrapped it. */
  static void throwIfBehind(Throwable thrown) {
    @Nullable Throwable cause = thrown;
    for (int left = MOST_CAUSES; cause != null && left > 0; left--, cause = cause.getCause()) {
      if (cause instanceof MalformedException malformed) {
        throw new Undecodable(malformed);
      }
    }
  }
}
