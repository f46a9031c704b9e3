package dev.understudy.state.calls;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A command: that of a write, with the entry that it will have, or that of a read.
 *
 * @param bytes holds the command, from the offset on for that length
 */
public record Request(@Nullable Entry draft, byte[] bytes, int offset, int length) {
  static Request toWrite(Entry draft, Write write) {
    return new Request(draft, write.bytes(), write.offset(), write.length());
  }

  static Request toRead(byte[] command) {
    return new Request(null, command, 0, command.length);
  }

  public boolean isWrite() {
    return draft != null;
  }

  Entry entry() {
    return Objects.requireNonNull(draft);
  }

  Write write() {
    return Objects.requireNonNull(entry().write());
  }

  boolean hasCommandOf(@Nullable Request other) {
    return other != null
        && Arrays.equals(
            bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
  }
}
