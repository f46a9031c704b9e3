package dev.understudy.service;

import dev.understudy.api.ServiceException;
import dev.understudy.protocol.wire.Decoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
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

  private static final byte[] NOT_RUN =
      Dropped.result(
          "the call was not run, since another has just "
              + Heading.UNREADABLE
              + "; it changed nothing");

  /** The logged time of the last such write, by a checksum of its {@link Heading}. */
  private final Map<Integer, Long> droppedMillis = new TreeMap<>();

  /** The log says that a write fails with that result. */
  void onSkipped(Decoder command, byte[] result, long wallMillis) {
    ServiceException thrown = Glance.thrownIn(result);
    if (thrown != null && thrown.detail().contains(Heading.UNREADABLE)) {
      droppedMillis.put(checksumOfHeading(command), wallMillis);
    }
  }

  /** The result of a write that is not to run, or null if it is. */
  byte @Nullable [] refusalOf(Decoder command, long wallMillis) {
    droppedMillis.values().removeIf(millis -> Math.abs(wallMillis - millis) >= PAUSE_MILLIS);
    return !isEmpty() && droppedMillis.containsKey(checksumOfHeading(command)) ? NOT_RUN : null;
  }

  private static int checksumOfHeading(Decoder command) {
    int start = command.position();
    Heading.read(command);
    return Digests.checksum(command.array(), start, command.position() - start);
  }

  boolean isEmpty() {
    return droppedMillis.isEmpty();
  }

  void save(DataOutput out) throws IOException {
    out.writeInt(droppedMillis.size());
    for (Map.Entry<Integer, Long> each : droppedMillis.entrySet()) {
      out.writeInt(each.getKey());
      out.writeLong(each.getValue());
    }
  }

  void load(DataInput in) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      droppedMillis.put(in.readInt(), in.readLong());
    }
  }
}
