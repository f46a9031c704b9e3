package dev.understudy.state.runs.file;

import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * How far the listed runs of a stream's partitions go in its log. They are flushed at different
 * times, so that takes two positions.
 *
 * @param low every section through this entry is in them
 * @param high no section after this entry is
 * @param ancestors the low position holds only once these have been applied too, in this order
 */
public record StoredStream(
    int number, PartitionRanges partitions, Position low, Position high, List<Ancestor> ancestors) {
  private static final Codec<List<Ancestor>> ANCESTORS =
      Records.listOf(Records.codec(Ancestor.class));

  /** That of a copy, or of an empty state. */
  public static StoredStream exactlyAt(int number, PartitionRanges partitions, Position position) {
    return new StoredStream(number, partitions, position, position, List.of());
  }

  /** What a copy of it says of itself. */
  public byte[] identity() {
    Encoder out = new Encoder(64);
    encode(out);
    return out.toBytes();
  }

  public void encode(Encoder out) {
    out.putVar(number).putVar(partitions.runs().size());
    partitions.runs().forEach(range -> out.putVar(range.first()).putVar(range.count()));
    out.putVar(low.index()).putVar(low.term()).putVar(high.index()).putVar(high.term());
    ANCESTORS.encode(ancestors, out);
  }

  static StoredStream decode(Decoder in) {
    int number = in.getVarInt();
    List<PartitionRanges.Run> ranges = new ArrayList<>();
    for (int left = in.getCount(), before = 0; left > 0; left--) {
      PartitionRanges.Run range = new PartitionRanges.Run(in.getVarInt(), in.getVarInt(), before);
      ranges.add(range);
      before += range.count();
    }
    return new StoredStream(
        number,
        new PartitionRanges(ranges),
        new Position(in.getVar(), in.getVar()),
        new Position(in.getVar(), in.getVar()),
        ANCESTORS.decode(in));
  }
}
