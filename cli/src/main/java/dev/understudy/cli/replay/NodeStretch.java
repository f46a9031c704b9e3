package dev.understudy.cli.replay;

import dev.understudy.cli.support.Failure;
import dev.understudy.log.LogSettings;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.log.SharedLog;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.rocks.Migration;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StoreChoice;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.memory.MemoryEngine;
import dev.understudy.state.runs.RunEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a stopped node has of a partition: the whole log, or the part after its stored state. */
public final class NodeStretch implements ReplayInput {
  private static final int READ_BYTES = 1 << 20;

  private final ScratchCopy copy;
  private final int partition;
  private final BlockingLoop loop;
  private @Nullable PartitionLog log;

  public NodeStretch(Path nodeDirectory, int loopNumber, int partition) throws IOException {
    this.partition = partition;
    copy = ScratchCopy.of(nodeDirectory, loopNumber, partition);
    Migration.run(copy.directory(), copy.directory(), note -> {});
    loop = new BlockingLoop(copy.directory());
  }

  @Override
  public BlockingLoop loop() {
    return loop;
  }

  @Override
  public LiveState open(Host host) {
    log = openLog();
    boolean onDisk = StoreChoice.isDisk(loop.env.disk().filesAtStart().keySet());
    Engine engine =
        loop.get(() -> onDisk ? new RunEngine(host, new DiskStore(1)) : new MemoryEngine(host));
    TreeMap<Integer, Position> stored = loop.await(engine::open);
    return loop.get(() -> attach(engine, stored.getOrDefault(partition, Position.EMPTY)));
  }

  private PartitionLog openLog() {
    NodeLog logs =
        loop.await(
            then ->
                SharedLog.open(loop.env, copy.node(), LogSettings.DEFAULTS, Observer.NONE, then));
    List<Integer> held = loop.get(logs::partitions);
    if (!held.contains(partition)) {
      throw new IllegalArgumentException(
          "this loop has no partition %d, but has %s"
              .formatted(partition, held.stream().limit(100).toList()));
    }
    return loop.get(() -> logs.partition(partition));
  }

  private LiveState attach(Engine engine, Position stored) {
    if (stored.isIn(log())) {
      // The log leaves out a commit point that a stored state shows.
      log().committed(stored.index());
    }
    if (log().baseIndex() == 0) {
      engine.erase(partition);
      return engine.attach(partition, Position.EMPTY);
    }
    if (!stored.isIn(log())) {
      throw new Failure("this node has no state that its log goes on from: use another replica");
    }
    return engine.attach(partition, stored);
  }

  @Override
  public long lastIndex() {
    return loop.get(log()::lastIndex);
  }

  @Override
  public long committedIndex() {
    return loop.get(log()::committedIndex);
  }

  @Override
  public List<Entry> readFrom(long index) {
    List<Entry> entries = loop.await(then -> log().read(index, READ_BYTES, then));
    if (entries.isEmpty()) {
      throw new Failure("the log is damaged at index " + index + ": use another replica");
    }
    return entries;
  }

  private PartitionLog log() {
    return Objects.requireNonNull(log);
  }

  @Override
  public void close() {
    loop.close();
    copy.close();
  }
}
