package dev.understudy.cli.backup.storage;

import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Reads files that consist of objects. Many small states share a pack, so it keeps some blocks. */
final class Pieces {
  private static final int BLOCK_BYTES = 2 << 20;
  private static final int MOST_BLOCKS = 48;

  private final Bucket bucket;
  private final Map<Block, FutureTask<byte[]>> blocks = new LinkedHashMap<>(16, 0.75f, true);

  /** The first so many bytes of an object, which lie at that offset of its file. */
  record Piece(String key, long offset, long bytes) {
    long end() {
      return offset + bytes;
    }
  }

  private record Block(String key, long offset, int bytes) {}

  Pieces(Bucket bucket) {
    this.bucket = bucket;
  }

  /** The pieces follow one another from 0. */
  InputStream open(List<Piece> all, long from) {
    TreeMap<Long, Piece> byOffset = new TreeMap<>();
    all.forEach(each -> byOffset.put(each.offset, each));
    return new InputStream() {
      private long at = from;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        Map.Entry<Long, Piece> found = byOffset.floorEntry(at);
        if (found == null || at >= found.getValue().end()) {
          return length == 0 ? 0 : -1;
        }
        Piece piece = found.getValue();
        long start = (at - piece.offset) / BLOCK_BYTES * BLOCK_BYTES;
        byte[] block =
            load(new Block(piece.key, start, (int) Math.min(BLOCK_BYTES, piece.bytes - start)));
        int skipped = (int) (at - piece.offset - start);
        int count = Math.min(length, block.length - skipped);
        System.arraycopy(block, skipped, into, offset, count);
        at += count;
        return count;
      }
    };
  }

  private byte[] load(Block block) throws IOException {
    FutureTask<byte[]> loading;
    synchronized (blocks) {
      loading =
          blocks.computeIfAbsent(
              block,
              absent -> new FutureTask<>(() -> bucket.get(block.key, block.offset, block.bytes)));
      if (blocks.size() > MOST_BLOCKS) {
        blocks.remove(blocks.keySet().iterator().next());
      }
    }
    loading.run();
    return await(loading);
  }

  static byte[] await(FutureTask<byte[]> loading) throws IOException {
    try {
      return Objects.requireNonNull(loading.get());
    } catch (ExecutionException | InterruptedException failure) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      throw new IOException(cause.getMessage(), cause);
    }
  }
}
