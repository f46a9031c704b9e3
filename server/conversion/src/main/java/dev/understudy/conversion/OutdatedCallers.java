package dev.understudy.conversion;

import dev.understudy.protocol.wire.Checksums;
import dev.understudy.service.ReleasedEncodings;
import dev.understudy.service.call.DroppedResults;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a heap service's methods whose callers have lately lacked a constant of a result.
 * Undoing such a write takes a rebuild of the state, so for a while their writes are not run. That
 * follows from the log alone, and is saved with the state.
 */
final class OutdatedCallers {
  private static final long PAUSE_MILLIS = 10_000;

  private static final String UNREADABLE = "had a result that its caller's version cannot read";
  private static final byte[] NOT_RUN =
      DroppedResults.result(
          "the call was not run, since another has just " + UNREADABLE + "; it changed nothing");

  /** The logged time of the last such write, by a checksum of its {@code CommandHeader}. */
  private final Map<Integer, Long> droppedMillis = new TreeMap<>();

  /** The log says that a write fails for that reason. */
  void onSkipped(byte[] command, String reason, long wallMillis) {
    if (reason.contains(UNREADABLE)) {
      droppedMillis.put(checksumOfHeading(command), wallMillis);
    }
  }

  /** The result of a write that is not to run, or null if it is. */
  byte @Nullable [] refusalOf(byte[] command, long wallMillis) {
    droppedMillis.values().removeIf(millis -> Math.abs(wallMillis - millis) >= PAUSE_MILLIS);
    return droppedMillis.containsKey(checksumOfHeading(command)) ? NOT_RUN : null;
  }

  private static int checksumOfHeading(byte[] command) {
    return Checksums.of(command, 0, ReleasedEncodings.headingLength(command));
  }

  void load(ByteBuffer in) {
    for (int left = in.getInt(); left > 0; left--) {
      droppedMillis.put(in.getInt(), in.getLong());
    }
  }
}
