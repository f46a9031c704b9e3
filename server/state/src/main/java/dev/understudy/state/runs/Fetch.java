package dev.understudy.state.runs;

import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import dev.understudy.state.rows.Miss;
import java.util.function.Consumer;

/**
 * Makes a read that has missed the cache once more, beside the worker, which brings its blocks in.
 * The partition's tasks wait meanwhile, so its layers stay as they are.
 */
final class Fetch extends Miss {
  private static final long serialVersionUID = 1;

  private final transient RunWorker worker;
  private final transient Consumer<BlockSource> read;

  Fetch(RunWorker worker, Consumer<BlockSource> read) {
    this.worker = worker;
    this.read = read;
  }

  @Override
  public void fetch(Runnable done) {
    Environment env = worker.host.env();
    env.reached("a call waits aside for the disk");
    Long startNanos = env.nanos();
    worker.fetchingSince.add(startNanos);
    env.offloadRead(
        this::readIntoCache,
        unused -> {
          worker.fetchingSince.remove(startNanos);
          done.run();
        });
  }

  private boolean readIntoCache() {
    CachedReader reader = worker.readers.take(true);
    try {
      read.accept(reader);
    } catch (DiskStore.Failure forTheCallToFind) {
      return false;
    } finally {
      reader.close();
    }
    return true;
  }

  /** The cache has it. */
  @Override
  public void deliver() {}
}
