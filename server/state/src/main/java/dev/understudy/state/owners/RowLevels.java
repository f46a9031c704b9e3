package dev.understudy.state.owners;

import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.consumers.GroupRows;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.imports.Ledger;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.mail.OutboxTable;

/**
 * The feature level that each kind of row needs. A cluster below it may still go back to a release
 * that cannot read the row, so neither a restore nor a standby brings it in.
 */
public final class RowLevels {
  private RowLevels() {}

  /**
   * It has no default, so that a new space does not compile without its level. A new form of row in
   * an old space gets a condition in that space's case. The rows of an added service need none,
   * since only a cluster that runs the service takes them.
   */
  private static int neededBy(SystemGroups.Space space, byte[] group, byte[] key, byte[] value) {
    return switch (space) {
      case TABLE, SAVED_STATE, TIMERS, DUE, BACKLOGS, SETBACKS, EVENTS, FEED, JOBS -> Levels.FIRST;
      case MIRRORED, MIRRORED_OUTBOX, MIRRORED_SETTLED -> Levels.FIRST;
      case OUTBOX -> OutboxTable.isBundle(group, key) ? Levels.THIRD : Levels.FIRST;
      case RECEIVED -> Marks.areTermEnds(group, value) ? Levels.SECOND : Levels.FIRST;
      case CONSUMERS -> GroupRows.isGeneration(key) ? Levels.FOURTH : Levels.THIRD;
      case ERASED -> Levels.THIRD;
      case IMPORTS -> Ledger.isOfAllFiles(key) ? Levels.FOURTH : Levels.THIRD;
    };
  }

  /** Refuses a row of another cluster that one with this level must not have. */
  public static void require(int level, byte[] group, byte[] key, byte[] value) {
    SystemGroups.Space space = SystemGroups.spaceOf(group);
    int needed = space == null ? Levels.FIRST : neededBy(space, group, key, value);
    if (needed > level) {
      throw new IllegalArgumentException(
          ("a row of the kind %s needs feature level %d, and this cluster has enabled only level %d."
                  + " Upgrade all of its nodes and managers first.")
              .formatted(space, needed, level));
    }
  }
}
