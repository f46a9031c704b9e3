package dev.understudy.manager.decide;

import dev.understudy.protocol.NodeIds;

/** A machine's loops fail together, so only one of them may count as a copy of a partition. */
final class SiblingLoops {
  private SiblingLoops() {}

  /**
   * Whether another loop of that node's machine is the primary, or has more claim to be a member.
   */
  static boolean isBesideABetterLoop(int node, Draft draft) {
    return outranks(draft.primary().node(), node, draft)
        || PartitionFacts.any(draft.members(), each -> outranks(each.node(), node, draft));
  }

  private static boolean outranks(int other, int node, Draft draft) {
    if (other == node || NodeIds.machine(other) != NodeIds.machine(node)) {
      return false;
    }
    int lead = rank(other, draft) - rank(node, draft);
    return lead > 0 || (lead == 0 && other < node);
  }

  private static int rank(int node, Draft draft) {
    if (node == draft.primary().node()) {
      return 3;
    } else if (!draft.isMember(node)) {
      return 0;
    }
    return draft.isFilling(node) ? 1 : 2;
  }
}
