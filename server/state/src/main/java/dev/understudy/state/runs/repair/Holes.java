package dev.understudy.state.runs.repair;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.SharedKeys;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the blocks that a state cannot read. Its methods take an item of a group's tree with
 * that group's key, or an item of the tree of groups with null.
 */
public record Holes(List<Hole> all) {
  public static final Codec<Holes> CODEC = Records.codec(Holes.class);

  /** Whole groups, or else those rows of one. */
  record Hole(Span groups, @Nullable Span rows) {}

  /** From one {@link KeyBound} to another. */
  record Span(byte[] low, boolean afterLow, byte[] high, boolean afterHigh) {
    static Span of(Item item) {
      return of(item.low, item.high);
    }

    static Span of(KeyBound from, KeyBound to) {
      return new Span(from.key(), from.after, to.key(), to.after);
    }

    KeyRange range() {
      return new KeyRange(
          new KeyBound().set(low, 0, low.length, afterLow),
          new KeyBound().set(high, 0, high.length, afterHigh));
    }

    private Span map(UnaryOperator<KeyBound> change) {
      return of(change.apply(range().from()), change.apply(range().to()));
    }

    private boolean covers(Item item) {
      return compareStart(item.low) <= 0 && compareEnd(item.high) >= 0;
    }

    private boolean touches(Item item) {
      return compareStart(item.high) < 0 && compareEnd(item.low) > 0;
    }

    private boolean holds(KeyBound beforeKey) {
      return compareStart(beforeKey) <= 0 && compareEnd(beforeKey) > 0;
    }

    private int compareStart(KeyBound other) {
      return new KeyBound().set(low, 0, low.length, afterLow).compareTo(other);
    }

    private int compareEnd(KeyBound other) {
      return new KeyBound().set(high, 0, high.length, afterHigh).compareTo(other);
    }
  }

  /** Those of one partition, without its prefix, since another node may store it otherwise. */
  Holes inside(byte[] prefix) {
    return map(place -> SharedKeys.inside(prefix, place));
  }

  /** The reverse. */
  public Holes under(byte[] prefix) {
    return map(place -> SharedKeys.under(prefix, place));
  }

  private Holes map(UnaryOperator<KeyBound> change) {
    return new Holes(
        all.stream()
            .map(hole -> new Hole(hole.groups.map(change), hole.rows))
            .filter(hole -> !hole.groups.range().isEmpty())
            .toList());
  }

  /** Whether all of an item is in a hole. Its group, as a whole, must not be. */
  public boolean cover(@Nullable KeyBound group, Item item) {
    return all.stream()
        .anyMatch(
            hole ->
                hole.rows == null
                    ? group == null && hole.groups.covers(item)
                    : group != null && hole.groups.holds(group) && hole.rows.covers(item));
  }

  /** Whether any of an item is in a hole. */
  public boolean touch(@Nullable KeyBound group, Item item) {
    return all.stream()
        .anyMatch(
            hole ->
                group == null
                    ? hole.groups.touches(item)
                    : hole.groups.holds(group) && (hole.rows == null || hole.rows.touches(item)));
  }
}
