package dev.understudy.state.copy;

import dev.understudy.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;

/**
 * A run of bytes whose ends are chosen by the content. So two snapshots of nearly the same state
 * have nearly the same chunks, even where bytes were inserted or removed.
 */
record Chunk(long offset, int length, Digest digest) {
  private static final int MIN_BYTES = 4 << 10;
  private static final int MAX_BYTES = 64 << 10;

  /** A chunk ends where this many top bits of a hash of the last 64 bytes are zero. */
  private static final int CUT_BITS = 13;

  /** The first half of a SHA-256. Users choose the bytes, so a weaker hash would not do. */
  record Digest(long high, long low) {
    static final int BYTES = 16;
  }

  /** Cuts bytes into chunks, whose offsets count from a start. */
  static List<Chunk> cut(byte[] bytes, long start) {
    MessageDigest sha = sha256();
    List<Chunk> chunks = new ArrayList<>();
    for (int from = 0; from < bytes.length; ) {
      int length = endOfChunk(bytes, from) - from;
      sha.update(bytes, from, length);
      ByteBuffer sum = ByteBuffer.wrap(sha.digest());
      chunks.add(new Chunk(start + from, length, new Digest(sum.getLong(), sum.getLong())));
      from += length;
    }
    return chunks;
  }

  static int checksum(byte[] bytes) {
    return Checksums.of(bytes, 0, bytes.length);
  }

  private static int endOfChunk(byte[] bytes, int from) {
    int limit = Math.min(bytes.length, from + MAX_BYTES);
    long hash = 0;
    for (int at = from + MIN_BYTES; at < limit; at++) {
      hash = (hash << 1) + (bytes[at] + 129) * 0x9E3779B97F4A7C15L;
      if (hash >>> (Long.SIZE - CUT_BITS) == 0) {
        return at + 1;
      }
    }
    return limit;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
