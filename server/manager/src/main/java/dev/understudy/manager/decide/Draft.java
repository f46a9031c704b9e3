package dev.understudy.manager.decide;

import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.state.PartitionNotes;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Invariant;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Openings;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Regrouping;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's next configuration, while a batch is being decided. A node changes its role only
 * by {@link #admit}, {@link #drop}, {@link #lose}, {@link #summonLearners}, {@link #reinstate} and
 * {@link #forgetFormers}.
 */
final class Draft {
  /**
   * Formers beyond this many are forgotten, oldest first. The oldest may be the only ones with the
   * state, while a spreading failure adds one stand-in after another.
   */
  private static final int MAX_FORMERS = 32;

  final int partition;
  final Config base;
  final List<Config.Learner> learners;
  final List<Integer> dismissed;
  int successor;
  int outgoing;
  Config.Solo solo;

  /** Whether it gets a new version even if nothing else changes. */
  boolean touched;

  /** The number of the stream that a recovery begins in its place, or 0. */
  int heir;

  /** Whether it was reviewed ahead of its batch. */
  boolean reviewed;

  /** The nodes among which only the placement has chosen its primary, if it has. */
  int @Nullable [] candidates;

  private final PartitionNotes baseNotes;
  private final List<Member> members;
  private final List<Member> formers;
  private final List<Integer> filling;
  private final List<Integer> vouchers;
  private final List<Member> displaced;

  private Openings openings;
  private List<Config.Gap> gaps;

  private EntryId floor;
  private Member primary;
  private boolean released;
  private boolean newTerm;
  private boolean forced;

  Draft(Config base, PartitionNotes notes) {
    this.base = base;
    this.baseNotes = notes;
    partition = base.partition();
    primary = base.primary();
    members = new ArrayList<>(base.members());
    learners = new ArrayList<>(base.learners());
    formers = new ArrayList<>(base.formers());
    filling = new ArrayList<>(base.filling());
    dismissed = new ArrayList<>(base.dismissed());
    vouchers = new ArrayList<>(base.evidence().vouchers());
    openings = base.evidence().openings();
    gaps = base.evidence().gaps();

    floor = base.evidence().floor();
    released = base.released();
    successor = base.successor();
    solo = base.solo();
    outgoing = notes.outgoing();
    displaced = new ArrayList<>(notes.displaced());
  }

  Member primary() {
    return primary;
  }

  List<Member> members() {
    return Collections.unmodifiableList(members);
  }

  List<Member> formers() {
    return Collections.unmodifiableList(formers);
  }

  List<Member> displaced() {
    return List.copyOf(displaced);
  }

  /** The members that hold the whole state. */
  List<Member> completeMembers() {
    return filling.isEmpty()
        ? members()
        : PartitionFacts.those(members, each -> !isFilling(each.node()));
  }

  /** The members that the primary is not advised to do without. */
  List<Member> staying() {
    return dismissed.isEmpty()
        ? members()
        : PartitionFacts.those(members, each -> !dismissed.contains(each.node()));
  }

  List<Member> vouchers() {
    return PartitionFacts.those(formers, each -> vouchers.contains(each.node()));
  }

  boolean isRecovering() {
    return forced || base.forcedAt() > floor.term();
  }

  boolean hasNewTerm() {
    return newTerm;
  }

  boolean isMember(int node) {
    return Member.on(node, members) != null;
  }

  boolean isLearner(int node) {
    return !learners.isEmpty() && learners.stream().anyMatch(learner -> learner.node() == node);
  }

  boolean isFilling(int node) {
    return filling.contains(node) || NodeIds.isLogKeeper(node);
  }

  /** Whether the node holds the partition, or is on its way to. */
  boolean isHolder(int node) {
    return isMember(node) || isLearner(node);
  }

  boolean names(int node) {
    return isHolder(node) || Member.on(node, formers) != null;
  }

  /** Whether the node kept its data when it was dropped, so that it needs only the log's tail. */
  boolean isIntactFormer(int node) {
    Member former = Member.on(node, formers);
    return former != null && !former.isLost() && !isFilling(node);
  }

  /** Starts a new term. */
  void appoint(Member life, boolean afterRelease) {
    primary = life;
    released = afterRelease;
    successor = NodeIds.NONE;
    newTerm = true;
    dismissed.remove((Integer) life.node());
  }

  /** Ends the term with nobody to follow yet. */
  void vacate() {
    if (!primary.equals(Member.NOBODY)) {
      appoint(Member.NOBODY, false);
    }
  }

  /**
   * Takes a primary's proposal (rule 6). Its floor covers all that earlier leavers acknowledged.
   */
  void admit(List<Member> lives, Proposal.Basis basis) {
    vouchers.clear();
    displaced.clear();
    PartitionFacts.those(members, each -> Member.on(each.node(), lives) == null)
        .forEach(this::drop);
    members.clear();
    members.addAll(lives);
    members.sort(Comparator.comparingInt(Member::node));
    for (Member life : lives) {
      forget(life.node());
      removeLearner(life.node());
      if (basis.filling().contains(life.node())) {
        filling.add(life.node());
      }
    }
    floor = basis.floor();
    openings = openings.with(basis.openings());

    if (solo != Config.Solo.PLANNED) {
      solo = Member.spanTwoMachines(members) ? Config.Solo.FORBIDDEN : Config.Solo.TAKEN;
    }
  }

  /** Makes a member a former, which vouches for what it acknowledged until the floor has risen. */
  void drop(Member member) {
    retire(member);
    vouchers.add(member.node());
  }

  /**
   * Loses a node that has started with another disk, and notes a witness whose own may return.
   *
   * @param hasCopy whether this disk is a known one that still holds the partition
   */
  void displace(Member life, boolean hasCopy) {
    int node = life.node();
    Member own = Member.on(node, completeMembers());
    own = own == null ? Member.on(node, displaced) : own;
    Member other = Member.on(node, isMember(node) ? members : vouchers());
    if (own == null && other != null && !other.isLost()) {
      own = other.asLost();
    }
    lose(node);
    if (own != null && (hasCopy || !own.sameDisk(life))) {
      displaced.add(own);
    }
  }

  /** Has the next term wait for an answer from everyone who may know of a later configuration. */
  void doubtEveryone() {
    summonLearners();
    if (Member.on(primary.node(), formers) != null && !vouchers.contains(primary.node())) {
      vouchers.add(primary.node());
    }
    doubtAllBut(NodeIds.NONE);
    vacate();
  }

  /** Makes vouchers of the learners, whose logs would show members that are all old images. */
  void summonLearners() {
    for (Config.Learner learner : learners) {
      int node = learner.node();
      if (vouchers.contains(node)) {
        continue;
      } else if (!isIntactFormer(node)) {
        forget(node);
        formers.add(new Member(node, learner.disk(), Member.DOUBTED));
        filling.add(node);
      }
      vouchers.add(node);
    }
    learners.clear();
  }

  /** Leaves no member sure but the last primary, which alone knew what its term had come to. */
  void doubtBackups() {
    if (!forced) {
      doubtAllBut(base.primary().node());
    }
  }

  private void doubtAllBut(int node) {
    UnaryOperator<Member> doubt =
        each -> each.node() == node || each.isLost() ? each : each.asDoubted();
    members.replaceAll(doubt);
    displaced.replaceAll(doubt);
  }

  /** Gives a displaced member its place again in a new term, or its vote if it was outrun. */
  void reinstate(Member member) {
    displaced.remove(member);
    forget(member.node());
    removeLearner(member.node());
    if (member.isLost()) {
      formers.add(member.asDoubted());
      vouchers.add(member.node());
    } else {
      members.add(member);
      members.sort(Comparator.comparingInt(Member::node));
      vacate();
    }
  }

  /**
   * Takes any role that rests on a node's disk (rule 2). A witness stays a voucher that cannot
   * answer, so only a sure member can begin a term until the floor has risen.
   */
  void lose(int node) {
    displaced.removeIf(each -> each.node() == node);
    Member member = Member.on(node, members);
    if (member != null) {
      drop(member);
    }
    formers.replaceAll(life -> life.node() == node ? life.asLost() : life);
    filling.remove((Integer) node);
    if (primary.node() == node) {
      vacate();
    }
    // The new version makes a proposal that is on its way to admit this copy fail.
    touched = true;
  }

  /** Whether a takeover without a sure member needs that disk's answer, and can get it. */
  boolean isWitness(Member life) {
    return PartitionFacts.any(members, life::sameDisk)
        || PartitionFacts.any(vouchers(), each -> each.sameDisk(life) && !each.isLost());
  }

  /** Lets a voucher that has just lost its copy say where its log ended. */
  void keepVoteOf(Member life) {
    formers.replaceAll(each -> each.node() == life.node() ? life.asDoubted() : each);
    filling.add(life.node());
  }

  /** Records terms that the managers may have forgotten, for a restart to waive. */
  void addGap(Config.Gap gap) {
    gaps = gap.after(gaps);
  }

  /**
   * Starts again from one node's copy. The others may hold writes that are given up.
   *
   * @param kept the entry that the operator was promised, without which no term may begin
   */
  void restartFrom(Member source, EntryId kept) {
    List<Integer> givenUp = config().nodes();
    givenUp.forEach(this::lose);
    gaps =
        gaps.stream()
            .map(
                gap ->
                    waived(gap, gap.contains(kept.term()) ? kept.term() : gap.afterTerm(), givenUp))
            .toList();
    vouchers.clear();
    learners.clear();
    displaced.clear();
    forget(source.node());
    members.add(source);
    floor = kept;
    forced = true;
    appoint(source, false);
  }

  /** Makes a learner of a life with a forgotten history, as long as the other node keeps that. */
  void free(Member life, int keeper) {
    if (gaps.stream().anyMatch(gap -> gap.waived().contains(keeper))) {
      return;
    }
    gaps = gaps.stream().map(gap -> waived(gap, gap.afterTerm(), List.of(life.node()))).toList();
    if (!isHolder(life.node())) {
      learners.add(new Config.Learner(life.node(), life.disk(), primary.node()));
    }
    touched = true;
  }

  private static Config.Gap waived(Config.Gap gap, long afterTerm, List<Integer> nodes) {
    return new Config.Gap(
        afterTerm,
        gap.beforeTerm(),
        Stream.concat(gap.waived().stream(), nodes.stream()).distinct().toList());
  }

  /** Lets a node that returns long after a restart tell whether it holds anything given up. */
  void noteKeptEntry() {
    openings = openings.recoveredAfter(floor);
  }

  /** Has a restart's term take the end of its log from a node that lacks the state. */
  void takeLogOf(Member standIn) {
    forget(standIn.node());
    formers.add(standIn);
    filling.add(standIn.node());
    vouchers.add(standIn.node());
    doubtAllBut(NodeIds.NONE);
  }

  /** Names a node for the sake of its copy, which it then keeps and an operator may go on from. */
  void keepCopyOf(Member life) {
    formers.add(life.asLost());
  }

  /** Lets all formers but those delete their copies (rule 7). */
  void forgetFormers(List<Member> kept) {
    PartitionFacts.those(formers, each -> !kept.contains(each))
        .forEach(former -> forget(former.node()));
  }

  private void retire(Member member) {
    members.remove(member);
    dismissed.remove((Integer) member.node());
    outgoing = NodeIds.NONE;
    formers.add(member);
    if (formers.size() > MAX_FORMERS) {
      formers.stream()
          .filter(
              each ->
                  !vouchers.contains(each.node())
                      && each.node() != primary.node()
                      && !each.equals(member))
          .findFirst()
          .ifPresent(oldest -> forget(oldest.node()));
    }
  }

  private void forget(int node) {
    formers.removeIf(former -> former.node() == node);
    vouchers.remove((Integer) node);
    filling.remove((Integer) node);
  }

  void removeLearner(int node) {
    learners.removeIf(learner -> learner.node() == node);
  }

  boolean isChanged() {
    return touched
        || newTerm
        || !members.equals(base.members())
        || !learners.equals(base.learners())
        || !formers.equals(base.formers())
        || !dismissed.equals(base.dismissed())
        || successor != base.successor()
        || solo != base.solo()
        || outgoing != baseNotes.outgoing();
  }

  PartitionNotes notes() {
    boolean outrun = !displaced.isEmpty() && config().allowsCommits();
    return new PartitionNotes(
        partition,
        outgoing,
        outrun ? displaced.stream().map(Member::asLost).toList() : List.copyOf(displaced));
  }

  Config config() {
    return new Config(
        partition,
        Outcomes.THIS_VERSION,
        newTerm ? Outcomes.THIS_VERSION : base.term(),
        primary,
        List.copyOf(members),
        List.copyOf(learners),
        List.copyOf(formers),
        List.copyOf(filling),
        List.copyOf(dismissed),
        new Config.Evidence(floor, List.copyOf(vouchers), openings, gaps),
        released,
        successor,
        solo,
        forced ? Outcomes.THIS_VERSION : base.forcedAt(),
        base.stream());
  }

  /** The configuration to commit, once it is known to follow from the last by the rules. */
  Config checkedConfig() {
    Config next = config();
    for (Member member : members) {
      Invariant.LOST_DISK_HAS_NO_VOTE.require(!member.isLost(), next);
      Invariant.ROLES_ARE_CONSISTENT.require(
          !isLearner(member.node()) && next.former(member.node()) == null, next);
    }
    for (int voucher : vouchers) {
      Invariant.ROLES_ARE_CONSISTENT.require(next.former(voucher) != null, next);
    }
    for (Member before : base.members()) {
      Invariant.LEAVING_MEMBER_VOUCHES.require(
          isMember(before.node()) || vouchers.contains(before.node()) || forced, next);
    }
    Invariant.ROLES_ARE_CONSISTENT.require(
        primary.equals(Member.NOBODY) || names(primary.node()), next);
    Invariant.FLOOR_NEVER_FALLS.require(
        forced || base.isRecovering() || floor.index() >= base.evidence().floor().index(), next);
    return heir == 0 ? next : next.withStream(heir, streamOfHeir());
  }

  private Config.OfStream streamOfHeir() {
    List<Regrouping.Child> only = List.of(new Regrouping.Child(heir, base.partitions()));
    Regrouping origin =
        new Regrouping(
            List.of(),
            only,
            floor.term(),
            primary,
            List.of(primary),
            solo,
            0,
            Openings.NONE,
            List.of());
    return new Config.OfStream(base.partitions(), Outcomes.THIS_VERSION, origin);
  }
}
