package dev.understudy.node.session;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.env.TwoCopyFile;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A small file of checksum, length, format, and then a record, all of it {@link TwoCopyFile}. It is
 * written in place, so one that is torn in both halves reads as absent.
 */
final class SealedFile {
  private static final int HEADER_BYTES = 8;
  private static final long RETRY_NANOS = 5_000_000_000L;

  private final Environment env;
  private final String name;
  private final int format;
  private byte[] bytes = {};
  private byte[] stored = {};
  private int fileBytes;
  private boolean retryDue;

  /** The format is the one that it writes. All earlier ones are read. */
  SealedFile(Environment env, String name, int format) {
    this.env = env;
    this.name = name;
    this.format = format;
  }

  /** Gives the record and its format to the reader, if it is there and intact, and calls back. */
  void read(ObjIntConsumer<Decoder> reader, Runnable then) {
    long length = env.disk().filesAtStart().getOrDefault(name, 0L);
    if (length <= HEADER_BYTES) {
      then.run();
      return;
    }
    fileBytes = Math.toIntExact(length);
    TwoCopyFile.read(
        env.disk().open(name, Disk.Lane.READ),
        fileBytes,
        (found, failure) -> {
          byte[] first = intactAt(0, found);
          byte[] intact = first != null ? first : intactAt(found.length / 2, found);
          if (intact != null) {
            onRead(intact, reader);
          } else if (failure != null) {
            env.halt(
                "cannot read " + name + ": " + failure.getMessage() + ". It was left as it is.");
            return;
          }
          // An earlier release writes only the first half.
          if (stored.length > 0 && !Arrays.equals(found, TwoCopyFile.of(stored, fileBytes))) {
            write(() -> {});
          }
          then.run();
        });
  }

  /** Sets what the next write stores, and says whether that has changed. */
  boolean set(Consumer<Encoder> writer) {
    return set(format, writer);
  }

  /** The same in an earlier format, for a record that an earlier release must be able to read. */
  boolean set(int inFormat, Consumer<Encoder> writer) {
    Encoder out = new Encoder(64).putInt(0).putInt(0).putByte(inFormat);
    writer.accept(out);
    out.setInt(Integer.BYTES, out.length());
    out.setInt(0, checksum(out.array(), out.length()));
    byte[] before = bytes;
    bytes = out.toBytes();
    return !Arrays.equals(before, bytes);
  }

  boolean isStored() {
    return Arrays.equals(stored, bytes);
  }

  /** Calls back once it is durable. After a failure it is written again, without a call. */
  void write(Runnable then) {
    byte[] written = bytes;
    Completion done =
        failure -> {
          if (failure == null) {
            stored = written;
            then.run();
          } else if (!retryDue) {
            retryDue = true;
            env.schedule(RETRY_NANOS, this::retry);
          }
        };
    DiskFile file = env.disk().open(name, Disk.Lane.BULK);
    byte[] twice = TwoCopyFile.of(bytes, fileBytes);
    fileBytes = twice.length;
    file.writeAndSync(
        0, twice, twice.length, orFail(() -> env.disk().syncDirectory(Disk.Lane.BULK, done), done));
    file.close();
  }

  private void retry() {
    retryDue = false;
    write(() -> {});
  }

  private static byte @Nullable [] intactAt(int start, byte[] found) {
    byte[] rest = Arrays.copyOfRange(found, start, found.length);
    if (rest.length <= HEADER_BYTES) {
      return null;
    }
    Decoder in = new Decoder(rest);
    int checksum = in.getInt();
    int length = in.getInt();
    return length > HEADER_BYTES && length <= rest.length && checksum == checksum(rest, length)
        ? Arrays.copyOf(rest, length)
        : null;
  }

  private void onRead(byte[] intact, ObjIntConsumer<Decoder> reader) {
    Decoder in = new Decoder(intact, HEADER_BYTES, intact.length - HEADER_BYTES);
    int written = in.getByte();
    if (written > format) {
      env.halt(
          "the file " + name + " has format " + written + ", and this build reads up to " + format);
      return;
    }
    reader.accept(in, written);
    bytes = intact;
    stored = bytes;
  }

  private static int checksum(byte[] bytes, int length) {
    return Checksums.of(bytes, Integer.BYTES, length - Integer.BYTES);
  }
}
