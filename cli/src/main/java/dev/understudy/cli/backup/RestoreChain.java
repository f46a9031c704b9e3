package dev.understudy.cli.backup;

import dev.understudy.protocol.Entries;
import dev.understudy.state.machine.Position;
import org.jspecify.annotations.Nullable;

/**
 * A partition's saved state, and the archived entries that follow it without a gap. Where an
 * archive has fallen too far behind, it goes on with another leg.
 */
final class RestoreChain {
  final BackupManifest.Part saved;
  final ArchivedTerms lineage;

  /**
   * Null for the first. Otherwise the leg before has all writes up to its earlier time, and this
   * one's state has none from after its later time.
   */
  final Archive.@Nullable Arrival gap;

  private long lastIndex;
  private long lastArrivalMillis = Long.MIN_VALUE;

  RestoreChain(BackupManifest.Part saved, Position start, Archive.@Nullable Arrival gap) {
    this.saved = saved;
    this.gap = gap;
    lineage = new ArchivedTerms(start);
  }

  /** 0 if it has no entry. */
  long lastIndex() {
    return lastIndex;
  }

  /** By the archiving machine's clock. */
  long lastArrivalMillis() {
    return lastArrivalMillis;
  }

  void add(Entries run, Archive.Arrival arrival) {
    lastArrivalMillis = arrival.byMillis();
    lastIndex = run.lastIndex();
    lineage.add(run);
  }

  boolean hasBegunBy(long millis) {
    return gap == null || gap.byMillis() <= millis;
  }
}
