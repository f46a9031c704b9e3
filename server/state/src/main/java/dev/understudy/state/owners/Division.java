package dev.understudy.state.owners;

import dev.understudy.api.Rows;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.state.archive.ChangedRows;
import dev.understudy.state.archive.ChangesSinceSave;
import dev.understudy.state.mail.OutboxTable;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes a child's rows of its parent's. The same rows always give the same, in the same order. */
public final class Division implements ChangesSinceSave.RowTaker {
  private final Portion portion;
  private final ChangesSinceSave.RowTaker taker;

  /** The groups that sum up others, and so come last. */
  private final Map<byte[], ChangedRows> derived = new TreeMap<>(Arrays::compareUnsigned);

  private byte @Nullable [] lastGroup;
  private SystemGroups.@Nullable Space space;
  private boolean isTaken;

  public Division(Portion portion, ChangesSinceSave.RowTaker taker) {
    this.portion = portion;
    this.taker = taker;
  }

  @Override
  public void accept(byte[] group, byte[] key, byte[] value) {
    if (portion.isWhole()) {
      taker.accept(group, key, value);
      return;
    } else if (!Arrays.equals(group, lastGroup)) {
      lastGroup = group;
      space = SystemGroups.spaceOf(group);
      isTaken = portion.takesFrom(group) && space != SystemGroups.Space.BACKLOGS;
    }
    if (space == SystemGroups.Space.OUTBOX) {
      OutboxTable.parcelsIn(key, value)
          .forEach(each -> portion.takeParcel(each, this::derivedRows));
    } else if (space == SystemGroups.Space.RECEIVED) {
      portion.marksFor(key).forEach(mark -> taker.accept(group, mark, value));
    } else if (isTaken && portion.takes(group, key)) {
      taker.accept(group, key, value);
      if (space == SystemGroups.Space.TIMERS) {
        OverdueCounts.onReplaced(this::derivedRows, null, TimerRow.decode(value));
      }
    }
  }

  /** Comes after the parent's last row. */
  public void end() {
    derived.forEach(
        (group, rows) -> rows.forEachPut((key, value) -> taker.accept(group, key, value)));
  }

  private Rows derivedRows(byte[] group) {
    return derived.computeIfAbsent(group, absent -> new ChangedRows());
  }
}
