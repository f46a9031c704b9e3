package dev.understudy.cli.replay;

import dev.understudy.cli.backup.SavedBackup;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.cluster.Linux;
import dev.understudy.env.Completion;
import dev.understudy.protocol.Entry;
import dev.understudy.runtime.disk.BootFiles;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.memory.MemoryEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A partition as a backup saved it, in memory, and its archived log. */
public final class ArchivedStretch implements ReplayInput {
  private final SavedBackup backup;
  private final int partition;
  private final Position position;
  private final Path scratch;
  private final BlockingLoop loop;

  public ArchivedStretch(Storage directory, int partition) throws IOException {
    this.partition = partition;
    backup = new SavedBackup(directory);
    position = backup.position(partition);
    scratch = Files.createTempDirectory("understudy-replay");
    loop = new BlockingLoop(scratch);
  }

  @Override
  public BlockingLoop loop() {
    return loop;
  }

  @Override
  public LiveState open(Host host) throws IOException {
    Engine engine = loop.get(() -> new MemoryEngine(host));
    loop.await(engine::open);
    CompletableFuture<LiveState> built = new CompletableFuture<>();
    Snapshots.Import loading =
        loop.get(() -> engine.startImport(partition, position, built::complete));
    backup.readBlocks(partition, block -> await(done -> loading.add(block, done)));
    await(loading::finish);
    return built.join();
  }

  private void await(Consumer<Completion> step) {
    Optional<IOException> failure =
        loop.await(then -> step.accept(any -> then.accept(Optional.ofNullable(any))));
    if (failure.isPresent()) {
      throw new UncheckedIOException(failure.get());
    }
  }

  @Override
  public PartitionCounts counts() {
    return new PartitionCounts(partition, backup.partitions(), backup.partitions());
  }

  @Override
  public long lastIndex() {
    return backup.lastIndex(partition);
  }

  @Override
  public long committedIndex() {
    return lastIndex();
  }

  @Override
  public List<Entry> readFrom(long index) throws IOException {
    return backup.readFrom(partition, index);
  }

  @Override
  public void close() throws IOException {
    backup.close();
    loop.close();
    BootFiles.ofThisMachine().forget(scratch);
    Linux.deleteTree(scratch);
  }
}
