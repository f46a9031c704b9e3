package dev.understudy.state.runs.repair;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.state.DiskStore;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.file.BadPlace;
import dev.understudy.state.runs.file.Parity;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.StoredRuns;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One place of a run is damaged or cannot be read, which says nothing of the others. */
@SuppressWarnings("serial")
public // It never leaves the process.
final class BadRead extends DiskStore.Failure {
  public final Run run;

  /** The groups that its reader knows to need the place. Others may too. */
  public KeyRange groups = KeyRange.ALL;

  final long offset;
  private final int length;
  private final Consumer<BlockingReads> read;
  private @Nullable Positions sharedIds;

  public BadRead(
      Run run,
      long offset,
      int length,
      boolean damage,
      IOException cause,
      Consumer<BlockingReads> read) {
    super(damage, cause);
    this.run = run;
    this.offset = offset;
    this.length = length;
    this.read = read;
  }

  /** It was met on the way to the ids of a partition in shared runs, which is stored that far. */
  public BadRead ofIds(int partition, Position position) {
    sharedIds = Positions.of(partition, position);
    return this;
  }

  BadPlace place(PartitionRanges needing) {
    return new BadPlace(offset - run.start, length, isDamage(), needing);
  }

  public boolean isOfIds() {
    return sharedIds != null || endsRun();
  }

  /** Whether it is of request ids that a later flush has replaced. */
  public boolean isOfFormerIds(StoredRuns stored) {
    Positions read = sharedIds;
    return read == null
        ? endsRun() && run != stored.runs().withIds()
        : !stored.positions().positionOf(read.partitionAt(0)).equals(read.at(0));
  }

  private boolean endsRun() {
    return offset >= run.start + run.treeBytes;
  }

  /** What the file's parity can tell of the place. It is not for the loop. */
  List<Parity.Sector> restore(BlockingReads reads) {
    return Parity.restore(run.file, offset, length, reads);
  }

  /** Reads the place again, so it is not for the loop. */
  boolean persists(BlockingReads reads) {
    try {
      read.accept(reads);
      return false;
    } catch (BadRead again) {
      return true;
    }
  }
}
