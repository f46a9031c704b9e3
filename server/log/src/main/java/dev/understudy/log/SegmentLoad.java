package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one segment at start-up. What cannot be read is left as zeros. */
final class SegmentLoad {
  private static final int READ_BYTES = 1 << 20;
  static final int BLOCK_BYTES = 4 << 10;
  private static final long RETRY_NANOS = 500_000_000;

  /** A disk may take seconds over each, so the rest of the file is then given up too. */
  private static final int MOST_BAD_BLOCKS = 16;

  private final Environment env;
  private final String name;
  private final byte[] buffer;
  private final int length;
  private final Consumer<Outcome> then;
  private DiskFile file;
  private int stepBytes = READ_BYTES;
  private int badBlocks;
  private @Nullable Unread unread;

  /** The first place in a segment that could not be read. */
  record Unread(String file, int offset, IOException cause) {}

  record Outcome(int length, @Nullable Unread unread) {}

  SegmentLoad(Environment env, String name, byte[] buffer, int length, Consumer<Outcome> then) {
    this.env = env;
    this.name = name;
    this.buffer = buffer;
    this.length = length;
    this.then = then;
    file = env.disk().open(name, Disk.Lane.BULK);
  }

  void start() {
    read(0);
  }

  private void read(int offset) {
    int wanted = Math.min(stepBytes, length - offset);
    file.read(
        offset,
        wanted,
        bytes -> {
          System.arraycopy(bytes, 0, buffer, offset, bytes.length);
          goOn(offset + bytes.length, bytes.length < wanted);
        },
        failure -> onFailed(offset, failure));
  }

  private void onFailed(int offset, IOException failure) {
    if (stepBytes > BLOCK_BYTES) {
      // It may have been the opening that failed.
      stepBytes = BLOCK_BYTES;
      file.close();
      env.schedule(
          RETRY_NANOS,
          () -> {
            file = env.disk().open(name, Disk.Lane.BULK);
            read(offset);
          });
      return;
    }
    unread = unread == null ? new Unread(name, offset, failure) : unread;
    int end = ++badBlocks < MOST_BAD_BLOCKS ? Math.min(offset + BLOCK_BYTES, length) : length;
    Arrays.fill(buffer, offset, end, (byte) 0);
    goOn(end, false);
  }

  private void goOn(int offset, boolean endsEarly) {
    if (offset < length && !endsEarly) {
      read(offset);
    } else {
      file.close();
      then.accept(new Outcome(offset, unread));
    }
  }
}
