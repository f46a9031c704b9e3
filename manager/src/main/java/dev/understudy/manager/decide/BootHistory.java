package dev.understudy.manager.decide;

import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import java.util.List;

/** Checks witnesses' marks against what a restarted node's disk says of its earlier boots. */
final class BootHistory {
  private BootHistory() {}

  /** Whether a disk that registers now lacks something that its last registered boot had synced. */
  static boolean isRolledBack(NodeRecord before, long markPosition, List<Mark> history) {
    int at = positionOf(before.life(), history);
    if (at >= 0) {
      return history.get(at).position() < markPosition;
    }
    // A crash loop can push a boot out of the history, but then it has pushed out the older ones.
    return history.isEmpty()
        || history.get(0).position() < markPosition
        || before.earlierBoots().stream().anyMatch(old -> positionOf(old.member(), history) >= 0);
  }

  /** Whether a mark of an earlier boot shows that the registered disk has lost something. */
  static boolean contradicts(Mark mark, NodeRecord record) {
    List<Mark> history = record.earlierBoots();
    if (!mark.member().sameDisk(record.life()) || mark.member().equals(record.life())) {
      return false;
    }
    int at = Math.max(0, positionOf(mark.member(), history));
    return history.isEmpty() || history.get(at).position() < mark.position();
  }

  /**
   * Whether a copy that was last complete in that life is affected by a contradicting mark. One
   * that has been verified in a later boot is not, so old testimony does no harm.
   */
  static boolean isAffected(Member life, Mark mark, NodeRecord record) {
    List<Mark> history = record.earlierBoots();
    return life.equals(mark.member())
        || (!life.equals(record.life())
            && positionOf(life, history) < positionOf(mark.member(), history));
  }

  private static int positionOf(Member life, List<Mark> history) {
    return history.stream().map(Mark::member).toList().indexOf(life);
  }
}
