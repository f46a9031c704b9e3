package dev.understudy.state.memory;

import dev.understudy.protocol.Entry;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.GroupTable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Everything in one partition's state in memory. It belongs to one thread at a time. */
final class Contents implements Supplier<GroupTable>, StoreCalls.Backing {
  private static final byte[] NO_IDS = {};

  final PartitionMachine machine;
  private final long tableSeed;
  private @Nullable GroupTable table;
  private @Nullable MemoryEngine keeper;
  private long countedBytes;
  private volatile long rowBytes;

  /** The empty state. */
  Contents(Host host, long tableSeed) {
    this.tableSeed = tableSeed;
    machine = host.machine(this, Position.EMPTY, NO_IDS);
  }

  Contents(Host host, GroupTable table, Position position, byte[] ids) {
    this.table = table;
    rowBytes = table.rowBytes();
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
      if (keeper != null) {
        table.use(keeper.slabs);
      }
    }
    return table;
  }

  /** Hands these contents to that engine's worker, which must {@link #end} them. */
  Contents keptIn(MemoryEngine engine) {
    keeper = engine;
    if (table != null) {
      table.use(engine.slabs);
    }
    return this;
  }

  /** A {@link dev.understudy.state.calls.Prefetch.GroupWarmer}. */
  static int warm(
      StoreCalls.Backing[] backings, byte[][] names, boolean[] unusedAreCalls, int count) {
    GroupTable[] tables = new GroupTable[count];
    for (int i = 0; i < count; i++) {
      tables[i] = ((Contents) backings[i]).get();
    }
    return GroupTable.warm(tables, names, count);
  }

  @Override
  public void afterApplying(Entry entry) {
    if (table != null && table.memoryBytes() != countedBytes) {
      count(table.memoryBytes());
    }
    if (table != null && table.rowBytes() != rowBytes) {
      rowBytes = table.rowBytes();
    }
  }

  /** See {@link GroupTable#rowBytes}. Any thread may ask. */
  long rowBytes() {
    return rowBytes;
  }

  private void count(long bytes) {
    if (keeper != null) {
      keeper.rowBytes += bytes - countedBytes;
      countedBytes = bytes;
    }
  }

  void end() {
    count(0);
    if (table != null) {
      table.clear();
    }
  }
}
