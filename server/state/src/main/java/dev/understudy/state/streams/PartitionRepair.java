package dev.understudy.state.streams;

import dev.understudy.env.Completion;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunImport;
import dev.understudy.state.runs.difference.DifferenceBlocks;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.StoredStream;
import java.io.IOException;
import java.util.List;

/** Replaces some partitions of a stream with another replica's, while the rest go on applying. */
public final class PartitionRepair {
  static final Codec<PartitionRanges> WANTED = Records.codec(PartitionRanges.class);

  private static final long LOOK_NANOS = 10_000_000;

  private final StreamState stream;
  private final PartitionRanges wanted;

  PartitionRepair(StreamState stream, PartitionRanges wanted) {
    this.stream = stream;
    this.wanted = wanted;
  }

  /** As {@link Snapshots#wantedPart}. */
  public byte[] wantedPart() {
    return WANTED.toBytes(wanted);
  }

  /** The position is the source's, in the stream's log. */
  public Snapshots.Import startImport(Position position) {
    return new RunImport(
        stream.engine,
        new DifferenceBlocks(
            stream.engine, StoredStream.exactlyAt(stream.number, wanted, position), List.of()),
        (from, copies, done) -> install(from, position, copies, done));
  }

  /** Only once this replica has applied that entry can its log show whose history it is. */
  private void install(
      RunImport from, Position position, List<StoredRuns> copies, Completion done) {
    if (from.hasEnded()) {
      return;
    }
    if (stream.isClosed() || stream.repair() != this || takesCalls()) {
      done.onComplete(new IOException("it is no longer wanted"));
    } else if (stream.appliedIndex() < position.index()) {
      stream.engine.host.env().schedule(LOOK_NANOS, () -> install(from, position, copies, done));
    } else if (!position.isIn(stream.log())) {
      done.onComplete(new IOException("the log does not go on from it"));
    } else {
      stream.partitions.replace(wanted, copies);
      from.abandon();
      stream.onReplaced(wanted, position.index());
      done.onComplete(null);
    }
  }

  /** A primary's state has writes that are not committed, and a copy would lack them. */
  private boolean takesCalls() {
    return wanted.stream().anyMatch(partition -> stream.partitions.get(partition).takesCalls());
  }
}
