package dev.understudy.manager.decide;

import dev.understudy.env.MachineSigns;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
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
            && allNodes.stream().anyMatch(each -> isOnAnotherKernel(each, node)));
  }

  /**
   * Comes before a node's new signs are stored. If it has left the kernel that all nodes shared,
   * their host has rebooted, and those that are still away must not pass for another machine.
   */
  static void onRestarted(NodeRecord before, MachineSigns now, Fleet fleet) {
    if (before.machine().kernelBoot() != now.kernelBoot()
        && fleet.views().stream().noneMatch(view -> isOnAnotherKernel(view.record(), before))) {
      for (NodeView view : fleet.views()) {
        NodeRecord each = view.record();
        if (each.node() != before.node() && shareAKernel(each, before)) {
          fleet.update(view, each.on(new MachineSigns(each.machine().address(), 0)));
        }
      }
    }
  }

  private static boolean isOnAnotherKernel(NodeRecord one, NodeRecord other) {
    return one.machine().kernelBoot() != 0 && !shareAKernel(one, other);
  }

  private static boolean shareAnAddress(NodeRecord one, NodeRecord other) {
    return one.address().host().equalsIgnoreCase(other.address().host())
        || match(one.machine().address(), other.machine().address());
  }

  static boolean shareAKernel(NodeRecord one, NodeRecord other) {
    return match(one.machine().kernelBoot(), other.machine().kernelBoot());
  }

  private static boolean match(int sign, int other) {
    return sign != 0 && sign == other;
  }
}
