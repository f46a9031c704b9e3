package dev.understudy.state.copy;

import dev.understudy.protocol.wire.Checksums;
import dev.understudy.state.rows.Cutter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;

/** A run of a snapshot's bytes, which a snapshot of nearly the same state mostly has too. */
record Chunk(long offset, int length, Digest digest) {
  private static final Cutter CUTTER = new Cutter(4 << 10, 64 << 10, 13);

  /** The first half of a SHA-256. Users choose the bytes, so a weaker hash would not do. */
  record Digest(long high, long low) {
    static final int BYTES = 16;
  }

  /** Cuts bytes into chunks, whose offsets count from a start. */
  static List<Chunk> cut(byte[] bytes, long start) {
    MessageDigest sha = sha256();
    List<Chunk> chunks = new ArrayList<>();
    for (int from = 0; from < bytes.length; ) {
      int length = CUTTER.endOfChunk(bytes, from) - from;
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

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
