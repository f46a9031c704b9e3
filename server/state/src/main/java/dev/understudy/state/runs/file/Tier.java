package dev.understudy.state.runs.file;

import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** One layer in files: a row of pieces in ascending order, which do not overlap. */
public final class Tier {
  public final List<Piece> pieces;
  public final long bytes;

  /** Estimates how much of a piece lies in a part of its range. */
  public interface Ruler extends ToLongBiFunction<Piece, KeyRange> {}

  public Tier(List<Piece> pieces) {
    this.pieces = List.copyOf(pieces);
    long sum = 0;
    for (int i = 0; i < pieces.size(); i++) {
      sum += pieces.get(i).bytes();
      if (i > 0 && pieces.get(i - 1).range().to().compareTo(pieces.get(i).range().from()) > 0) {
        throw new IllegalStateException("the pieces of a tier overlap");
      }
    }
    bytes = sum;
  }

  public static Tier of(Run run) {
    return new Tier(List.of(new Piece(run, KeyRange.ALL)));
  }

  public static long bytesOf(List<Tier> tiers) {
    long bytes = 0;
    for (Tier tier : tiers) {
      bytes += tier.bytes;
    }
    return bytes;
  }

  /** The index of the first piece that reaches beyond a place, or their number if none does. */
  public int indexAfter(KeyBound place) {
    int low = 0;
    for (int high = pieces.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (pieces.get(middle).range().to().compareTo(place) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The run that would have a group. */
  public @Nullable Run runAt(KeyBound beforeGroup) {
    int index = indexAfter(beforeGroup);
    Piece piece = index < pieces.size() ? pieces.get(index) : null;
    return piece != null && piece.range().contains(beforeGroup) ? piece.run() : null;
  }

  /** It may have no pieces, and is the same object if it had nothing there. */
  public Tier without(KeyRange gone, Ruler ruler) {
    if (pieces.stream().noneMatch(piece -> piece.range().overlaps(gone))) {
      return this;
    }
    List<Piece> left = new ArrayList<>();
    for (Piece piece : pieces) {
      if (!piece.range().overlaps(gone)) {
        left.add(piece);
        continue;
      }
      KeyRange before = new KeyRange(piece.range().from(), gone.from());
      for (KeyRange rest : List.of(before, new KeyRange(gone.to(), piece.range().to()))) {
        if (!rest.isEmpty()) {
          left.add(piece.cutTo(rest, ruler.applyAsLong(piece, rest)));
        }
      }
    }
    return new Tier(left);
  }

  public Tier with(Piece added) {
    List<Piece> more = new ArrayList<>(pieces);
    more.add(indexAfter(added.range().from()), added);
    return new Tier(more);
  }

  public boolean hasAny(Predicate<Run> such) {
    for (Piece piece : pieces) {
      if (such.test(piece.run())) {
        return true;
      }
    }
    return false;
  }

  /** Whether it would grow if it were written plain. */
  public boolean isCompressed() {
    return hasAny(run -> run.savedBytes > 0);
  }

  /** Without the request ids at the ends of its runs. */
  public long treeBytes() {
    long sum = 0;
    for (Piece piece : pieces) {
      sum += piece.share(piece.run().treeBytes);
    }
    return sum;
  }

  public Run.Tally tally() {
    Run.Tally sum = Run.Tally.NONE;
    for (Piece piece : pieces) {
      sum = sum.plus(piece);
    }
    return sum;
  }

  /** About how much of it so many deletions hide, with gaps that cover so many bytes. */
  public long hiddenBytes(long deletions, long coveredBytes) {
    return deletions * (treeBytes() / Math.max(1, tally().rows())) + coveredBytes;
  }

  /** For a lone partition, the tiers above it hold every change after this entry. */
  public long throughIndex() {
    return pieces.stream().mapToLong(piece -> piece.run().throughIndex).max().orElse(0);
  }
}
