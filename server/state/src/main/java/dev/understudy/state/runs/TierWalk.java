package dev.understudy.state.runs;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.runs.block.Block;
import dev.understudy.state.runs.block.BlockSource;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.LayerCursor;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.block.TreeCursor;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.Tier;
import dev.understudy.state.runs.repair.BadRead;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One tier's part in a {@link GroupWalk}. It reads no block that lies outside its range. */
public final class TierWalk implements BlockSource {
  private final Tier tier;
  private final KeyRange range;
  private final BlockSource reader;
  private final @Nullable Choice choice;
  private int index;
  private @Nullable InPiece open;
  private @Nullable KeyBound found;
  private @Nullable KeyBound entered;

  /** The groups under the block that is being read, unless that has rows of the entered one. */
  private @Nullable KeyRange opening;

  private long readBytes;

  /** Chooses among the items of runs. The group is null in the tree of groups. */
  public interface Choice {
    boolean wants(Run run, @Nullable KeyBound group, Item item);
  }

  private record InPiece(KeyRange range, TreeCursor groups, TreeCursor items) {}

  /** Items that the choice does not want stay unread. */
  public TierWalk(Tier tier, KeyRange range, BlockSource reader, @Nullable Choice choice) {
    this.tier = tier;
    this.range = range;
    this.reader = reader;
    this.choice = choice;
    index = tier.indexAfter(range.from());
  }

  public static List<TierWalk> through(
      RunList runs, KeyRange range, BlockingReads reads, @Nullable Choice choice) {
    return runs.tiers.stream()
        .map(tier -> new TierWalk(tier, range, new StreamReader(reads), choice))
        .toList();
  }

  /** The key of the first group that has not been entered, or null if there is none. */
  public @Nullable KeyBound nextGroup() {
    while (found == null && (open != null || openPiece())) {
      InPiece piece = Objects.requireNonNull(open);
      TreeCursor groups = piece.groups;
      if (!groups.valid || groups.low.compareTo(piece.range.to()) >= 0) {
        open = null;
        index++;
      } else if (groups.kind == Item.CHILD) {
        opening = new KeyRange(groups.low, groups.high).within(piece.range);
        groups.open(piece.range.from());
        opening = null;
      } else {
        found = groups.low;
      }
    }
    return found;
  }

  private boolean openPiece() {
    Piece piece = index < tier.pieces.size() ? tier.pieces.get(index) : null;
    if (piece == null || !piece.range().overlaps(range)) {
      return false;
    }
    Run run = piece.run();
    KeyRange part = piece.range().within(range);
    opening = part;
    Block root = run.root(this);
    opening = null;
    TreeCursor groups = new TreeCursor(run, this, root, false, part.from());
    TreeCursor items = new TreeCursor(run, this, root, false, null);
    Choice chooser = choice;
    if (chooser != null) {
      groups.only(item -> chooser.wants(run, null, item));
      items.only(item -> entered == null || chooser.wants(run, entered, item));
    }
    open = new InPiece(part, groups, items);
    readBytes = 0;
    return true;
  }

  /** Gives the items of the next group, whose key that is. */
  LayerCursor enter(KeyBound group) {
    InPiece piece = Objects.requireNonNull(open);
    entered = group;
    piece.items.restartIn(Block.inside(piece.groups));
    pass();
    return piece.items;
  }

  /** Goes past the next group. */
  void pass() {
    Objects.requireNonNull(open).groups.advance();
    found = null;
  }

  /** How much it has read of the last piece that it came to. */
  public long readBytes() {
    return readBytes;
  }

  @Override
  public Block read(Run run, long offset, int length, int plainLength) {
    readBytes += length;
    try {
      return reader.read(run, offset, length, plainLength);
    } catch (BadRead bad) {
      KeyBound group = entered == null ? KeyRange.START : entered;
      KeyRange under =
          opening == null ? new KeyRange(group, new KeyBound().set(group, true)) : opening;
      bad.groups = new KeyRange(under.from().copy(), under.to().copy());
      throw bad;
    }
  }
}
