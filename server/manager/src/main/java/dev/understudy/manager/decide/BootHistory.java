package dev.understudy.manager.decide;

import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import java.util.List;

/** Checks the managers' mark of a node against what its disk says of its earlier boots. */
public final class BootHistory {
  private BootHistory() {}

  /** Whether a disk that registers now lacks something that its last registered boot had synced. */
  public static boolean isRolledBack(NodeRecord before, long markPosition, List<Mark> history) {
    if (before.life().isLost()) {
      // Rebuilt managers have registered no boot to compare with.
      return false;
    }
    int at = positionOf(before.life(), history);
    if (at >= 0) {
      return history.get(at).position() < markPosition;
    }
    // A crash loop can push a boot out of the history, but then it has pushed out the older ones.
    return history.isEmpty()
        || history.get(0).position() < markPosition
        || before.earlierBoots().stream().anyMatch(old -> positionOf(old.member(), history) >= 0);
  }

  private static int positionOf(Member life, List<Mark> history) {
    return history.stream().map(Mark::member).toList().indexOf(life);
  }
}
