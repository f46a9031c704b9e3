package dev.understudy.state.runs;

import dev.understudy.state.machine.Position;

/**
 * A memtable that takes no more changes, with the position and request ids that go with it.
 *
 * @param isFirst whether it lies on no other layer
 */
record Freeze(RunState state, Memtable table, Position position, byte[] ids, boolean isFirst) {
  long bytes() {
    return table.bytes() + ids.length;
  }
}
