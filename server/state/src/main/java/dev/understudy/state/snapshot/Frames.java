package dev.understudy.state.snapshot;

import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.copy.Snapshots;
import java.util.function.Consumer;

/**
 * Blocks in a file. Each follows its length and a checksum, which also covers its place in the
 * file.
 */
public final class Frames {
  private static final int HEADER = 8;

  private Frames() {}

  /** Takes a block, which is valid only during the call. */
  @FunctionalInterface
  public interface Taker {
    void accept(byte[] bytes, int offset, int length);
  }

  /** Frames what a task appends to a buffer that will be written at that offset of its file. */
  public static void append(Encoder out, long fileOffset, Consumer<Encoder> block) {
    int start = out.length();
    block.accept(out.putLong(0));
    int length = out.length() - start - HEADER;
    out.setInt(start, length);
    out.setInt(
        start + 4, Checksums.placed(out.array(), start + HEADER, length, fileOffset + start));
  }

  /**
   * Gives the whole blocks in bytes from that offset of a file, and returns the room that they
   * took.
   *
   * @throws MalformedException at the first damaged block
   */
  public static int read(byte[] bytes, long fileOffset, Taker taker) {
    int at = 0;
    while (bytes.length - at >= HEADER && frameLength(bytes, at) <= bytes.length - at) {
      int length = frameLength(bytes, at) - HEADER;
      int stored = new Decoder(bytes, at + 4, 4).getInt();
      if (stored != Checksums.placed(bytes, at + HEADER, length, fileOffset + at)) {
        throw new MalformedException("the block at byte " + (fileOffset + at) + " is damaged");
      }
      taker.accept(bytes, at + HEADER, length);
      at += HEADER + length;
    }
    return at;
  }

  /** The length of the block that starts there, with its header. */
  public static int frameLength(byte[] bytes, int at) {
    int length = new Decoder(bytes, at, bytes.length - at).getInt();
    if (length < 1 || length > Snapshots.MAX_BLOCK_BYTES) {
      throw new MalformedException("no block has " + length + " bytes");
    }
    return HEADER + length;
  }
}
