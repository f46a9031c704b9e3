package dev.understudy.protocol;

import dev.understudy.protocol.wire.AboutPartition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Who holds one partition. Only the managers make configurations.
 *
 * @param version grows with each change, across all partitions: the Raft term, then the Raft index
 * @param term the version that appointed the primary
 * @param primary the life that was appointed, or {@link Member#NOBODY}. One that is not among the
 *     members is an heir, which takes over from the stand-in or is the stand-in: it serves only
 *     once it has been admitted.
 * @param members those that hold every committed write, the primary included. Never empty.
 * @param standIn named exactly when one member is left and another node is alive
 * @param learners those that the primary should bring up to date and propose
 * @param formers dropped members, which keep their data until the partition is whole again
 * @param released whether the previous primary gave up its leases, so that no grace is owed
 * @param successor a member to which the primary should hand over, or {@link NodeIds#NONE}
 * @param alone whether one member may commit and read with no stand-in
 * @param forcedAt the version at which an operator last accepted a loss of writes, or 0
 */
public record Config(
    int partition,
    long version,
    long term,
    Member primary,
    List<Member> members,
    @Nullable StandIn standIn,
    List<Learner> learners,
    List<Member> formers,
    boolean released,
    int successor,
    boolean alone,
    long forcedAt)
    implements AboutPartition {

  /** A node that logs every new write beside the last member, while it copies the older state. */
  public record StandIn(Member member, Cover cover) {}

  /**
   * What a stand-in's log is good for if the last member is lost. A primary neither commits nor
   * reads beside one that is not ready, so the managers know who else holds every write.
   */
  public enum Cover {
    /** Named as the last backups were dropped: enough together with one of those. */
    FRESH,
    /** Named later: it counts for nothing yet. */
    PENDING,
    /** It holds everything after its base: enough with any former member that has the base. */
    READY
  }

  /** A member to be. It takes any full copy from the source if it can, or else from any member. */
  public record Learner(int node, long disk, int source) {}

  /** The member on that node, if there is one. */
  public @Nullable Member member(int node) {
    for (Member member : members) {
      if (member.node() == node) {
        return member;
      }
    }
    return null;
  }

  /**
   * Whether the last member has neither a ready stand-in nor leave to do without. It then neither
   * commits nor reads, so the managers may hand the partition to an heir without telling it.
   */
  public boolean awaitsStandIn() {
    return standIn == null ? members.size() == 1 && !alone : standIn.cover() != Cover.READY;
  }

  /** Every node that the configuration names in any role, each once. */
  public List<Integer> nodes() {
    List<Integer> nodes = new ArrayList<>();
    for (int node : nodeIds()) {
      nodes.add(node);
    }
    return nodes;
  }

  /** The same as {@link #nodes}, for code that runs for every partition of a failure. */
  public int[] nodeIds() {
    int[] holders = holderIds();
    if (formers.isEmpty()) {
      return holders;
    }
    int[] nodes = Arrays.copyOf(holders, holders.length + formers.size());
    int count = holders.length;
    for (int i = 0; i < formers.size(); i++) {
      count = addOnce(formers.get(i).node(), nodes, count);
    }
    return count == nodes.length ? nodes : Arrays.copyOf(nodes, count);
  }

  /** The members, the stand-in and the learners, each once. */
  public int[] holderIds() {
    int[] nodes = new int[members.size() + (standIn == null ? 0 : 1) + learners.size()];
    int count = 0;
    for (int i = 0; i < members.size(); i++) {
      count = addOnce(members.get(i).node(), nodes, count);
    }
    if (standIn != null) {
      count = addOnce(standIn.member().node(), nodes, count);
    }
    for (int i = 0; i < learners.size(); i++) {
      count = addOnce(learners.get(i).node(), nodes, count);
    }
    return count == nodes.length ? nodes : Arrays.copyOf(nodes, count);
  }

  /** Returns the new count. */
  private static int addOnce(int node, int[] nodes, int count) {
    for (int i = 0; i < count; i++) {
      if (nodes[i] == node) {
        return count;
      }
    }
    nodes[count] = node;
    return count + 1;
  }

  /**
   * Whether both name the same lives in the same roles, apart from the primary. Neighbouring
   * partitions mostly do, so what was worked out for one need not be for the next.
   */
  public boolean hasNodesOf(Config other) {
    return members.equals(other.members)
        && formers.equals(other.formers)
        && learners.equals(other.learners)
        && Objects.equals(standIn, other.standIn);
  }

  /** What a client needs of this configuration. */
  public Route route() {
    List<Integer> replicas = new ArrayList<>();
    members.forEach(member -> replicas.add(member.node()));
    if (standIn != null) {
      replicas.add(standIn.member().node());
    }
    replicas.remove((Integer) primary.node());
    return new Route(version, primary.node(), replicas);
  }
}
