package dev.understudy.state.runs.file;

import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tiers that lie on one another, newest first. It never changes, so any thread may read it. */
public final class RunList {
  public static final RunList EMPTY = new RunList(List.of());

  public final List<Tier> tiers;
  public final long bytes;

  /** The runs of every group, if each tier is one piece without bounds. */
  private final Run @Nullable [] ofAll;

  /** Tiers without pieces are left out. */
  public RunList(List<Tier> tiers) {
    List<Tier> kept = new ArrayList<>(tiers);
    kept.removeIf(tier -> tier.pieces.isEmpty());
    this.tiers = List.copyOf(kept);
    bytes = Tier.bytesOf(kept);
    Run[] firsts = new Run[kept.size()];
    boolean isPlain = true;
    for (int i = 0; i < firsts.length; i++) {
      Piece first = kept.get(i).pieces.get(0);
      firsts[i] = first.run();
      isPlain &= first.range().isAll();
    }
    ofAll = isPlain ? firsts : null;
  }

  public static RunList of(Run... newestFirst) {
    return new RunList(Arrays.stream(newestFirst).map(Tier::of).toList());
  }

  public boolean isEmpty() {
    return tiers.isEmpty();
  }

  public Tier lowest() {
    return tiers.get(tiers.size() - 1);
  }

  /** The runs that may have a group, newest first. The array must not be changed. */
  public Run[] covering(KeyBound beforeGroup) {
    if (ofAll != null) {
      return ofAll;
    }
    Run[] runs = new Run[tiers.size()];
    int count = 0;
    for (Tier tier : tiers) {
      Run run = tier.runAt(beforeGroup);
      if (run != null) {
        runs[count++] = run;
      }
    }
    return count == runs.length ? runs : Arrays.copyOf(runs, count);
  }

  /** The run that ends with a lone partition's request ids, which count as its first group. */
  public @Nullable Run withIds() {
    Run[] runs = covering(KeyRange.START);
    return runs.length == 0 ? null : runs[0];
  }

  public List<Piece> pieces() {
    List<Piece> pieces = new ArrayList<>(tiers.size());
    tiers.forEach(tier -> pieces.addAll(tier.pieces));
    return pieces;
  }

  public Run[] all() {
    return pieces().stream().map(Piece::run).toArray(Run[]::new);
  }

  public boolean has(Run run) {
    return tiers.stream().anyMatch(tier -> tier.hasAny(each -> each == run));
  }

  public RunList under(Tier newest) {
    List<Tier> more = new ArrayList<>(tiers);
    more.add(0, newest);
    return new RunList(more);
  }

  /** The same pieces, with runs that another shard may mark as its own. */
  public RunList forAnotherShard() {
    Map<Run, Run> own = new HashMap<>();
    Function<Piece, Piece> take =
        piece ->
            new Piece(
                own.computeIfAbsent(piece.run(), Run::unmarked), piece.range(), piece.bytes());
    return new RunList(
        tiers.stream().map(tier -> new Tier(tier.pieces.stream().map(take).toList())).toList());
  }

  public RunList without(Predicate<Run> gone) {
    return new RunList(
        tiers.stream()
            .map(tier -> tier.pieces.stream().filter(piece -> !gone.test(piece.run())).toList())
            .map(Tier::new)
            .toList());
  }

  public RunList without(KeyRange gone, Tier.Ruler ruler) {
    return new RunList(tiers.stream().map(tier -> tier.without(gone, ruler)).toList());
  }
}
