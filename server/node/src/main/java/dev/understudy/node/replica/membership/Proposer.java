package dev.understudy.node.replica.membership;

import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.node.replica.health.StoppedReplicas;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Openings;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Proposal.Kind;
import dev.understudy.protocol.Standing;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.Stop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a primary asks of the managers, one proposal for each version at a time (rule 6).
 */
public final class Proposer {
  /** Keeps a proposal that the managers turn down from being repeated in a tight loop. */
  private static final long PAUSE_NANOS = 100_000_000L;

  /** The last resort for a stall that no complaint about a whole node has settled. */
  private static final int PATIENCE_SUSPICIONS = 4;

  /** Only a new leader of the managers needs to be asked again. */
  private static final long ASK_AGAIN_NANOS = 2_000_000_000L;

  private static final int MAX_OPENINGS = 4;
  private static final int MAX_DOUBLINGS = 3;

  private final Primary primary;
  private final Replica replica;
  private final Member self;
  private @Nullable Proposal outstanding;
  private @Nullable Proposal previous;
  private long proposedNanos;
  private long pausedUntilNanos;
  private long asksForLogKeeperAtNanos;

  /** Drops asked for while short of a machine. The next candidate may be as slow, or the same. */
  private int fruitlessDrops;

  private Openings unreported = Openings.NONE;

  /** Whether the configuration by itself gives no cause for a proposal. */
  private boolean membersStand;

  public Proposer(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
    this.self = replica.node.self;
  }

  public void onConfigured() {
    Config config = replica.config();
    membersStand =
        !config.learners().isEmpty()
            && config.filling().isEmpty()
            && config.dismissed().isEmpty()
            && config.evidence().vouchers().isEmpty()
            && config.members().contains(self)
            && Member.spanTwoMachines(config.members());
    Proposal settled = outstanding;
    outstanding = null;
    if (replica.config().evidence().openings().containsAll(unreported)) {
      unreported = Openings.NONE;
    }
    if (settled != null) {
      previous = settled;
      if (config.stream() != null && settled.kind() == Kind.MEMBERS) {
        replica.node.changeCosts.onAnswered(proposedNanos);
      }
      // As a copy would that had been held up on its way to another manager.
      if (replica.node.parts.env().rarely("an outdated proposal arrives again")) {
        replica.node.parts.managers().propose(settled);
      }
    }
  }

  /**
   * The term has begun on logs that may be old images, so a former or a backup may hold committed
   * writes that it lacks. Terms since the floor may have begun likewise, and ended before they
   * could say so.
   */
  public void reportOpening(Standing evidence) {
    long floorTerm = replica.config().evidence().floor().term();
    List<EntryId> openings =
        replica.log.summary().runs().stream()
            .skip(1)
            .filter(run -> run.term() > floorTerm)
            .map(run -> new EntryId(run.term(), run.firstIndex()))
            .toList();
    List<EntryId> latest =
        openings.subList(Math.max(0, openings.size() - MAX_OPENINGS), openings.size());
    unreported =
        evidence == Standing.DOUBTED ? Openings.ofDoubted(latest) : Openings.ofRestarted(latest);
  }

  /** Those that the managers know, and those that they have yet to hear of. */
  public Openings openings() {
    return replica.config().evidence().openings().with(unreported);
  }

  /** Whether the managers know all that this term has to tell them of its start. */
  public boolean hasNothingToReport() {
    return unreported.isEmpty() && !isFloorBehind();
  }

  /**
   * A later restart would report this term as an opening, though it lost nothing. A stream's
   * partitions note where they stood only before the openings that are known when they are written.
   */
  private boolean isFloorBehind() {
    Config config = replica.config();
    return config.stream() != null
        && primary.firstIndex() > 1
        && config.evidence().floor().term() < primary.term;
  }

  /** The life on that node that the outstanding proposal would make a member. */
  public @Nullable Member proposedOn(int node) {
    return outstanding != null && outstanding.kind() == Kind.MEMBERS
        ? Member.on(node, outstanding.subjects())
        : null;
  }

  /** Asks for the end of the term, whatever else has been asked. */
  public void insist(Kind kind, List<Member> subjects) {
    insist(kind, subjects, null);
  }

  /** Asks that the log end at the commit point. If the managers will not, this node leads again. */
  public void insistOnTheEnd() {
    EntryId end = new EntryId(primary.term, replica.commitIndex());
    insist(Kind.END, List.of(self), new Proposal.Basis(end, List.of(), Openings.NONE));
  }

  private void insist(Kind kind, List<Member> subjects, Proposal.@Nullable Basis basis) {
    if (outstanding == null || outstanding.kind() != kind) {
      outstanding =
          new Proposal(replica.partition, replica.config().version(), kind, subjects, basis);
      replica.node.parts.managers().propose(outstanding);
    }
  }

  /**
   * Proposes the members that the partition should have, once each has synced through the floor.
   */
  public void considerMembers() {
    if (outstanding != null || replica.isDamageUnheard() || onlyAwaitsLearners()) {
      return;
    }
    proposeMembers();
  }

  /** Proposes the members without a backup that lags, if there is one. */
  public void considerLag() {
    if (outstanding == null && !replica.isDamageUnheard() && primary.lagging.areAny()) {
      proposeMembers();
    }
  }

  private void proposeMembers() {
    List<Follower> chosen = choose();
    if (chosen == null) {
      return;
    }
    long floorIndex = Math.max(replica.commitIndex(), primary.firstIndex());
    boolean synced = replica.log.durableIndex() >= floorIndex;
    for (Follower follower : chosen) {
      // Commits wait for it from now on, so it cannot fall behind again before the outcome.
      follower.candidate = follower.role == Follower.Role.LEARNER;
      // Rebuilt managers must find here every learner that may have become a member.
      synced &= !follower.candidate || replica.log.isNoteDurable();
      synced &= follower.ackedIndex() >= floorIndex && follower.fitness() != Fitness.DAMAGED;
    }
    if (synced) {
      proposeIfNews(chosen, new EntryId(primary.term, floorIndex));
    }
  }

  /** Spares every write the whole question, for as long as a learner takes to catch up. */
  private boolean onlyAwaitsLearners() {
    if (!membersStand) {
      return false;
    }
    for (Follower follower : primary.followers) {
      if (follower.role == Follower.Role.MEMBER
          ? follower.member.boot() != follower.link.remote().boot()
          : follower.candidate || isReadyToJoin(follower)) {
        return false;
      }
    }
    return hasNothingToReport();
  }

  /** The followers that should be members, or null if no set that could commit is in sight. */
  private @Nullable List<Follower> choose() {
    Config config = replica.config();
    // A new member owes no grace of its own, so a successor could take over through it too soon.
    boolean mayAdd = primary.grace.isOver();
    List<Follower> chosen = new ArrayList<>();
    for (Follower follower : primary.followers) {
      if (follower.role == Follower.Role.MEMBER
          ? !config.dismissed().contains(follower.member.node())
          : mayAdd && (follower.candidate || isReadyToJoin(follower))) {
        chosen.add(follower);
      }
    }
    if (!mayAdd && !replica.isMember()) {
      return null;
    }
    primary.lagging.leaveOut(chosen);
    return config.solo() == Config.Solo.PLANNED ? chosen : withEnoughCopies(chosen, mayAdd);
  }

  /** A stand-in joins without the state only if writes cannot wait for that (rule 1). */
  private @Nullable List<Follower> withEnoughCopies(List<Follower> chosen, boolean mayAdd) {
    Config config = replica.config();
    List<Follower> copies = chosen.stream().filter(this::isACopy).toList();
    if (copies.stream().anyMatch(Follower::isOnAnotherMachine)) {
      return copies;
    }
    if (chosen.stream().noneMatch(Follower::isAnotherNode)) {
      Follower standIn = mayAdd ? standIn(this::mayStandIn) : null;
      if (standIn == null) {
        return withoutAnotherNode(chosen, mayAdd);
      }
      chosen.add(standIn);
    }
    chosen.removeIf(each -> each.member.isLogKeeper());
    if (config.savesOneCopy()) {
      return chosen;
    }
    List<Follower> working = workingMembers();
    boolean isStuck = working == null || primary.copyWait.hasAWriteWaited();
    return isStuck && primary.copyWait.isOver() ? chosen : working;
  }

  /** A manager's machine logs the writes, once one has waited for a node in vain (rule 1). */
  private @Nullable List<Follower> withoutAnotherNode(List<Follower> chosen, boolean mayAdd) {
    Config config = replica.config();
    if (config.alone() || chosen.stream().anyMatch(Follower::isOnAnotherMachine)) {
      return chosen;
    } else if (!config.hasLogKeeper()
        && !(config.solo() == Config.Solo.OFFERED && primary.copyWait.mayGoOnAlone())) {
      return null;
    } else if (!hasLogKeepers()) {
      return chosen;
    }
    Follower keeper = mayAdd ? standIn(each -> each.member.isLogKeeper()) : null;
    if (keeper == null) {
      return null;
    }
    chosen.add(keeper);
    return chosen;
  }

  private boolean hasLogKeepers() {
    return replica.node.parts.switchboard().level() >= Levels.THIRD;
  }

  /** Only a partition with a waiting write asks, so that idle ones cost the managers nothing. */
  public void considerALogKeeper(long nowNanos) {
    Config config = replica.config();
    if (outstanding == null
        && config.solo() == Config.Solo.OFFERED
        && hasLogKeepers()
        && nowNanos >= asksForLogKeeperAtNanos
        && primary.commitWait.nanos() > 0
        && config.learners().stream().noneMatch(each -> NodeIds.isLogKeeper(each.node()))) {
      asksForLogKeeperAtNanos = nowNanos + ASK_AGAIN_NANOS;
      insist(Kind.LOG_KEEPER, List.of());
    }
  }

  /** A dismissed member may work again, and is a second copy where a stand-in is none. */
  private @Nullable List<Follower> workingMembers() {
    List<Follower> working = new ArrayList<>();
    for (Follower each : primary.followers) {
      if (each.role == Follower.Role.MEMBER
          && each.keepsUp()
          && each.link.isWell()
          && isACopy(each)) {
        working.add(each);
      }
    }
    return working.stream().anyMatch(Follower::isOnAnotherMachine) ? working : null;
  }

  private boolean isACopy(Follower follower) {
    return hasTheState(follower) || replica.config().isComplete(follower.member.node());
  }

  /**
   * Beside a damaged primary no replica can become whole, so one that is damaged too must do. But a
   * former may be sound, and it and the log that it needs are kept only while members are missing.
   */
  private boolean hasTheState(Follower follower) {
    if (follower.fitness() != Fitness.PARTLY_WHOLE) {
      return follower.fitness() == Fitness.WHOLE || follower.fitness() == Fitness.UNAPPLIED;
    }
    Stop own = StoppedReplicas.of(replica);
    return own != null
        && own.lasts()
        && replica.config().formers().stream().noneMatch(this::mayHaveTheLostRows);
  }

  /** A shelved state gives way to a copy only once it has been asked for them. */
  private boolean mayHaveTheLostRows(Member former) {
    for (Follower follower : primary.followers) {
      if (follower.member.node() == former.node() && follower.fitness() == Fitness.PARTLY_WHOLE) {
        return false;
      }
    }
    return !former.isLost() && !former.isLogKeeper() && former.node() != self.node();
  }

  /**
   * While the members can commit, they are not made to wait for a peer that is busy or may fall
   * silent again.
   */
  private boolean isReadyToJoin(Follower learner) {
    return learner.keepsUp()
        && hasTheState(learner)
        && (primary.followers.isShortOfAMachine() || wouldKeepUp(learner));
  }

  private boolean wouldKeepUp(Follower learner) {
    if (replica.config().isReserve(learner.member.node())) {
      // Being fed without a break says nothing for a node that was too slow.
      learner.isLeftOut = false;
      return false;
    }
    return learner.fitness() != Fitness.UNAPPLIED
        && !primary.lagging.wouldLag(learner)
        && (learner.isLeftOut || (learner.link.isSteady() && !learner.isBusyElsewhere()));
  }

  /**
   * A former's shelved state can go on through a log keeper's entries, but not from there into its
   * own new log. So it replaces one only once it has the state.
   */
  private boolean mayStandIn(Follower learner) {
    Member former = replica.config().former(learner.member.node());
    return learner.isAnotherNode()
        && (former == null || former.isLost() || !replica.config().hasLogKeeper());
  }

  /** A second disk for new writes, which need not hold the state yet. */
  private @Nullable Follower standIn(Predicate<Follower> isOfUse) {
    for (Follower follower : primary.followers) {
      if (follower.role == Follower.Role.LEARNER
          && isOfUse.test(follower)
          && follower.keepsUp()
          && follower.fitness() != Fitness.DAMAGED) {
        return follower;
      }
    }
    return null;
  }

  private void proposeIfNews(List<Follower> chosen, EntryId floor) {
    Config config = replica.config();
    List<Member> members = new ArrayList<>(List.of(self));
    List<Integer> filling = new ArrayList<>();
    boolean filled = config.filling().contains(self.node());
    for (Follower follower : chosen) {
      int node = follower.member.node();
      members.add(follower.link.remote());
      if (hasTheState(follower)) {
        filled |= config.filling().contains(node);
      } else if (!config.isComplete(node)) {
        filling.add(node);
      }
    }
    members.sort(Comparator.comparingInt(Member::node));
    boolean news =
        filled
            || !members.equals(config.members())
            || !config.evidence().vouchers().isEmpty()
            || !hasNothingToReport()
            || (config.solo() == Config.Solo.OFFERED && !Member.spanTwoMachines(members));
    if (!news || isPaused(Kind.MEMBERS, members)) {
      return;
    }
    outstanding =
        new Proposal(
            replica.partition,
            config.version(),
            Kind.MEMBERS,
            members,
            new Proposal.Basis(floor, filling, unreported));
    if (config.stream() != null) {
      proposedNanos = replica.node.parts.clock().turnNanos();
      replica.node.changeCosts.onAsked(1);
    }
    // Commits already wait for a candidate, so its admission is not put off.
    boolean admits = members.stream().anyMatch(member -> config.member(member.node()) == null);
    // Nor is anything of a stream, whose next proposal may be urgent.
    if (!admits && config.stream() == null && outstanding.isRoutineFor(config)) {
      replica.node.parts.managers().proposeAtLeisure(outstanding);
    } else if (config.stream() != null && omitsUnadvised(members)) {
      replica.node.parts.managers().proposeLeavingOut(outstanding);
    } else {
      replica.node.parts.managers().propose(outstanding);
    }
  }

  private boolean omitsUnadvised(List<Member> members) {
    Config config = replica.config();
    return config.members().stream()
        .map(Member::node)
        .anyMatch(node -> Member.on(node, members) == null && !config.dismissed().contains(node));
  }

  /** Asks to be rid of whoever holds the partition up. */
  public void considerDrops() {
    if (outstanding != null) {
      return;
    }
    fruitlessDrops = primary.followers.isShortOfAMachine() ? fruitlessDrops : 0;
    long patienceNanos =
        (PATIENCE_SUSPICIONS * replica.node.links.patienceNanos())
            << Math.min(fruitlessDrops, MAX_DOUBLINGS);
    List<Member> dropped = new ArrayList<>();
    for (Follower follower : primary.followers) {
      boolean member = follower.role == Follower.Role.MEMBER;
      if (member && follower.isUnusable()) {
        dropped.add(follower.member.asLost());
      } else if (!replica.config().dismissed().contains(follower.member.node())
          && (follower.isUnusable()
              || (follower.isAwaited() && follower.overdueNanos() > patienceNanos))) {
        dropped.add(member && follower.lacksCommits() ? follower.member.asLost() : follower.member);
      }
    }
    if (!dropped.isEmpty() && !isPaused(Kind.DROP, dropped)) {
      replica.node.parts.env().reached("primary asks for a drop");
      fruitlessDrops++;
      insist(Kind.DROP, dropped);
    }
  }

  /** A learner that has not been proposed yet is let go when it is lost. */
  public void onDetached(Follower follower) {
    if (outstanding == null) {
      follower.candidate = false;
    }
  }

  /** Whether the same was asked a moment ago. If not, it counts as asked now. */
  private boolean isPaused(Kind kind, List<Member> subjects) {
    long now = replica.node.parts.env().nanos();
    if (now < pausedUntilNanos
        && previous != null
        && previous.kind() == kind
        && previous.subjects().equals(subjects)) {
      return true;
    }
    pausedUntilNanos = now + PAUSE_NANOS;
    return false;
  }
}
