package dev.understudy.manager.state;

import dev.understudy.manager.ClusterPlan;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The first state of rebuilt managers. Nobody leads and every member is doubted, so each partition
 * begins a term only after hearing all that can have acknowledged a write (rule 4).
 */
public final class RebuiltState {
  private final ClusterPlan plan;
  private final long version;
  private final Map<Integer, Long> disks;

  /**
   * Begins an epoch.
   *
   * @param disks the disk of each node that has answered. Every other has been written off.
   */
  public RebuiltState(ClusterPlan plan, long epoch, Map<Integer, Long> disks) {
    this.plan = plan;
    this.version = epoch << ClusterState.INDEX_BITS;
    this.disks = disks;
  }

  public static long raftTermOf(long version) {
    return version >>> ClusterState.INDEX_BITS;
  }

  /**
   * What follows the highest version that any node stores. A later one that only the old managers
   * knew can have admitted this one's learners, formers or primary, so all of them vouch.
   */
  public Config after(Config last) {
    List<Member> members = new ArrayList<>();
    List<Member> formers = new ArrayList<>();
    List<Integer> filling = new ArrayList<>();
    for (Member member : last.members()) {
      Member life = doubted(member.node(), member.disk());
      (life.isLost() ? formers : members).add(life);
    }
    for (Member former : last.formers()) {
      boolean counts = !former.isLost() || former.node() == last.primary().node();
      formers.add(counts ? doubted(former.node(), former.disk()) : former);
    }
    for (Config.Learner learner : last.learners()) {
      Member former = last.former(learner.node());
      if (former == null || former.isLost() || former.disk() != learner.disk()) {
        formers.removeIf(each -> each.node() == learner.node());
        formers.add(doubted(learner.node(), learner.disk()));
        filling.add(learner.node());
      }
    }
    filling.addAll(last.filling());
    IntPredicate lost = node -> formers.stream().anyMatch(f -> f.node() == node && f.isLost());
    List<Integer> vouchers = formers.stream().filter(f -> !f.isLost()).map(Member::node).toList();
    return config(
        last.partition(),
        members,
        formers,
        filling.stream().distinct().filter(node -> !lost.test(node)).toList(),
        new Config.Evidence(last.evidence().floor(), vouchers, last.evidence().doubtedOpenings()),
        last);
  }

  /**
   * For a partition of which no node stores a configuration. Its only copies may be on the nodes
   * that were written off, so those are named, and keep their data if they return.
   */
  public Config from(int partition, List<Integer> holders, List<Integer> writtenOff) {
    List<Member> members =
        holders.stream()
            .filter(disks::containsKey)
            .map(node -> new Member(node, disks.getOrDefault(node, 0L), Member.DOUBTED))
            .sorted(Comparator.comparingInt(Member::node))
            .toList();
    List<Member> formers = writtenOff.stream().map(n -> new Member(n, 0, Member.LOST)).toList();
    Config.Evidence none = new Config.Evidence(EntryId.START, List.of(), List.of());
    return config(partition, members, formers, List.of(), none, null);
  }

  /** Makes a batch that holds every node and configuration the whole state. */
  public void complete(Batch batch) {
    batch.plan = plan;
    List<Long> lastChanges = Collections.nCopies(batch.nodes.size(), version);
    batch.totals = new Batch.Totals(version, version, 0, plan.partitions(), lastChanges);
  }

  private Member doubted(int node, long disk) {
    Long answered = disks.get(node);
    return new Member(
        node, disk, answered != null && answered == disk ? Member.DOUBTED : Member.LOST);
  }

  private Config config(
      int partition,
      List<Member> members,
      List<Member> formers,
      List<Integer> filling,
      Config.Evidence evidence,
      @Nullable Config last) {
    Config.Solo solo =
        plan.replicas() == 1
            ? Config.Solo.PLANNED
            : last != null && last.alone() ? Config.Solo.TAKEN : Config.Solo.FORBIDDEN;
    return new Config(
        partition,
        version,
        version,
        Member.NOBODY,
        List.copyOf(members),
        List.of(),
        List.copyOf(formers),
        filling,
        List.of(),
        evidence,
        false,
        NodeIds.NONE,
        solo,
        last == null ? 0 : last.forcedAt());
  }
}
