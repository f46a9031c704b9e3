package dev.understudy.state.runs;

import dev.understudy.state.engine.LiveState;
import java.util.Collection;
import java.util.List;

/** A state of the disk store: a lone partition's, or a stream's. */
public interface ShardedState extends LiveState {
  RunEngine engine();

  Collection<Shard> shards();

  /** Those that have been used, in ascending order. */
  List<RunState> partitionStates();
}
