package dev.understudy.state.runs.repair;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.runs.block.Block;
import dev.understudy.state.runs.block.BlockSource;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.block.TreeCursor;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.repair.Holes.Hole;
import dev.understudy.state.runs.repair.Holes.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads every block of some runs, a step at a time, to list the bad ones. Not for the loop. */
final class HoleSearch {
  private static final int STEP_BYTES = 1 << 20;

  /** Each row is compared with each, and their keys go into one message. */
  private static final int MOST_HOLES = 256;

  private final BlockingReads reads;
  private final ArrayDeque<Piece> pieces;
  private final ArrayDeque<Child> unread = new ArrayDeque<>();
  private final List<Hole> found = new ArrayList<>();

  /** The failure behind each of those. */
  final List<BadRead> failures = new ArrayList<>();

  private final List<Run> rootless = new ArrayList<>();

  private record Child(
      Piece piece, BlockSource source, long offset, int length, int plainLength, Hole keys) {}

  HoleSearch(RunList runs, BlockingReads reads) {
    pieces = new ArrayDeque<>(runs.pieces());
    this.reads = reads;
  }

  /** Returns whether it has ended. */
  boolean step() {
    for (int left = STEP_BYTES; left > 0 && !isHopeless(); ) {
      if (!unread.isEmpty()) {
        left -= unread.element().length;
        read(unread.pop());
      } else if (!pieces.isEmpty()) {
        readRoot(pieces.remove());
      } else {
        return true;
      }
    }
    return isHopeless();
  }

  private boolean isHopeless() {
    return found.size() > MOST_HOLES;
  }

  /** Null if there are too many. */
  @Nullable Holes result() {
    return isHopeless() ? null : new Holes(found);
  }

  /** Whether nothing of that run can be reached. Each of its pieces is then one hole. */
  boolean hasLostRoot(Run run) {
    return rootless.contains(run);
  }

  private void readRoot(Piece piece) {
    BlockSource source = new StreamReader(reads);
    try {
      listChildren(piece, source, piece.run().root(source), null);
    } catch (BadRead lost) {
      rootless.add(piece.run());
      add(new Hole(Span.of(piece.range().from(), piece.range().to()), null), lost);
    }
  }

  private void read(Child child) {
    try {
      listChildren(
          child.piece,
          child.source,
          child.source.read(child.piece.run(), child.offset, child.length, child.plainLength),
          child.keys.rows() == null ? null : child.keys.groups());
    } catch (BadRead lost) {
      add(child.keys, lost);
    }
  }

  private void add(Hole hole, BadRead failure) {
    found.add(hole);
    failure.groups = hole.groups().range();
    failures.add(failure);
  }

  private void listChildren(Piece piece, BlockSource source, Block block, @Nullable Span group) {
    Run run = piece.run();
    for (TreeCursor at = new TreeCursor(run, source, block, false, null); at.valid; at.advance()) {
      if (group == null && !piece.range().overlaps(new KeyRange(at.low, at.high))) {
        continue;
      }
      if (at.kind == Item.CHILD) {
        Hole keys = group == null ? new Hole(Span.of(at), null) : new Hole(group, Span.of(at));
        unread.push(
            new Child(piece, source, run.offsetOf(at), at.childLength, at.childPlainLength, keys));
      } else if (group == null) {
        listChildren(piece, source, Block.inside(at), Span.of(at));
      }
    }
  }
}
