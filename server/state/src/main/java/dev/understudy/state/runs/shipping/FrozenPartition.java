package dev.understudy.state.runs.shipping;

import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import java.util.List;

/**
 * All layers of a partition at one position.
 *
 * @param stored those of its whole shard
 * @param memtables newest first
 */
public record FrozenPartition(
    RunState state, Position position, List<FrozenMemtable> memtables, StoredRuns stored) {
  /** An export that has them. */
  public interface Holder {
    FrozenPartition frozen();
  }
}
