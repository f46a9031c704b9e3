package dev.understudy.state.runs.compaction;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.runs.GroupWalk;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.TierWalk;
import dev.understudy.state.runs.block.BlockSource;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.Tier;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes one piece out of what neighbouring tiers have in a range. */
public class PieceRewrite extends Rewrite {
  /** Null if no group was left. It is set once it has ended, and so is the next. */
  public @Nullable Piece made;

  /** What it has rewritten. */
  KeyRange done;

  final Shard shard;
  final RunList inputs;
  private final long mostBytes;
  private final long nowHour;
  private final long[] readBytes;
  private TierWalk.@Nullable Choice choice;
  private @Nullable Run withIds;
  private List<TierWalk> tiers = List.of();
  private @Nullable GroupWalk walk;
  private byte[] ids = {};

  /** It ends early, after a group, once it has so many bytes. */
  public PieceRewrite(
      Shard shard,
      RunList inputs,
      KeyRange range,
      long mostBytes,
      RunBuilder.Style style,
      long nowHour) {
    super(style);
    this.shard = shard;
    this.inputs = inputs;
    this.mostBytes = mostBytes;
    this.nowHour = nowHour;
    done = range;
    readBytes = new long[inputs.tiers.size()];
    withIds = shard.isShared ? null : inputs.withIds();
  }

  /** Has it take only some items, and a lone partition's request ids from that run. */
  public PieceRewrite only(TierWalk.Choice those, @Nullable Run idsFrom) {
    choice = those;
    withIds = idsFrom;
    return this;
  }

  /** Has it leave out a lone partition's request ids, since a newer run has others. */
  public PieceRewrite withoutIds() {
    withIds = null;
    return this;
  }

  /** The part of its range that is to be rewritten. It is asked beside the loop. */
  KeyRange choose(KeyRange range, List<StreamReader> readers) {
    return range;
  }

  @Override
  final boolean isWanted() {
    return !shard.isClosed();
  }

  @Override
  final boolean advance(RunBuilder builder, int fullBytes, BlockingReads reads) {
    walk = walk == null ? begin(reads) : walk;
    if (!copy(walk, builder, fullBytes, mostBytes)) {
      return false;
    }
    if (builder.runBytes() >= mostBytes) {
      done = new KeyRange(done.from(), groupsEnd.copy());
    }
    for (int i = 0; i < readBytes.length; i++) {
      readBytes[i] = tiers.get(i).readBytes();
    }
    KeyRange written = builder.groupsOfRun();
    if (written != null || hasIds()) {
      made = new Piece(end(builder), rangeOf(written));
    }
    return true;
  }

  private GroupWalk begin(BlockingReads reads) {
    List<StreamReader> readers = inputs.tiers.stream().map(any -> new StreamReader(reads)).toList();
    done = choose(done, readers);
    tiers = new ArrayList<>();
    for (Tier tier : inputs.tiers) {
      BlockSource reader = readers.get(tiers.size());
      if (hasIds() && tier.runAt(KeyRange.START) == withIds) {
        ids = Objects.requireNonNull(withIds).ids(reader);
      }
      tiers.add(new TierWalk(tier, done, readers.get(tiers.size()), choice));
    }
    return new GroupWalk(tiers);
  }

  private boolean hasIds() {
    return withIds != null && done.contains(KeyRange.START);
  }

  /** Its bounds are keys that it holds, so that the list keeps the name of no erased key. */
  private KeyRange rangeOf(@Nullable KeyRange written) {
    boolean isFirst = shard.isShared ? done.contains(KeyRange.START) : hasIds();
    KeyBound to = written == null ? KeyBound.after(new byte[0]) : written.to();
    return new KeyRange(
        isFirst || written == null ? KeyRange.START : written.from(),
        done.to().compareTo(KeyRange.END) == 0 ? KeyRange.END : to);
  }

  private Run end(RunBuilder builder) {
    Run.Tally sum = Run.Tally.NONE;
    for (int i = 0; i < readBytes.length && !style.isLowest(); i++) {
      for (Piece piece : inputs.tiers.get(i).pieces) {
        if (piece.range().overlaps(done)) {
          boolean isUsedUp = piece.range().to().compareTo(done.to()) <= 0;
          sum = sum.plus(isUsedUp ? piece : piece.cutTo(done, readBytes[i]));
        }
      }
    }
    long sinceHour = Math.min(nowHour, sum.sinceHour());
    int level = shard.engine.host.events().level();
    Run run =
        shard.isShared
            ? builder.endSharedRun(level, sum.deletions(), sum.coveredBytes(), sinceHour)
            : builder.endRun(ids, sum.deletions(), sum.coveredBytes(), sinceHour);
    run.throughIndex = inputs.tiers.stream().mapToLong(Tier::throughIndex).max().orElseThrow();
    return run;
  }

  /** What is left of one of its tiers without a range that ends where it has. */
  final Tier leftOf(int tier, KeyRange gone) {
    return inputs.tiers.get(tier).without(gone, (piece, rest) -> piece.bytes() - readBytes[tier]);
  }

  @Override
  final void onEnded() {
    walk = null;
    tiers = List.of();
    ids = new byte[0];
  }
}
