package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.service.Service;
import dev.understudy.service.Versions;
import dev.understudy.state.PartitionCalls;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.saved.SavedStateFinder;
import dev.understudy.state.saved.Saving;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotReader;
import dev.understudy.state.work.Invocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Loads and saves each state of one partition as a write would, for a {@link StartCheck}. */
final class WriteRehearsal {
  private static final long LONGEST_SECONDS = 60;

  private final Environment env;
  private final Service service;
  private final int partition;
  private final Runnable then;
  private final List<byte[]> found = new ArrayList<>();
  private final SavedStateFinder finder = new SavedStateFinder((key, state) -> found.add(state));

  WriteRehearsal(Environment env, Service service, int partition, Runnable then) {
    this.env = env;
    this.service = service;
    this.partition = partition;
    this.then = then;
  }

  /** What cannot be read is left to the repairs, which need the node to start. */
  void begin(PartitionCalls state) {
    state.export(
        0,
        export -> {
          if (export == null) {
            then.run();
          } else {
            Position position = new Position(export.index(), export.term());
            read(export, new SnapshotReader(new SnapshotId(partition, position, true)));
          }
        });
  }

  private void read(Snapshots.Export export, SnapshotReader reader) {
    export.next(
        block -> {
          if (block == null) {
            export.close();
            rehearseHeapState();
            return;
          }
          try {
            reader.add(
                block,
                0,
                block.length,
                (group, count, bytes) -> (key, value) -> finder.take(group, key, value));
          } catch (SnapshotReader.Unsupported unconverted) {
            giveUp(export);
            return;
          }
          rehearseFound(service, () -> read(export, reader));
        },
        () -> giveUp(export));
  }

  private void giveUp(Snapshots.Export export) {
    export.close();
    then.run();
  }

  /** Another version's state passes to this one only if that can take it. */
  private void rehearseHeapState() {
    HeapRows.Saved saved = finder.heapState();
    Versions versions = Versions.of(service);
    if (saved == null || saved.version() != versions.own()) {
      then.run();
    } else {
      found.add(saved.state());
      rehearseFound(Objects.requireNonNull(versions.code(versions.own())), then);
    }
  }

  private void rehearseFound(Service code, Runnable passed) {
    List<byte[]> states = List.copyOf(found);
    found.clear();
    Timer limit =
        env.schedule(
            LONGEST_SECONDS * 1_000_000_000,
            () -> refuse("its load or save has not ended after " + LONGEST_SECONDS + " s"));
    env.offloadBulk(
        () -> objectionTo(code, states),
        objection -> {
          limit.cancel();
          objection.ifPresentOrElse(this::refuse, passed);
        });
  }

  private static Optional<String> objectionTo(Service code, List<byte[]> states) {
    try {
      states.forEach(state -> Saving.rehearseWrite(code, state));
      return Optional.empty();
    } catch (RuntimeException | Error dropped) {
      return Optional.of("a write " + Invocation.describe(dropped));
    }
  }

  private void refuse(String reason) {
    env.halt(
        ("this release and jar would drop writes to a stored state of partition %d: %s. Start the"
                + " node as before, or with a mended jar. With --skip-state-check it starts all the"
                + " same, and such states can only be read")
            .formatted(partition, reason));
  }
}
