package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A position through which a disk's log was synced, kept in a file of its own. A log that ends
 * sooner was damaged, however much that looks like a torn write.
 *
 * <p>The file holds it twice, a sector apart. A write that is cut short spoils one copy at most,
 * and the other is then new or still true. So a file with no intact copy was damaged too.
 */
record Seal(long disk, long position) {
  static final String FILE = "seal";

  /** The largest sector of a disk, which one fault may spoil as a whole. */
  static final int SECTOR_BYTES = 4 << 10;

  private static final int BODY_BYTES = 2 * Long.BYTES;
  private static final int COPY_BYTES = BODY_BYTES + Integer.BYTES;
  private static final int COPIES = 2;

  /** What a boot finds in the file. */
  static final class Found {
    final boolean exists;
    private final List<Seal> intact = new ArrayList<>();
    private @Nullable IOException failure;

    private Found(boolean exists) {
      this.exists = exists;
    }

    /** Whether the log certainly holds all that was sealed. */
    boolean isReachedBy(long disk, long position) {
      return !exists
          || (!intact.isEmpty()
              && intact.stream().allMatch(seal -> seal.disk == disk && seal.position <= position));
    }

    boolean isWhole() {
      return intact.size() == COPIES;
    }

    /** The failed read that leaves the seal unknown, if there was one. */
    @Nullable IOException unknownFor() {
      return intact.isEmpty() ? failure : null;
    }
  }

  static void read(Environment env, boolean exists, Consumer<Found> then) {
    readFrom(env, 0, new Found(exists), then);
  }

  private static void readFrom(Environment env, int copy, Found found, Consumer<Found> then) {
    if (!found.exists || copy == COPIES) {
      then.accept(found);
      return;
    }
    DiskFile file = env.disk().open(FILE, Disk.Lane.BULK);
    file.read(
        (long) copy * SECTOR_BYTES,
        COPY_BYTES,
        bytes -> {
          if (bytes.length == COPY_BYTES) {
            Decoder in = new Decoder(bytes);
            Seal seal = new Seal(in.getLong(), in.getLong());
            if (in.getInt() == Checksums.of(bytes, 0, BODY_BYTES)) {
              found.intact.add(seal);
            }
          }
          readFrom(env, copy + 1, found, then);
        },
        failure -> {
          found.failure = failure;
          readFrom(env, copy + 1, found, then);
        });
    file.close();
  }

  /** The whole file. */
  byte[] toBytes() {
    Encoder out = new Encoder(COPY_BYTES).putLong(disk).putLong(position);
    out.putInt(Checksums.of(out.array(), 0, BODY_BYTES));
    byte[] bytes = Arrays.copyOf(out.toBytes(), SECTOR_BYTES + COPY_BYTES);
    System.arraycopy(bytes, 0, bytes, SECTOR_BYTES, COPY_BYTES);
    return bytes;
  }
}
