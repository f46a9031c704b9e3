package dev.understudy.state.runs;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.DiskStore;
import java.io.IOException;
import java.util.function.Consumer;

/** One place of a run is damaged or cannot be read, which says nothing of the others. */
@SuppressWarnings("serial") // It never leaves the process.
final class BadRead extends DiskStore.Failure {
  final Run run;
  private final Consumer<BlockingReads> read;

  BadRead(Run run, boolean damage, IOException cause, Consumer<BlockingReads> read) {
    super(damage, cause);
    this.run = run;
    this.read = read;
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
