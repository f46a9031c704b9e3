package dev.understudy.raft;

import dev.understudy.env.DiskFile;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One frame of a snapshot file, and the unit in which the file is sent. */
record SnapshotBlock(RaftSnapshot snapshot, List<Piece> pieces, boolean last) {
  static final Codec<SnapshotBlock> CODEC = Codec.of(SnapshotBlock::encode, SnapshotBlock::decode);

  /** A piece's share of a block beyond its bytes, rounded up. */
  static final int PIECE_OVERHEAD_BYTES = 8;

  private static final Codec<List<Piece>> PIECES = Records.listOf(Records.codec(Piece.class));
  private static final int MAX_FRAME_BYTES = Limits.MAX_PIECE_BYTES + (8 << 10);

  /** All or part of one of the state's chunks. */
  record Piece(byte[] bytes, boolean endsChunk) {}

  void encode(Encoder out) {
    snapshot.encode(out);
    PIECES.encode(pieces, out);
    out.putBoolean(last);
  }

  static SnapshotBlock decode(Decoder in) {
    return new SnapshotBlock(RaftSnapshot.decode(in), PIECES.decode(in), in.getBoolean());
  }

  /** Reads the block at a position, or gives null if it is damaged. */
  static void read(
      DiskFile file,
      long position,
      Consumer<Frame.@Nullable Found<SnapshotBlock>> then,
      Consumer<IOException> failed) {
    file.read(
        position,
        MAX_FRAME_BYTES,
        bytes -> then.accept(Frame.decode(CODEC, bytes, 0, position)),
        failed);
  }

  @Override
  public String toString() {
    return (last ? "last block of " : "block of ") + snapshot.index();
  }
}
