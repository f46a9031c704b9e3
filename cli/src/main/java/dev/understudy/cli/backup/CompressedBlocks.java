package dev.understudy.cli.backup;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.compression.Compressor;
import dev.understudy.state.compression.Zstandard;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.snapshot.Frames;
import java.util.Arrays;

/**
 * A snapshot whose blocks are compressed. An instance takes a file's frames, and passes on the
 * plain blocks of a snapshot of either kind.
 *
 * <pre>
 * snapshot   {@link #MARK} block...
 * block      0 bytes | method:1 length:var compressed-bytes
 * </pre>
 */
final class CompressedBlocks implements Frames.Taker {
  /** To an earlier release it is the head of a snapshot of a later format. */
  static final byte[] MARK = {0, 3};

  private static final int PLAIN = 0;

  private final Frames.Taker taker;
  private boolean hasBegun;
  private boolean isCompressed;

  CompressedBlocks(Frames.Taker taker) {
    this.taker = taker;
  }

  static byte[] encode(byte[] block, Compressor compressor) {
    int shorter = compressor.passes(block.length) ? 0 : compressor.compress(block, 0, block.length);
    Encoder out = new Encoder(Long.BYTES + (shorter == 0 ? block.length : shorter));
    return (shorter == 0
            ? out.putByte(PLAIN).putRaw(block, 0, block.length)
            : out.putByte(Zstandard.METHOD)
                .putVar(block.length)
                .putRaw(compressor.made(), 0, shorter))
        .toBytes();
  }

  @Override
  public void accept(byte[] bytes, int offset, int length) {
    if (isCompressed) {
      decode(bytes, new Decoder(bytes, offset, length));
    } else if (!hasBegun && Arrays.equals(bytes, offset, offset + length, MARK, 0, MARK.length)) {
      isCompressed = true;
    } else {
      taker.accept(bytes, offset, length);
    }
    hasBegun = true;
  }

  private void decode(byte[] bytes, Decoder in) {
    int method = in.getByte();
    if (method == PLAIN) {
      taker.accept(bytes, in.position(), in.remaining());
      return;
    }
    int length = in.getVarInt();
    if (method != Zstandard.METHOD || length > Snapshots.MAX_BLOCK_BYTES) {
      throw new MalformedException("no block of " + length + " bytes has the method " + method);
    }
    byte[] plain = new byte[length];
    Zstandard.decompress(bytes, in.position(), in.remaining(), plain, 0, length);
    taker.accept(plain, 0, length);
  }
}
