package dev.understudy.state.memory;

import dev.understudy.service.VersionedMachine;
import dev.understudy.service.Versions;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.snapshot.SnapshotReader;
import java.io.IOException;

/** Builds a partition's state from the blocks of a checkpoint or copy, on the worker. */
final class ContentsBuilder {
  private final Host host;
  private final Position position;
  private final SnapshotReader reader;
  private final GroupTable table;

  /** The service refused a state that arrived whole. */
  static final class NotLoaded extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotLoaded(Throwable cause) {
      super("the service cannot load it: " + cause, cause);
    }
  }

  ContentsBuilder(Host host, int partition, Position position) {
    this.host = host;
    this.position = position;
    reader = new SnapshotReader(host.identity(partition, position));
    table = new GroupTable(host.env().random().nextLong());
  }

  void add(byte[] bytes, int offset, int length) {
    reader.add(
        bytes,
        offset,
        length,
        (name, count, rowBytes) -> {
          GroupTable.Group group = table.rows(name);
          group.reserve(count, rowBytes);
          return group::put;
        });
  }

  Contents build() {
    return build(Versions.UNNAMED);
  }

  /** That version, if it is named, loads a heap state that its own cannot. */
  Contents build(long rescuer) {
    Contents contents = new Contents(host, table, position, reader.ids());
    if (!host.service().usesStore()) {
      try {
        if (contents.machine.instance() instanceof VersionedMachine versioned) {
          versioned.fallBackTo(rescuer);
        }
        reader.heap().loadInto(contents.machine.instance());
      } catch (IOException
          | RuntimeException
          | LinkageError
          | AssertionError
          | StackOverflowError e) {
        throw new NotLoaded(e);
      }
    }
    return contents;
  }
}
