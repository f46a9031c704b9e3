package dev.understudy.node.session;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * A small file of checksum, length, format, and then a record. It is written in place, so one that
 * is torn reads as absent.
 */
final class SealedFile {
  private static final int HEADER_BYTES = 8;
  private static final long RETRY_NANOS = 5_000_000_000L;

  private final Environment env;
  private final String name;
  private final int format;
  private byte[] bytes = {};
  private byte[] stored = {};
  private boolean retryDue;
  private boolean writing;
  private boolean isNameDurable;
  private final List<Runnable> waiting = new ArrayList<>();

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
    DiskFile file = env.disk().open(name, Disk.Lane.BULK);
    file.read(
        0,
        Math.toIntExact(length),
        found -> {
          onRead(found, reader);
          then.run();
        },
        failure ->
            env.halt(
                "cannot read " + name + ": " + failure.getMessage() + ". It was left as it is."));
    file.close();
  }

  /** Sets what the next write stores, and says whether that has changed. */
  boolean set(Consumer<Encoder> writer) {
    Encoder out = new Encoder(64).putInt(0).putInt(0).putByte(format);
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
    waiting.add(then);
    writeIfDue();
  }

  /** One at a time, or on a slow disk they would pile up ahead of the stores' flushes. */
  private void writeIfDue() {
    if (writing || waiting.isEmpty()) {
      return;
    }
    writing = true;
    List<Runnable> served = List.copyOf(waiting);
    waiting.clear();
    byte[] written = bytes;
    Completion done =
        failure -> {
          writing = false;
          if (failure == null) {
            stored = written;
            isNameDurable = true;
            served.forEach(Runnable::run);
          } else if (!retryDue) {
            retryDue = true;
            env.schedule(RETRY_NANOS, this::retry);
          }
          writeIfDue();
        };
    DiskFile file = env.disk().open(name, Disk.Lane.BULK);
    file.writeAndSync(
        0, bytes, bytes.length, isNameDurable ? done : orFail(() -> env.disk().syncDirectory(Disk.Lane.BULK, done), done));
    file.close();
  }

  private void retry() {
    retryDue = false;
    write(() -> {});
  }

  private void onRead(byte[] found, ObjIntConsumer<Decoder> reader) {
    if (found.length <= HEADER_BYTES) {
      return;
    }
    Decoder in = new Decoder(found);
    int checksum = in.getInt();
    int length = in.getInt();
    if (length > HEADER_BYTES && length <= found.length && checksum == checksum(found, length)) {
      int written = in.getByte();
      if (written > format) {
        env.halt(
            "the file "
                + name
                + " has format "
                + written
                + ", and this build reads up to "
                + format);
        return;
      }
      reader.accept(in, written);
      bytes = Arrays.copyOf(found, length);
      stored = bytes;
    }
  }

  private static int checksum(byte[] bytes, int length) {
    return Checksums.of(bytes, Integer.BYTES, length - Integer.BYTES);
  }
}
