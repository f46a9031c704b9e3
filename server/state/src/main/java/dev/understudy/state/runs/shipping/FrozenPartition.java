package dev.understudy.state.runs.shipping;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.GroupWalk;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.TierWalk;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.Tier;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All layers of a partition at one position.
 *
 * @param stored those of its whole shard
 * @param memtables newest first
 */
public record FrozenPartition(
    RunState state,
    Position position,
    List<FrozenMemtable> memtables,
    StoredRuns stored,
    byte[] ids) {
  /** An export that has them. */
  public interface Holder extends Snapshots.Export {
    List<FrozenPartition> frozen();

    /** What the receiver must expect. */
    byte[] identity();
  }

  /** What precedes the keys of its groups in the runs. */
  public byte[] prefix() {
    return stored.prefixOf(state.partition);
  }

  /** Goes through its groups in the memtables and in those of the shard's tiers. */
  public GroupWalk walk(List<Tier> tiers, BlockingReads reads, TierWalk.@Nullable Choice choice) {
    byte[] prefix = prefix();
    // The group of the ids is left out.
    KeyRange range =
        prefix.length == 0
            ? KeyRange.ALL
            : new KeyRange(KeyBound.after(prefix), SharedKeys.startOf(state.partition + 1));
    List<TierWalk> walks = new ArrayList<>();
    for (Tier tier : tiers) {
      long likelyBytes = tier.bytes / Math.max(1, stored.positions().size());
      walks.add(new TierWalk(tier, range, new StreamReader(reads, likelyBytes), choice));
    }
    return new GroupWalk(memtables.stream().map(FrozenMemtable::table).toList(), prefix, walks);
  }
}
