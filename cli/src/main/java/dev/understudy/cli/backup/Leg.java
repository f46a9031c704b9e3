package dev.understudy.cli.backup;

import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's saved state, and the archived entries that follow it without a gap. Where an
 * archive has fallen too far behind, it goes on with another leg.
 */
final class Leg {
  final Manifest.Part saved;
  final ArchivedTerms lineage;
  final List<Place> places = new ArrayList<>(0);

  /**
   * Null for the first. Otherwise the leg before has all writes up to its earlier time, and this
   * one's state has none from after its later time.
   */
  final Archive.@Nullable Arrival gap;

  /** A block of the archive. */
  record Place(long offset, long lastIndex, Archive.Arrival arrival) {}

  Leg(Manifest.Part saved, Position start, Archive.@Nullable Arrival gap) {
    this.saved = saved;
    this.gap = gap;
    lineage = new ArchivedTerms(start);
  }

  /** 0 if it has no entry. */
  long lastIndex() {
    return places.isEmpty() ? 0 : places.get(places.size() - 1).lastIndex;
  }

  boolean hasBegunBy(long millis) {
    return gap == null || gap.byMillis() <= millis;
  }
}
