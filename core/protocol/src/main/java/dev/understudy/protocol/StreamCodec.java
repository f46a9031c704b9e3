package dev.understudy.protocol;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes what never changes about a stream. Gathered partitions are mostly every third, and a
 * failure sends dozens of these, so equal runs at equal distances are written once.
 */
final class StreamCodec implements Codec<Config.OfStream> {
  private static final Codec<Regrouping> ORIGIN = Records.codec(Regrouping.class);

  @Override
  public void encode(Config.OfStream stream, Encoder out) {
    put(stream.partitions(), out);
    Regrouping origin = stream.origin();
    out.putSigned(stream.born()).putVar(origin == null ? 0 : 1 + origin.children().size());
    if (origin != null) {
      for (Regrouping.Child child : origin.children()) {
        put(child.partitions(), out.putVar(child.number()));
      }
      ORIGIN.encode(origin.withChildren(List.of()), out);
    }
  }

  @Override
  public Config.OfStream decode(Decoder in) {
    PartitionRanges partitions = ranges(in);
    long born = in.getSigned();
    List<Regrouping.Child> children = new ArrayList<>();
    int count = in.getCount() - 1;
    for (int left = count; left > 0; left--) {
      int number = in.getVarInt();
      PartitionRanges its = ranges(in);
      children.add(new Regrouping.Child(number, its.equals(partitions) ? partitions : its));
    }
    return new Config.OfStream(
        partitions, born, count < 0 ? null : ORIGIN.decode(in).withChildren(List.copyOf(children)));
  }

  private static void put(PartitionRanges partitions, Encoder out) {
    for (Strides.Stride stride : partitions.strides().strides) {
      out.putVar(stride.times()).putVar(stride.gap()).putVar(stride.count());
    }
    out.putVar(0);
  }

  private static PartitionRanges ranges(Decoder in) {
    Strides.Builder runs = new Strides.Builder();
    for (int times = in.getVarInt(); times > 0; times = in.getVarInt()) {
      if (!runs.add(times, in.getVarInt(), in.getVarInt(), Partitioning.MAX_PARTITIONS)) {
        throw new MalformedException("a stream has partitions that no cluster has");
      }
    }
    try {
      return new PartitionRanges(runs.build());
    } catch (IllegalArgumentException unsound) {
      throw new MalformedException(String.valueOf(unsound.getMessage()));
    }
  }
}
