package dev.understudy.state.runs.difference;

import dev.understudy.protocol.LogSummary;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.ShardedState;
import dev.understudy.state.runs.shipping.FrozenPartition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps apart what a state applies after one entry, its <i>base</i>, for replicas that are absent.
 * It writes nothing, so it adds no work to a failover, and a restart ends it. It is for the loop.
 */
public final class KeptChanges {
  private final Map<Shard, Floor> floors = new LinkedHashMap<>();

  /** From the base on. The log forgets them. */
  private final List<LogSummary.Run> terms = new ArrayList<>(2);

  private final RunEngine engine;
  private final long baseIndex;
  private long lastIndex;
  private long lastTerm;

  /** The state must hold nothing of any entry after the base. */
  public KeptChanges(ShardedState state, Position base) {
    state.shards().forEach(shard -> floors.put(shard, shard.addFloor()));
    engine = state.engine();
    baseIndex = base.index();
    lastIndex = baseIndex;
    lastTerm = base.term();
    terms.add(new LogSummary.Run(baseIndex, lastTerm));
  }

  /** The entries since the last call, through that one, have that term. */
  public void onApplied(long index, long term) {
    if (index > lastIndex) {
      if (term != lastTerm) {
        terms.add(new LogSummary.Run(lastIndex + 1, term));
      }
      lastIndex = index;
      lastTerm = term;
    }
  }

  /** Whether a difference would spare nothing. */
  public boolean isLost() {
    return floors.values().stream().allMatch(Floor::isLost);
  }

  /** Whether that replica's log leads to the base, and its state is of this very history. */
  public boolean fits(Snapshots.Held held) {
    LogSummary since = new LogSummary(terms, lastIndex);
    long shared = since.commonIndex(held.log());
    return shared >= baseIndex
        && (held.reached().index() <= shared || since.contains(held.reached()));
  }

  /** Closing it closes the export of the whole state. */
  public Snapshots.@Nullable Export differenceOf(Snapshots.@Nullable Export whole) {
    return whole instanceof FrozenPartition.Holder holder
        ? new DifferenceExport(engine, holder, floors, baseIndex, whole::close)
        : null;
  }

  public void end() {
    floors.forEach(Shard::removeFloor);
    floors.clear();
  }
}
