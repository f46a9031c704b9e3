package dev.understudy.state.memory;

import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.Slabs;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Everything in one partition's state in memory. It belongs to one thread at a time. */
final class Contents implements Supplier<GroupTable>, StoreCalls.Backing {
  private static final byte[] NO_IDS = {};

  final PartitionMachine machine;
  private final long tableSeed;
  private @Nullable GroupTable table;
  private @Nullable Slabs slabs;

  /** The empty state. */
  Contents(Host host, long tableSeed) {
    this.tableSeed = tableSeed;
    machine = host.machine(this, Position.EMPTY, NO_IDS);
  }

  Contents(Host host, GroupTable table, Position position, byte[] ids) {
    this.table = table;
    tableSeed = 0;
    machine = host.machine(this, position, ids);
  }

  @Override
  public PartitionMachine machine() {
    return machine;
  }

  @Override
  public void listParts(List<Object> found) {
    found.add(this);
    if (table != null) {
      found.add(table);
    }
  }

  @Override
  public GroupTable get() {
    if (table == null) {
      table = new GroupTable(tableSeed);
      if (slabs != null) {
        table.use(slabs);
      }
    }
    return table;
  }

  /** Hands these contents to the worker that has those slabs, which must {@link #end} them. */
  Contents keptIn(Slabs shared) {
    slabs = shared;
    if (table != null) {
      table.use(shared);
    }
    return this;
  }

  /** A {@link dev.understudy.state.calls.Prefetch.GroupWarmer}. */
  static int warm(StoreCalls.Backing[] backings, byte[][] names, int count) {
    GroupTable[] tables = new GroupTable[count];
    for (int i = 0; i < count; i++) {
      tables[i] = ((Contents) backings[i]).get();
    }
    return GroupTable.warm(tables, names, count);
  }

  void end() {
    if (table != null) {
      table.clear();
    }
  }
}
