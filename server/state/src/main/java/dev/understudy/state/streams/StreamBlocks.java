package dev.understudy.state.streams;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.ImportedRuns;
import dev.understudy.state.runs.RunImport;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.StoredStream;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The blocks of a stream's copy. The first names the stream, and each other holds blocks of its
 * partitions' snapshots, so that small partitions share a trip to the disk. An instance reads them.
 */
final class StreamBlocks implements RunImport.Blocks {
  private static final int FORMAT = 1;

  private final StoredStream expected;
  private boolean hasHead;

  StreamBlocks(StoredStream expected) {
    this.expected = expected;
  }

  static byte[] head(StoredStream stream) {
    Encoder out = new Encoder(64).putVar(FORMAT);
    stream.encode(out);
    return out.toBytes();
  }

  static void append(Encoder block, int partition, Position position, byte[] ofSnapshot) {
    block.putVar(partition).putVar(position.index()).putVar(position.term()).putBytes(ofSnapshot);
  }

  @Override
  public void read(byte[] block, ImportedRuns into) {
    if (!hasHead) {
      hasHead = Arrays.equals(block, head(expected));
      requireHead();
      return;
    }
    for (Decoder in = new Decoder(block); in.remaining() > 0; ) {
      int partition = in.getVarInt();
      if (!expected.partitions().contains(partition)) {
        throw new MalformedException("partition " + partition + " is not in the stream");
      }
      Position position = new Position(in.getVar(), in.getVar());
      int length = in.getCount();
      into.add(partition, position, block, in.skip(length), length);
    }
  }

  @Override
  public byte[] identity() {
    return head(expected);
  }

  @Override
  public boolean expects(StoredRuns shard) {
    Positions partitions = shard.positions();
    return shard.isShared()
        && !shard.isEmpty()
        && IntStream.range(0, partitions.size())
            .map(partitions::partitionAt)
            .allMatch(expected.partitions()::contains);
  }

  private void requireHead() {
    if (!hasHead) {
      throw new MalformedException("it is not a copy of " + expected);
    }
  }
}
