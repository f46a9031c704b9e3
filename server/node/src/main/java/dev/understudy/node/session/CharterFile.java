package dev.understudy.node.session;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the charter, and the epochs that it is promised to: checksum, length, format,
 * then the record. It is written in place. The leader sends the charter again to each new boot, and
 * an epoch that has been founded is stored with the log.
 */
final class CharterFile {
  private static final String NAME = "charter";
  private static final int FORMAT = 2;
  private static final int HEADER_BYTES = 8;
  private static final long RETRY_NANOS = 5_000_000_000L;
  private static final Codec<Contents> CODEC = Records.codec(Contents.class);

  private final Environment env;
  private Contents contents = new Contents(null, List.of());
  private byte[] bytes = {};
  private boolean read;
  private boolean retryDue;

  private record Contents(@Nullable Charter charter, List<Long> promised) {}

  private record FirstCharter(byte[] plan, List<Charter.Run> roster) {}

  private record FirstContents(@Nullable FirstCharter charter, List<Long> promised) {
    Contents upgraded() {
      return new Contents(
          charter == null ? null : new Charter(charter.plan, charter.roster, new byte[0], 0),
          promised);
    }
  }

  CharterFile(Environment env) {
    this.env = env;
    long length = env.disk().filesAtStart().getOrDefault(NAME, 0L);
    read = length == 0;
    if (!read) {
      DiskFile file = env.disk().open(NAME, Disk.Lane.BULK);
      file.read(0, Math.toIntExact(length), this::onRead, failure -> read = true);
      file.close();
    }
  }

  boolean hasBeenRead() {
    return read;
  }

  @Nullable Charter charter() {
    return contents.charter;
  }

  List<Long> promised() {
    return contents.promised;
  }

  void store(Charter next) {
    if (change(new Contents(next, contents.promised))) {
      write(() -> {});
    }
  }

  /** Calls back once that is durable. */
  void setPromised(List<Long> epochs, Runnable then) {
    change(new Contents(contents.charter, epochs));
    write(then);
  }

  private boolean change(Contents next) {
    Encoder out = new Encoder(64).putInt(0).putInt(0).putByte(FORMAT);
    CODEC.encode(next, out);
    out.setInt(Integer.BYTES, out.length());
    out.setInt(0, checksum(out.array(), out.length()));
    byte[] before = bytes;
    contents = next;
    bytes = out.toBytes();
    return !Arrays.equals(before, bytes);
  }

  private void write(Runnable then) {
    Completion done =
        failure -> {
          if (failure == null) {
            then.run();
          } else if (!retryDue) {
            retryDue = true;
            env.schedule(RETRY_NANOS, this::retry);
          }
        };
    DiskFile file = env.disk().open(NAME, Disk.Lane.BULK);
    file.writeAndSync(
        0, bytes, bytes.length, orFail(() -> env.disk().syncDirectory(Disk.Lane.BULK, done), done));
    file.close();
  }

  private void retry() {
    retryDue = false;
    write(() -> {});
  }

  private void onRead(byte[] found) {
    read = true;
    if (found.length <= HEADER_BYTES) {
      return;
    }
    Decoder in = new Decoder(found);
    int checksum = in.getInt();
    int length = in.getInt();
    if (length > HEADER_BYTES && length <= found.length && checksum == checksum(found, length)) {
      int format = in.getByte();
      if (format == 1) {
        contents = Records.codec(FirstContents.class).decode(in).upgraded();
      } else if (format == FORMAT) {
        contents = CODEC.decode(in);
      } else {
        env.halt("the charter has format " + format + ", and this build reads 1 to " + FORMAT);
      }
      bytes = Arrays.copyOf(found, length);
    }
  }

  private static int checksum(byte[] bytes, int length) {
    return Checksums.of(bytes, Integer.BYTES, length - Integer.BYTES);
  }
}
