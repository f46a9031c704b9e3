package dev.understudy.manager.decide;

import dev.understudy.manager.state.Batch;
import dev.understudy.manager.state.Notes;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One partition's next configuration, while a batch is being decided. */
final class Draft {
  /**
   * Formers beyond this many are forgotten, oldest first. The oldest may be the only ones with the
   * state, while a spreading failure adds one stand-in after another.
   */
  private static final int MAX_FORMERS = 32;

  final int partition;
  final Config base;
  final List<Member> members;
  final List<Config.Learner> learners;
  final List<Member> formers;
  final List<Integer> heirs;

  /** Those that the primary gave up on in this batch because their logs are old images. */
  final List<Integer> disinherited = new ArrayList<>(0);

  /** Whether no primary can have committed or read since the heirs left. */
  boolean heirsAreCurrent;

  Config.@Nullable StandIn standIn;
  int successor;
  int outgoing;
  boolean alone;
  boolean forced;

  /** Whether it gets a new version even if nothing else changes. */
  boolean touched;

  private final Notes baseNotes;
  private Member primary;
  private boolean released;
  private boolean newTerm;

  Draft(Config base, Notes notes) {
    this.base = base;
    this.baseNotes = notes;
    partition = base.partition();
    primary = base.primary();
    members = new ArrayList<>(base.members());
    standIn = base.standIn();
    learners = new ArrayList<>(base.learners());
    formers = new ArrayList<>(base.formers());
    released = base.released();
    successor = base.successor();
    alone = base.alone();
    heirs = new ArrayList<>(notes.heirs());
    heirsAreCurrent = members.size() == 1 && heirs.remove((Integer) members.get(0).node());
    outgoing = notes.outgoing();
  }

  static @Nullable Member on(int node, List<Member> lives) {
    for (Member life : lives) {
      if (life.node() == node) {
        return life;
      }
    }
    return null;
  }

  static boolean isLost(Member member) {
    return member.boot() == Member.LOST;
  }

  Member primary() {
    return primary;
  }

  boolean hasNewTerm() {
    return newTerm;
  }

  /** Starts a new term. */
  void appoint(Member life, boolean afterRelease) {
    primary = life;
    released = afterRelease;
    successor = NodeIds.NONE;
    newTerm = true;
  }

  /** Ends the term with nobody to follow yet. */
  void vacate() {
    if (!primary.equals(Member.NOBODY)) {
      appoint(Member.NOBODY, false);
    }
  }

  boolean isMember(int node) {
    return on(node, members) != null;
  }

  boolean isStandIn(int node) {
    return standIn != null && standIn.member().node() == node;
  }

  boolean isLearner(int node) {
    return !learners.isEmpty() && learners.stream().anyMatch(learner -> learner.node() == node);
  }

  /** Whether the node holds the partition, or is on its way to. */
  boolean isHolder(int node) {
    return isMember(node) || isStandIn(node) || isLearner(node);
  }

  /** Whether the node kept its data when it was dropped, so that it needs only the log's tail. */
  boolean isIntactFormer(int node) {
    Member former = on(node, formers);
    return former != null && !isLost(former);
  }

  /** Whether the node has a log that could make it the only member, with the stand-in's help. */
  boolean mayInherit(int node) {
    return isIntactFormer(node)
        || (standIn != null && isStandIn(node) && !isLost(standIn.member()));
  }

  /** Whether the primary is a former member, or the stand-in, that has yet to be admitted. */
  boolean hasHeir() {
    return primary.node() != NodeIds.NONE && !isMember(primary.node());
  }

  /** See {@link Config#awaitsStandIn}. */
  boolean awaitsStandIn() {
    return members.size() == 1 && config().awaitsStandIn();
  }

  /** Makes a member a former. */
  void drop(Member member) {
    members.remove(member);
    keepAsFormer(member);
    outgoing = NodeIds.NONE;
  }

  /** A stand-in that was ready keeps its log, which may be the only other copy of recent writes. */
  void dismissStandIn() {
    if (standIn != null && standIn.cover() == Config.Cover.READY && !isLost(standIn.member())) {
      keepAsFormer(standIn.member());
    }
    standIn = null;
  }

  private void keepAsFormer(Member life) {
    formers.removeIf(former -> former.node() == life.node());
    formers.add(life);
    if (formers.size() > MAX_FORMERS) {
      formers.remove(0);
    }
  }

  /** Makes a life a verified member, whatever its node was before. */
  void admit(Member life) {
    members.removeIf(member -> member.node() == life.node());
    members.add(life);
    members.sort(Comparator.comparingInt(Member::node));
    formers.removeIf(former -> former.node() == life.node());
    removeLearner(life.node());
    if (isStandIn(life.node())) {
      standIn = null;
    }
  }

  void removeLearner(int node) {
    learners.removeIf(learner -> learner.node() == node);
  }

  /**
   * Writes down that the node's copy lacks entries, if it was last complete in such a life. Returns
   * whether that is news.
   */
  boolean lose(int node, Predicate<Member> affected) {
    Config before = config();
    UnaryOperator<Member> mark =
        life ->
            life.node() == node && affected.test(life)
                ? new Member(node, life.disk(), Member.LOST)
                : life;
    members.replaceAll(mark);
    formers.replaceAll(mark);
    if (standIn != null) {
      standIn = new Config.StandIn(mark.apply(standIn.member()), standIn.cover());
    }
    return !before.equals(config());
  }

  boolean isChanged() {
    return touched
        || newTerm
        || !members.equals(base.members())
        || !Objects.equals(standIn, base.standIn())
        || !learners.equals(base.learners())
        || !formers.equals(base.formers())
        || successor != base.successor()
        || alone != base.alone()
        || !notes().equals(baseNotes);
  }

  Notes notes() {
    List<Integer> listed = new ArrayList<>(heirs);
    if (heirsAreCurrent) {
      listed.add(members.get(0).node());
    }
    return new Notes(partition, List.copyOf(listed), outgoing);
  }

  Config config() {
    return new Config(
        partition,
        Batch.THIS_VERSION,
        newTerm ? Batch.THIS_VERSION : base.term(),
        primary,
        List.copyOf(members),
        standIn,
        List.copyOf(learners),
        List.copyOf(formers),
        released,
        successor,
        alone,
        forced ? Batch.THIS_VERSION : base.forcedAt());
  }
}
