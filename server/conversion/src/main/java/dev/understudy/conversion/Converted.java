package dev.understudy.conversion;

import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.RowSource;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A snapshot whose position is not known yet, since it is that of the entry that ends it. */
final class Converted {
  private static final SnapshotId UNKNOWN = new SnapshotId(0, Position.EMPTY, true);

  private final List<byte[]> blocks = new ArrayList<>();

  Converted(byte[] ids, @Nullable RowSource rows) {
    SnapshotWriter writer = new SnapshotWriter(UNKNOWN, ids, rows);
    for (byte[] block = writer.next(); block != null; block = writer.next()) {
      blocks.add(block);
    }
  }

  int count() {
    return blocks.size();
  }

  List<byte[]> blocksOf(SnapshotId identity) {
    blocks.set(0, Objects.requireNonNull(new SnapshotWriter(identity, new byte[0], null).next()));
    return blocks;
  }
}
