package dev.understudy.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts the state's chunks into blocks of bounded size. */
final class SnapshotCutter {
  private final RaftSnapshot snapshot;
  private final Iterator<byte[]> chunks;
  private final int blockBytes;
  private byte @Nullable [] chunk;
  private int offset;

  SnapshotCutter(RaftSnapshot snapshot, Iterator<byte[]> chunks, int blockBytes) {
    this.snapshot = snapshot;
    this.chunks = chunks;
    this.blockBytes = blockBytes;
  }

  SnapshotBlock next() {
    List<SnapshotBlock.Piece> pieces = new ArrayList<>();
    int room = blockBytes;
    while (room > 0 && hasMore()) {
      byte[] bytes = chunk == null ? chunks.next() : chunk;
      int end = Math.min(bytes.length, offset + room);
      boolean endsChunk = end == bytes.length;
      pieces.add(new SnapshotBlock.Piece(Arrays.copyOfRange(bytes, offset, end), endsChunk));
      room -= end - offset + SnapshotBlock.PIECE_OVERHEAD_BYTES;
      chunk = endsChunk ? null : bytes;
      offset = endsChunk ? 0 : end;
    }
    return new SnapshotBlock(snapshot, pieces, !hasMore());
  }

  private boolean hasMore() {
    return chunk != null || chunks.hasNext();
  }
}
