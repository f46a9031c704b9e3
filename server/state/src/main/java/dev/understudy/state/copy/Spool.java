package dev.understudy.state.copy;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that have arrived for one partition, in a file that outlives attempts and restarts. It
 * is only a bag of chunks: anything wrong with it costs a transfer, never an answer.
 *
 * <p>A record is its length, its checksum, the ballast received so far, and bytes. Callbacks come
 * in the order of the calls, because all run in one lane.
 */
final class Spool {
  /** The digit is the version of the format. */
  static final String PREFIX = "copy-1-";

  private static final int HEAD_BYTES = 16;

  /** Their digests fit in a frame. */
  private static final int MAX_CHUNKS = 400_000;

  private final Environment env;
  private final String name;
  private final List<Chunk> chunks = new ArrayList<>();
  private @Nullable DiskFile file;
  private long indexedBytes;
  private long endBytes;
  private long ballastBytes;
  private BooleanSupplier keeps = () -> false;
  private long syncedBytes;

  /** Counts closings, after which work that is under way is dropped. */
  private int closings;

  Spool(Environment env, String name) {
    this.env = env;
    this.name = name;
  }

  /**
   * Opens the file and learns what it holds, up to its first bad record.
   *
   * @param keepsMore whether what has just arrived is to be added
   */
  void open(BooleanSupplier keepsMore, Runnable done) {
    keeps = keepsMore;
    file = env.disk().open(name, Disk.Lane.BULK);
    indexNext(closings, done);
  }

  CopyMessage.Have have() {
    Encoder out = new Encoder(chunks.size() * Chunk.Digest.BYTES);
    chunks.forEach(chunk -> out.putLong(chunk.digest().high()).putLong(chunk.digest().low()));
    return new CopyMessage.Have(out.toBytes(), ballastBytes);
  }

  /** The chunks, numbered as in {@link #have}. */
  List<Chunk> chunks() {
    return chunks;
  }

  /** Gives fewer bytes if they cannot be read. */
  void read(long offset, int length, Consumer<byte[]> then) {
    Objects.requireNonNull(file).read(offset, length, then, failure -> then.accept(new byte[0]));
  }

  void append(List<byte[]> pieces, long ballastSoFar, Completion done) {
    if (!keeps.getAsBoolean()) {
      env.atEndOfTurn(() -> done.onComplete(null));
      return;
    }
    int length = pieces.stream().mapToInt(piece -> piece.length).sum();
    Encoder out = new Encoder(HEAD_BYTES + length).putInt(length).putInt(0).putLong(ballastSoFar);
    pieces.forEach(piece -> out.putRaw(piece, 0, piece.length));
    out.setInt(Integer.BYTES, checksum(out.array(), HEAD_BYTES, length, ballastSoFar));
    // No heap of dirty pages may build up ahead of the log's syncs.
    if (length == 0 || Math.abs(endBytes - syncedBytes) >= Snapshots.BLOCK_BYTES) {
      if (syncedBytes == 0) {
        env.disk().syncDirectory(Disk.Lane.BULK, harmless -> {});
      }
      syncedBytes = endBytes;
      Objects.requireNonNull(file).writeAndSync(endBytes, out.array(), out.length(), done);
    } else {
      Objects.requireNonNull(file).write(endBytes, out.array(), out.length(), done);
    }
    endBytes += out.length();
  }

  void close() {
    closings++;
    if (file != null) {
      file.close();
      file = null;
    }
  }

  /** Empties it. A file that cannot be deleted is found again by the next boot. */
  void delete() {
    close();
    chunks.clear();
    indexedBytes = 0;
    ballastBytes = 0;
    env.disk().delete(name, Disk.Lane.BULK, harmless -> {});
  }

  private void indexNext(int opening, Runnable done) {
    endBytes = indexedBytes;
    read(
        indexedBytes,
        HEAD_BYTES,
        head -> {
          if (opening == closings) {
            onHead(head, opening, done);
          }
        });
  }

  private void onHead(byte[] head, int opening, Runnable done) {
    Decoder in = new Decoder(head);
    int length = head.length < HEAD_BYTES ? -1 : in.getInt();
    if (length < 0 || length > Snapshots.MAX_BLOCK_BYTES) {
      done.run();
      return;
    }
    int checksum = in.getInt();
    long ballast = in.getLong();
    long start = indexedBytes + HEAD_BYTES;
    read(
        start,
        length,
        bytes ->
            env.offloadBulk(
                () ->
                    bytes.length == length && checksum(bytes, 0, length, ballast) == checksum
                        ? Optional.of(Chunk.cut(bytes, start))
                        : Optional.<List<Chunk>>empty(),
                found -> {
                  if (opening != closings) {
                    return;
                  }
                  if (found.isEmpty()) {
                    done.run();
                    return;
                  }
                  found.get().stream()
                      .limit(MAX_CHUNKS - (long) chunks.size())
                      .forEach(chunks::add);
                  ballastBytes = Math.max(ballastBytes, ballast);
                  indexedBytes = start + length;
                  indexNext(opening, done);
                }));
  }

  /** Zeros do not pass for an empty record. */
  private static int checksum(byte[] bytes, int offset, int length, long ballast) {
    return ~(Checksums.of(bytes, offset, length) ^ Long.hashCode(ballast));
  }
}
