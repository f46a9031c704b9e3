package dev.understudy.manager.decide;

import dev.understudy.manager.state.NodeRecord;
import java.util.List;

/** Tells whether two processes share a machine, and so may share a disk. */
final class SharedMachines {
  private SharedMachines() {}

  /**
   * A sign that all nodes have in common tells nothing. With one address they are a trial, in which
   * processes stand for machines. With one kernel they are containers that do the same.
   */
  static boolean isBeside(NodeRecord one, NodeRecord node, List<NodeRecord> allNodes) {
    if (allNodes.stream().allMatch(each -> shareAnAddress(each, node))) {
      return false;
    }
    return shareAnAddress(one, node)
        || (shareAKernel(one, node)
            && allNodes.stream()
                .anyMatch(each -> each.machine().kernelBoot() != 0 && !shareAKernel(each, node)));
  }

  /** Whether any one failure is known to reach both, though they may count as two machines. */
  static boolean areNear(NodeRecord one, NodeRecord other) {
    return one.rack().zone() == other.rack().zone() || shareAKernel(one, other);
  }

  private static boolean shareAnAddress(NodeRecord one, NodeRecord other) {
    return one.address().host().equalsIgnoreCase(other.address().host())
        || match(one.machine().address(), other.machine().address());
  }

  private static boolean shareAKernel(NodeRecord one, NodeRecord other) {
    return match(one.machine().kernelBoot(), other.machine().kernelBoot());
  }

  private static boolean match(int sign, int other) {
    return sign != 0 && sign == other;
  }
}
