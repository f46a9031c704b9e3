package dev.understudy.state.runs.compaction;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.runs.GroupWalk;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.SharedIds;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import dev.understudy.state.runs.memtable.Memtable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes one run out of frozen memtables of a shard. */
public final class Flush extends Rewrite {
  /** It is set once it has ended. */
  public @Nullable Run made;

  /** Once it has begun, they are by partition, and a partition's are newest first. */
  public final List<FrozenMemtable> frozen;

  final Shard shard;

  private final boolean isShared;
  private final long nowHour;
  private int begun;
  private @Nullable GroupWalk walk;

  /** The memtables are in the order in which they were frozen. */
  public Flush(Shard shard, List<FrozenMemtable> frozen, RunBuilder.Style style, long hour) {
    super(style);
    this.frozen = new ArrayList<>(frozen);
    this.shard = shard;
    isShared = shard.isShared;
    nowHour = hour;
  }

  @Override
  boolean isWanted() {
    return !shard.isClosed();
  }

  @Override
  boolean advance(RunBuilder builder, int fullBytes, BlockingReads reads) {
    if (begun == 0) {
      Collections.reverse(frozen);
      frozen.sort(Comparator.comparingInt(each -> each.state().partition));
    }
    while (walk != null || begun < frozen.size()) {
      walk = walk == null ? beginPartition(builder) : walk;
      if (!copy(walk, builder, fullBytes, Long.MAX_VALUE)) {
        return false;
      }
      walk = null;
    }
    long deletions = 0;
    long coveredBytes = 0;
    for (FrozenMemtable each : style.isLowest() ? List.<FrozenMemtable>of() : frozen) {
      deletions += each.table().deletions;
      coveredBytes += each.table().coveredBytes;
    }
    made =
        isShared
            ? builder.endSharedRun(level(), deletions, coveredBytes, nowHour)
            : builder.endRun(frozen.get(0).ids(), deletions, coveredBytes, nowHour);
    made.throughIndex = isShared ? 0 : frozen.get(0).position().index();
    return true;
  }

  private int level() {
    return shard.engine.host.events().level();
  }

  private GroupWalk beginPartition(RunBuilder builder) {
    FrozenMemtable newest = frozen.get(begun);
    List<Memtable> tables = new ArrayList<>(1);
    while (begun < frozen.size() && frozen.get(begun).state() == newest.state()) {
      tables.add(frozen.get(begun++).table());
    }
    if (!isShared) {
      return new GroupWalk(tables, SharedKeys.NO_PREFIX, List.of());
    }
    byte[] prefix = SharedKeys.prefixOf(newest.state().partition);
    SharedIds ids = new SharedIds(newest.position().index(), newest.ids());
    builder.addIds(prefix, ids, level());
    return new GroupWalk(tables, prefix, List.of());
  }

  @Override
  void onEnded() {
    walk = null;
  }
}
