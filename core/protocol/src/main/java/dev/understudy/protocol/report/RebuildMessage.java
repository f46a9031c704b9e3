package dev.understudy.protocol.report;

import dev.understudy.env.Address;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is said to rebuild the managers from the nodes, and to keep the old group out afterwards.
 * One manager coordinates, and none needs to lead.
 */
public sealed interface RebuildMessage extends ReportMessage.ForGroup {
  /** From the leader, for the node to store. */
  record Keep(Charter charter) implements RebuildMessage {}

  /** Tells a node the epoch of what follows on this connection. It is 0 until this is sent. */
  record Epoch(long epoch) implements RebuildMessage {}

  /** The coordinator of that epoch will never found it, so it need keep no group out. */
  record Release(long epoch) implements RebuildMessage {}

  /** The node has joined or been promised to that later epoch, and ignores this manager. */
  record Outdated(long cluster, long epoch) implements RebuildMessage {}

  /**
   * Asks a node of that cluster, or of none, for any {@link Stored} and then an {@link Inventory}.
   *
   * @param epoch 0 only asks. To any other the node is promised, durably, before it answers.
   * @param emptyCluster see {@link Enlist}. A node that has joined it comes along.
   */
  record Recall(long cluster, long epoch, long emptyCluster) implements RebuildMessage {}

  /** Some of a node's configurations. */
  record Stored(List<Config> configs) implements RebuildMessage {
    @Override
    public String toString() {
      return "Stored[" + configs.size() + " configurations]";
    }
  }

  /**
   * Ends a node's answer.
   *
   * @param askedEpoch from the {@link Recall}
   * @param knownVersion as in {@link ReportMessage.Ping}
   * @param led whether it obeys a leader
   * @param earlierBoots as in {@link ReportMessage.Register}
   * @param held the partitions of which it has anything
   * @param intact those of them whose configuration it stores, and of whose log it has lost nothing
   * @param behindProof as in {@link ReportMessage.Register}. It may then have lost whole
   *     partitions.
   */
  record Inventory(
      long askedEpoch,
      long epoch,
      long syncedVersion,
      long knownVersion,
      boolean led,
      List<Mark> earlierBoots,
      Rack rack,
      Address address,
      byte[] schema,
      @Nullable Charter charter,
      List<Integer> held,
      List<Integer> intact,
      boolean behindProof,
      @Nullable Role role)
      implements RebuildMessage {
    @Override
    public String toString() {
      return "Inventory[for epoch " + askedEpoch + ", in epoch " + epoch + "]";
    }
  }

  /**
   * From the coordinator to the other managers, again and again. Answered with {@link Enlisted}.
   *
   * @param ordered whether an operator has said to go ahead
   * @param emptyCluster a cluster that has never had partitions, which its managers should leave;
   *     or 0
   */
  record Enlist(Address coordinator, boolean ordered, long emptyCluster)
      implements RebuildMessage, BetweenManagers {}

  /**
   * A manager, as it sees itself.
   *
   * @param led whether it knows of a leader that the nodes obey
   * @param empty whether it knows of no partition
   * @param version that of what it remembers of the cluster
   * @param seats the addresses of its group
   */
  record Enlisted(
      int id,
      Address address,
      long cluster,
      long term,
      boolean led,
      boolean empty,
      long version,
      List<Address> seats)
      implements RebuildMessage {}

  /**
   * From the coordinator to a manager.
   *
   * @param whole true is answered with {@link Memory}, and false with {@link Witnessed}
   */
  record Recount(boolean whole) implements RebuildMessage, BetweenManagers {}

  /** The marks at the end of a manager's log. They are true whether that commits or not. */
  record Witnessed(List<Mark> marks) implements RebuildMessage {}

  /** One chunk of a snapshot of a manager's state. */
  record Memory(byte[] chunk, boolean last) implements RebuildMessage {
    @Override
    public String toString() {
      return "Memory[" + chunk.length + " bytes]";
    }
  }
}
