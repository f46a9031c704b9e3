package dev.understudy.state;

import dev.understudy.log.PartitionLog;
import dev.understudy.state.machine.Position;

/** Makes the states that a start has found agree with the logs that it has. */
final class FoundStates {
  private FoundStates() {}

  static void reconcile(PartitionHandle handle, NodeStates node) {
    int partition = handle.partition;
    Position durable = handle.lastStored();
    long index = durable.index();
    PartitionLog old = node.log.shelved(partition);
    boolean hasItsLog = old != null && index >= old.baseIndex();
    if (index >= node.log.partition(partition).baseIndex()) {
      node.log.removeShelved(partition);
      if (givesWayToLog(durable, handle.log())) {
        handle.shelveState();
      } else {
        handle.alignLog();
        if (handle.isTorn()) {
          handle.shelveState();
        }
      }
    } else if (index > 0 || hasItsLog) {
      node.env.reached("a shelved state is found");
      if (!hasItsLog) {
        // A later state has been lost or erased. This one may yet be the last there is.
        node.log.removeShelved(partition);
      }
      handle.shelveState();
    } else {
      // A stand-in or learner has such a log. Whether a member has lost its state, the node knows.
      handle.drop();
    }
  }

  /** Only a copy that is later than the log, where the two differ, shows that entries were void. */
  private static boolean givesWayToLog(Position copy, PartitionLog log) {
    return !copy.isIn(log)
        && (copy.index() <= log.committedIndex()
            || copy.term() < log.termAt(Math.min(copy.index(), log.lastIndex())));
  }
}
