package dev.understudy.cli.replay;

import dev.understudy.cli.support.Failure;
import dev.understudy.log.LogSettings;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.log.SharedLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.StoredConfig;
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
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a stopped node has of a partition: the whole log, or the part after its stored state. */
public final class NodeStretch implements ReplayInput {
  private static final int READ_BYTES = 1 << 20;

  private final ScratchCopy copy;
  private final int partition;
  private final BlockingLoop loop;

  // Once it is open, it has one of these.
  private @Nullable PartitionLog log;
  private @Nullable LoggedSections sections;

  public NodeStretch(Path nodeDirectory, int loopNumber, int partition) throws IOException {
    this.partition = partition;
    copy = ScratchCopy.of(nodeDirectory, loopNumber, partition);
    Migration.run(copy.directory(), note -> {});
    loop = new BlockingLoop(copy.directory());
  }

  @Override
  public BlockingLoop loop() {
    return loop;
  }

  @Override
  public LiveState open(Host host) {
    openLogs();
    boolean onDisk = StoreChoice.isDisk(loop.env.disk().filesAtStart().keySet());
    Engine engine =
        loop.get(() -> onDisk ? new RunEngine(host, new DiskStore(1)) : new MemoryEngine(host));
    TreeMap<Integer, Position> stored = loop.await(engine::open);
    return loop.get(() -> attach(engine, stored.getOrDefault(partition, Position.EMPTY)));
  }

  private void openLogs() {
    NodeLog logs =
        loop.await(
            then ->
                SharedLog.open(loop.env, copy.node(), LogSettings.DEFAULTS, Observer.NONE, then));
    List<Config> streams = loop.get(() -> streamsIn(logs));
    List<Integer> held = loop.get(logs::partitions);
    List<Integer> itsStreams =
        streams.stream()
            .filter(stream -> stream.partitions().contains(partition))
            .map(Config::partition)
            .toList();
    if (!itsStreams.isEmpty()) {
      sections = new LoggedSections(partition, this::read);
      Stream<Integer> own = held.contains(partition) ? Stream.of(partition) : Stream.of();
      for (int number : Stream.concat(own, itsStreams.stream()).toList()) {
        PartitionLog its = loop.get(() -> logs.partition(number));
        sections.add(its, loop.get(() -> LoggedSections.Extent.of(its)), number == partition);
      }
      return;
    }
    if (!held.contains(partition)
        || streams.stream().anyMatch(each -> each.partition() == partition)) {
      throw new IllegalArgumentException(
          "this loop has no partition %d, but has %s"
              .formatted(
                  partition,
                  held.stream().limit(100).map(number -> partitionsOf(number, streams)).toList()));
    }
    log = loop.get(() -> logs.partition(partition));
  }

  /** The oldest comes first. */
  private static List<Config> streamsIn(NodeLog logs) {
    return logs.partitions().stream()
        .map(number -> logs.partition(number).note())
        .filter(StoredConfig::isOfStream)
        .map(note -> StoredConfig.fromBytes(note).config())
        .sorted(Comparator.comparingLong(each -> Objects.requireNonNull(each.stream()).born()))
        .toList();
  }

  private static PartitionRanges partitionsOf(int number, List<Config> streams) {
    return streams.stream()
        .filter(each -> each.partition() == number)
        .map(Config::partitions)
        .findFirst()
        .orElse(PartitionRanges.of(number));
  }

  private LiveState attach(Engine engine, Position stored) {
    boolean goesOn = sections == null ? stored.isIn(log()) : sections.goOnFrom(stored);
    if (goesOn && sections == null) {
      // The log leaves out a commit point that a stored state shows.
      log().committed(stored.index());
    }
    if (sections == null ? log().baseIndex() == 0 : sections.areAll()) {
      engine.erase(partition);
      return engine.attach(partition, Position.EMPTY);
    }
    if (!goesOn) {
      throw new Failure("this node has no state that its log goes on from: use another replica");
    }
    return engine.attach(partition, stored);
  }

  @Override
  public PartitionCounts counts() {
    return PartitionCounts.any(partition);
  }

  @Override
  public long lastIndex() {
    return sections == null ? loop.get(log()::lastIndex) : sections.lastIndex();
  }

  @Override
  public long committedIndex() {
    return sections == null ? loop.get(log()::committedIndex) : sections.committedIndex();
  }

  @Override
  public List<Entry> readFrom(long index) {
    return sections == null ? read(log(), index) : sections.readFrom(index);
  }

  private List<Entry> read(PartitionLog from, long index) {
    List<Entry> entries = loop.await(then -> from.read(index, READ_BYTES, then));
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
