package dev.understudy.env;

import java.io.IOException;
import java.util.function.Consumer;

/** An open file. A buffer belongs to the disk until its operation completes. */
public interface DiskFile {
  void write(long position, byte[] bytes, int length, Completion done);

  /** Writes, then syncs, with one trip off the loop. */
  void writeAndSync(long position, byte[] bytes, int length, Completion done);

  /** Makes the bytes and length durable. After a failure they are in an unknown state. */
  void sync(Completion done);

  /** Reads up to {@code length} bytes: fewer only at the end of the file. */
  void read(long position, int length, Consumer<byte[]> then, Consumer<IOException> failed);

  /** Closes after the operations given so far. */
  void close();
}
