package dev.understudy.state.runs.compaction;

import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.TierWalk;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.Tier;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves neighbouring tiers of a shard into the oldest of them, in the order of keys and a piece at
 * a time. Each step is listed by itself and frees what it has read, so it may stop after any. A
 * piece of the oldest tier stays as it is if no other has a group in it. It is for the loop.
 */
final class Merge {
  final Shard shard;

  private final RunEngine engine;
  private final boolean isLowest;
  private final long inputBytes;
  private List<Tier> tiers;

  /** All but the oldest tier have nothing before this. */
  private KeyBound reached = KeyRange.START;

  Merge(RunEngine engine, Shard shard, List<Tier> tiers) {
    this.engine = engine;
    this.shard = shard;
    this.tiers = tiers;
    isLowest = tiers.get(tiers.size() - 1) == shard.runs().lowest();
    inputBytes = Tier.bytesOf(tiers);
    mark(true);
  }

  private void mark(boolean isMerging) {
    tiers.forEach(tier -> tier.pieces.forEach(piece -> piece.run().isMerging = isMerging));
  }

  /** An erasure changes its tiers, and a flaw has to be mended first. */
  boolean canGoOn() {
    return reached.compareTo(KeyRange.END) < 0
        && shard.has(tiers)
        && tiers.stream().noneMatch(tier -> tier.hasAny(run -> run.isFlawed));
  }

  /** About what the next step writes. */
  long stepBytes() {
    return Math.min(engine.pieceBytes(), MergeRule.mergedBytes(tiers));
  }

  Step nextStep() {
    boolean compresses = engine.compresses(tiers, MergeRule.isCold(isLowest, inputBytes));
    var style =
        new RunBuilder.Style(isLowest, compresses, isLowest ? null : shard.cacheFor(inputBytes));
    return new Step(engine.pieceBytes(), style);
  }

  void giveUp() {
    reached = KeyRange.END;
  }

  void end() {
    mark(false);
  }

  final class Step extends PieceRewrite {
    private final long pieceBytes;

    /** The pieces of the oldest tier that are ahead, and whether each may stay. */
    private final List<Piece> ahead;

    private final boolean[] mayStay;

    private Step(long pieceBytes, RunBuilder.Style style) {
      super(
          Merge.this.shard,
          new RunList(tiers),
          new KeyRange(reached, KeyRange.END),
          pieceBytes,
          style,
          engine.hour());
      this.pieceBytes = pieceBytes;
      Tier oldest = inputs.lowest();
      ahead = oldest.pieces.subList(oldest.indexAfter(reached), oldest.pieces.size());
      mayStay = new boolean[ahead.size()];
      for (int i = 0; i < mayStay.length; i++) {
        mayStay[i] = MergeRule.mayStay(ahead.get(i), isLowest, pieceBytes);
      }
    }

    Merge merge() {
      return Merge.this;
    }

    @Override
    KeyRange choose(KeyRange range, List<StreamReader> readers) {
      KeyBound from = range.from();
      int first = 0;
      if (mayStay.length > 0 && mayStay[0]) {
        KeyBound touched = firstGroupAbove(range, readers);
        while (first < mayStay.length
            && mayStay[first]
            && ahead.get(first).range().to().compareTo(touched) <= 0) {
          from = ahead.get(first++).range().to();
        }
      }
      int end = first;
      for (long bytes = 0; end < ahead.size() && MergeRule.isSmall(bytes, pieceBytes); end++) {
        bytes += ahead.get(end).bytes();
      }
      return new KeyRange(
          from, end == ahead.size() ? KeyRange.END : ahead.get(end - 1).range().to());
    }

    private KeyBound firstGroupAbove(KeyRange range, List<StreamReader> readers) {
      KeyBound first = KeyRange.END;
      for (int i = 0; i < inputs.tiers.size() - 1; i++) {
        Tier tier = inputs.tiers.get(i);
        boolean hasIds = !shard.isShared && tier.runAt(KeyRange.START) != null;
        @Nullable KeyBound group =
            hasIds ? KeyRange.START : new TierWalk(tier, range, readers.get(i), null).nextGroup();
        first = group != null && group.compareTo(first) < 0 ? group : first;
      }
      return first;
    }

    /** Its piece must be synced. */
    void list() {
      List<Tier> next = new ArrayList<>();
      int oldest = tiers.size() - 1;
      for (int i = 0; i < oldest; i++) {
        next.add(leftOf(i, new KeyRange(reached, done.to())));
      }
      next.add(made == null ? leftOf(oldest, done) : leftOf(oldest, done).with(made));

      next.removeIf(tier -> tier.pieces.isEmpty());
      if (made != null) {
        made.run().isOverdue =
            !isLowest && tiers.stream().anyMatch(tier -> tier.hasAny(run -> run.isOverdue));
      }
      List<Tier> old = tiers;
      mark(false);
      tiers = List.copyOf(next);
      reached = done.to();
      mark(true);
      shard.onMerged(old, tiers, made == null ? null : made.run());
    }
  }
}
