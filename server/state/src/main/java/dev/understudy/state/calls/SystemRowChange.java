package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.protocol.Effect;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.Layer;
import dev.understudy.state.rows.LayeredRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a system command does to a partition's latest rows without a call of the service. */
final class SystemRowChange implements SystemRows {
  private final Runner by;
  private final PartitionMachine machine;
  private final Layer own;
  private final Changes changes = new Changes();
  private final List<byte[]> changedGroups = new ArrayList<>();

  private SystemRowChange(Runner by, PartitionMachine machine) {
    this.by = by;
    this.machine = machine;
    own = new Layer(by.shared.tableSeed);
  }

  /** The effect of work that gives a result. If it changes a row, the effect must be kept. */
  static Effect of(Runner by, PartitionMachine machine, Function<SystemRows, byte[]> work) {
    SystemRowChange systemRowChange = new SystemRowChange(by, machine);
    byte[] result = work.apply(systemRowChange);
    systemRowChange.changedGroups.forEach(by::onChangedOutsideCall);
    systemRowChange.changedGroups.forEach(by.instance(machine).marks()::onAmended);
    return systemRowChange.changes.toEffect(result);
  }

  @Override
  public List<byte[]> groupNames(byte[] prefix, int limit) {
    return by.instance(machine).rows.names(prefix, limit);
  }

  @Override
  public Rows system(byte[] group) {
    return new Amended(group, by.latestRows(machine, group));
  }

  private Changes changesIn(byte[] group) {
    if (!changes.isIn(group)) {
      changedGroups.add(group);
    }
    return changes;
  }

  private final class Amended extends LayeredRows {
    private final Rows below;

    Amended(byte[] name, Rows below) {
      super(name, own);
      this.below = below;
    }

    @Override
    protected Layer layer() {
      return own;
    }

    @Override
    protected byte @Nullable [] getBelow(byte[] key) {
      return below.get(key);
    }

    @Override
    protected void scanBelow(byte[] from, byte[] end, boolean descending, Visitor visitor) {
      scanBefore(below, from, end, descending, visitor);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      super.put(key, value);
      changesIn(name).put(name, key, value);
    }

    @Override
    public void put(byte[] key, Text value) {
      put(key, value.toBytes());
    }

    @Override
    public void delete(byte[] key) {
      super.delete(key);
      changesIn(name).delete(name, key);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      super.deleteRange(from, to);
      changesIn(name).deleteRange(name, from, to);
    }
  }
}
