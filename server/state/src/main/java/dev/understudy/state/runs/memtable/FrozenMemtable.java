package dev.understudy.state.runs.memtable;

import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunState;

/** A memtable that takes no more changes, with the position and request ids that go with it. */
public record FrozenMemtable(RunState state, Memtable table, Position position, byte[] ids) {
  public long bytes() {
    return table.bytes() + ids.length;
  }
}
