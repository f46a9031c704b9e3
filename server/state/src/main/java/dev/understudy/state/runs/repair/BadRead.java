package dev.understudy.state.runs.repair;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.DiskStore;
import dev.understudy.state.runs.file.Parity;
import dev.understudy.state.runs.file.Run;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** One place of a run is damaged or cannot be read, which says nothing of the others. */
@SuppressWarnings("serial")
public // It never leaves the process.
final class BadRead extends DiskStore.Failure {
  public final Run run;
  private final long offset;
  private final int length;
  private final Consumer<BlockingReads> read;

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

  public boolean isOfIds() {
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
