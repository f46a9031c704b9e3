package dev.understudy.state.snapshot;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.machine.Position;

/** Which state a snapshot holds. */
public record SnapshotId(int partition, Position position, boolean usesStore) {
  void encode(Encoder out) {
    out.putVar(partition).putVar(position.index()).putLong(position.term()).putBoolean(usesStore);
  }

  static SnapshotId decode(Decoder in) {
    return new SnapshotId(in.getVarInt(), new Position(in.getVar(), in.getLong()), in.getBoolean());
  }
}
