package dev.understudy.manager.state;

import dev.understudy.manager.ClusterPlan;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Openings;
import dev.understudy.protocol.Regrouping;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The first state of rebuilt managers. Nobody leads and every member is doubted, so each partition
 * begins a term only after hearing all that can have acknowledged a write (rule 4). One that may
 * have had a later configuration gets no member, and so waits for an operator.
 */
public final class RebuiltState {
  private static final Disk NO_DISK = new Disk(0, Set.of(), partition -> false);

  private final ClusterPlan plan;
  private final long version;
  private final Predicate<Config> knowsEveryRecovery;
  private final Map<Integer, Disk> disks;

  /**
   * What a node has answered: its disk's id, and the partitions that are intact on it.
   *
   * @param blank those of which it stores nothing, though it is not known to have lost anything
   */
  public record Disk(long id, Set<Integer> intact, IntPredicate blank) {
    /** It need not have heard yet of a stream whose parents it holds. */
    boolean vouchesFor(Config config) {
      Regrouping origin = config.origin();
      return intact.contains(config.partition())
          || (origin != null
              && !origin.parents().isEmpty()
              && origin.parents().stream().allMatch(parent -> intact.contains(parent.number())));
    }
  }

  /**
   * Begins an epoch.
   *
   * @param disks the disk of each node that has answered. Every other has been written off.
   * @param knowsEveryRecovery whether none can have followed a configuration unseen
   */
  public RebuiltState(
      ClusterPlan plan,
      long epoch,
      Map<Integer, Disk> disks,
      Predicate<Config> knowsEveryRecovery) {
    this.knowsEveryRecovery = knowsEveryRecovery;
    this.plan = plan;
    this.version = epoch << ClusterState.INDEX_BITS;
    this.disks = disks;
  }

  public static long raftTermOf(long version) {
    return version >>> ClusterState.INDEX_BITS;
  }

  /** Whether the partition has had no term since a rebuild. */
  public static boolean isUnledSinceRebuild(Config config) {
    return config.term() == raftTermOf(config.term()) << ClusterState.INDEX_BITS;
  }

  /**
   * Whether no later configuration can have saved a write unseen. A later term needs a member's
   * answer, and a later version of this term needs its primary, which may have proposed any
   * learner. Each stores the later one first, and may go on alone or with strangers from there, so
   * only all of them together can deny it. A recovery needs none of them, so only all nodes
   * together can deny that.
   *
   * @param displaced see {@link PartitionNotes}. One whose disk is still away is heard when it
   *     returns.
   */
  public boolean isLatest(Config last, List<Member> displaced) {
    Member primary = last.primary();
    return knowsEveryRecovery.test(last)
        && (primary.equals(Member.NOBODY) || answers(last, primary.node(), primary.disk()))
        && last.members().stream().allMatch(each -> answers(last, each.node(), each.disk()))
        && (last.members().isEmpty()
            || last.learners().stream().allMatch(each -> answers(last, each.node(), each.disk())))
        && displaced.stream().allMatch(each -> each.isLost() || !isBackHarmed(last, each));
  }

  /** Whether the partition needs no operator: it is the latest, and every witness answers. */
  public boolean goesOn(Config last, List<Member> displaced) {
    return isLatest(last, displaced)
        && !last.members().isEmpty()
        && last.vouchers().stream()
            .allMatch(each -> !each.isLost() && answers(last, each.node(), each.disk()));
  }

  private boolean isBackHarmed(Config last, Member displaced) {
    return disks.getOrDefault(displaced.node(), NO_DISK).id == displaced.disk()
        && !answers(last, displaced.node(), displaced.disk());
  }

  private boolean answers(Config last, int node, long disk) {
    return !doubted(last, node, disk).isLost();
  }

  /**
   * Adds what follows the highest version that any node stores. A later one that only the old
   * managers knew can have admitted this one's learners, formers or primary, so all of them vouch.
   *
   * @param forgotten what restored managers leapt over, and may have gone on without
   */
  public void addAfter(
      Config last, List<Member> displaced, List<Config.Gap> forgotten, Outcomes batch) {
    boolean latest = isLatest(last, displaced);
    batch.configs.add(after(last, latest, forgotten));
    if (latest && !displaced.isEmpty()) {
      List<Member> doubted =
          displaced.stream()
              .filter(each -> !isBackHarmed(last, each))
              .map(each -> each.isLost() ? each : each.asDoubted())
              .toList();
      batch.notes.add(new PartitionNotes(last.partition(), NodeIds.NONE, doubted));
    }
  }

  private Config after(Config last, boolean latest, List<Config.Gap> forgotten) {
    List<Member> members = new ArrayList<>();
    List<Member> formers = new ArrayList<>();
    List<Integer> filling = new ArrayList<>();
    for (Member member : last.members()) {
      (latest ? members : formers).add(doubted(last, member.node(), member.disk()));
    }
    List<Integer> silent =
        last.vouchers().stream().filter(Member::isLost).map(Member::node).toList();
    for (Member former : last.formers()) {
      boolean counts =
          !former.isLost()
              || (former.node() == last.primary().node() && !silent.contains(former.node()));
      if (hasYetToStore(last, former)) {
        formers.add(former.asDoubted());
      } else {
        formers.add(counts ? doubted(last, former.node(), former.disk()) : former);
      }
    }
    for (Config.Learner learner : last.learners()) {
      Member former = last.former(learner.node());
      if (!silent.contains(learner.node())
          && (former == null || former.isLost() || former.disk() != learner.disk())) {
        formers.removeIf(each -> each.node() == learner.node());
        // A blank one has lost nothing. It cannot deny a later configuration, which isLatest sees.
        formers.add(
            isBlank(last, learner.node(), learner.disk())
                ? new Member(learner.node(), learner.disk(), Member.DOUBTED)
                : doubted(last, learner.node(), learner.disk()));
        filling.add(learner.node());
      }
    }
    filling.addAll(last.filling());
    IntPredicate lost = node -> formers.stream().anyMatch(f -> f.node() == node && f.isLost());
    List<Integer> vouchers =
        formers.stream()
            .filter(f -> !f.isLost() || last.evidence().vouchers().contains(f.node()))
            .map(Member::node)
            .toList();
    return config(
        last.partition(),
        members,
        formers,
        filling.stream().distinct().filter(node -> !lost.test(node)).toList(),
        evidence(last, vouchers, forgotten),
        last);
  }

  /**
   * A learner that was made a voucher answers from an empty log, as it would without a rebuild.
   * Only a later configuration could have made it delete a copy, and where there may be one the
   * partition waits anyway.
   */
  private boolean hasYetToStore(Config last, Member former) {

    return former.boot() == Member.DOUBTED
        && last.filling().contains(former.node())
        && isBlank(last, former.node(), former.disk());
  }

  private boolean isBlank(Config last, int node, long disk) {
    Disk answered = disks.getOrDefault(node, NO_DISK);
    return answered.id == disk && answered.blank.test(last.partition());
  }

  private Config.Evidence evidence(
      Config last, List<Integer> vouchers, List<Config.Gap> forgotten) {

    List<Config.Gap> gaps = last.evidence().gaps();

    for (Config.Gap leap : forgotten) {
      if (last.term() >= leap.beforeTerm()) {
        gaps = leap.after(gaps);
      }
    }
    gaps = new Config.Gap(last.term(), version, List.of()).after(gaps);
    return new Config.Evidence(last.evidence().floor(), vouchers, last.evidence().openings(), gaps);
  }

  /**
   * For a partition of which no node stores a configuration. The nodes that may have some of it are
   * named, so that they keep it.
   */
  public Config unknown(int partition, List<Integer> holders) {
    List<Member> formers =
        holders.stream()
            .map(node -> new Member(node, disks.getOrDefault(node, NO_DISK).id, Member.LOST))
            .toList();
    Config.Evidence none =
        new Config.Evidence(
            EntryId.START, List.of(), Openings.NONE, List.of(new Config.Gap(0, version, holders)));
    return config(partition, List.of(), formers, List.of(), none, null);
  }

  /**
   * Makes a batch that holds every node and configuration the whole state.
   *
   * @param wallMillis sets the later versions apart from those of a rebuild that other nodes
   *     answered, and that may have got the same epoch
   * @param nextStream above every number that any node holds
   */
  public void complete(Outcomes batch, long wallMillis, int nextStream) {
    batch.plan = plan;
    batch.nextStream =
        nextStream > plan.partitions() ? ClusterState.pastForgotten(nextStream, wallMillis) : 0;
    List<Long> lastChanges = Collections.nCopies(batch.nodes.size(), version);
    batch.totals =
        new Outcomes.Totals(
            Doubts.versionAfterLeap(raftTermOf(version), wallMillis),
            version,
            0,
            plan.configs(),
            lastChanges);
  }

  private Member doubted(Config last, int node, long disk) {
    Disk answered = disks.getOrDefault(node, NO_DISK);
    boolean intact = answered.id == disk && answered.vouchesFor(last);
    return new Member(node, disk, intact ? Member.DOUBTED : Member.LOST);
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
        last == null ? 0 : last.forcedAt(),
        last == null ? plan.newStream(partition, version) : last.stream());
  }
}
