package dev.understudy.protocol;

import dev.understudy.protocol.wire.AboutPartition;
import dev.understudy.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who holds one partition, or one stream of them. Only the managers make configurations.
 *
 * @param partition the partition, or the stream's number, which is above that of any partition
 * @param version grows with each change, across all partitions: the Raft term, then the Raft index
 * @param term the version that appointed the primary
 * @param primary the life that was appointed, or {@link Member#NOBODY}. It serves only as a member.
 * @param members those whose acks every commit needs, in order of node. None is lost, so there may
 *     be none.
 * @param learners those that the primary should bring up to date and propose
 * @param formers those that have left the members. They keep their data until the partition is
 *     whole again, and supply it to whoever lacks it.
 * @param filling the members and formers whose logs start at a base, and that lack the state before
 * @param dismissed the members that the managers advise the primary to do without
 * @param released whether the previous primary gave up its leases, so that no grace is owed
 * @param successor a member to which the primary should hand over, or {@link NodeIds#NONE}
 * @param forcedAt the version at which an operator last accepted a loss of writes, or 0
 * @param stream null for a partition that has a log to itself
 */
public record Config(
    int partition,
    long version,
    long term,
    Member primary,
    List<Member> members,
    List<Learner> learners,
    List<Member> formers,
    List<Integer> filling,
    List<Integer> dismissed,
    Evidence evidence,
    boolean released,
    int successor,
    Solo solo,
    long forcedAt,
    @Nullable OfStream stream)
    implements AboutPartition {
  private static final int MOST_NAMED_RUNS = 8;

  /** That of a partition which has a log to itself. */
  public Config(
      int partition,
      long version,
      long term,
      Member primary,
      List<Member> members,
      List<Learner> learners,
      List<Member> formers,
      List<Integer> filling,
      List<Integer> dismissed,
      Evidence evidence,
      boolean released,
      int successor,
      Solo solo,
      long forcedAt) {
    this(
        partition, version, term, primary, members, learners, formers, filling, dismissed, evidence,
        released, successor, solo, forcedAt, null);
  }

  /**
   * What never changes about a stream.
   *
   * @param born the version at which it began
   * @param origin null if its log began empty
   */
  public record OfStream(PartitionRanges partitions, long born, @Nullable Regrouping origin) {
    public static final Codec<OfStream> CODEC = new StreamCodec();

    public OfStream(PartitionRanges partitions, long born) {
      this(partitions, born, null);
    }
  }

  public Config withStream(@Nullable OfStream its) {
    return withStream(partition, its);
  }

  public Config withStream(int number, @Nullable OfStream its) {
    return new Config(
        number, version, term, primary, members, learners, formers, filling, dismissed, evidence,
        released, successor, solo, forcedAt, its);
  }

  /** The regrouping in which it began, if it did. */
  public @Nullable Regrouping origin() {
    return stream == null ? null : stream.origin;
  }

  /** Those whose entries its log orders. */
  public PartitionRanges partitions() {
    return stream == null ? PartitionRanges.range(partition, 1) : stream.partitions;
  }

  /**
   * Where a takeover must look for committed writes.
   *
   * @param floor every member has synced the log through it, so every later term contains it
   * @param vouchers formers that may have acknowledged writes above the floor. A takeover that no
   *     sure member answers must hear them all, but their answers alone never suffice. One that is
   *     lost cannot answer.
   * @param gaps where managers that had lost their memory went on from an earlier configuration
   */
  public record Evidence(EntryId floor, List<Integer> vouchers, Openings openings, List<Gap> gaps) {
    public static final Evidence NONE = new Evidence(EntryId.START, List.of(), List.of());

    public Evidence(EntryId floor, List<Integer> vouchers, List<EntryId> doubtedOpenings) {
      this(floor, vouchers, Openings.ofDoubted(doubtedOpenings), List.of());
    }
  }

  /**
   * Terms of which this history knows nothing. A log that ends in one is of a forgotten history,
   * and may hold any acknowledged write.
   *
   * @param waived the nodes whose copies an operator has since given up
   */
  public record Gap(long afterTerm, long beforeTerm, List<Integer> waived) {
    private static final int KEPT = 16;

    public boolean contains(long term) {
      return afterTerm < term && term < beforeTerm;
    }

    /** The latest of those gaps, and then this one, unless they have it already. */
    public List<Gap> after(List<Gap> earlier) {
      if (earlier.stream().anyMatch(each -> each.beforeTerm == beforeTerm)) {
        return earlier;
      }
      return Stream.concat(
              earlier.stream().skip(Math.max(0, earlier.size() + 1 - KEPT)), Stream.of(this))
          .toList();
    }
  }

  /** Whether members that are all on one machine may commit. */
  public enum Solo {
    FORBIDDEN,
    /**
     * No other node can be used. Once a write has waited, the primary may propose a log keeper, or
     * below the third level to go on alone.
     */
    OFFERED,
    /**
     * They may, until a second machine has joined. From the third level on, only a cluster that is
     * created on one machine comes to this.
     */
    TAKEN,
    /** The cluster has one replica of each partition. */
    PLANNED
  }

  /** A member to be. It takes any full copy from the source if it can, or else from any member. */
  public record Learner(int node, long disk, int source) {
    /** A former that is fed, but joins only if writes need it. It needs the fourth level. */
    public static Learner reserve(Member former) {
      return new Learner(former.node(), former.disk(), former.node());
    }

    public boolean isReserve() {
      return source == node;
    }
  }

  /** A partition with nothing under way, and nobody but its members. */
  public static Config settled(
      int partition, long version, Member primary, List<Member> members, Solo solo) {
    return new Config(
        partition,
        version,
        version,
        primary,
        members,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Evidence.NONE,
        false,
        NodeIds.NONE,
        solo,
        0);
  }

  /** The formers that vouch. */
  public List<Member> vouchers() {
    return formers.stream().filter(former -> evidence.vouchers().contains(former.node())).toList();
  }

  /** Whether a recovery has begun a history that has no floor of its own yet. */
  public boolean isRecovering() {
    return forcedAt > evidence.floor().term();
  }

  /**
   * Whether a term may begin on that log. A takeover that ended just as the partition was forced
   * may have replaced the entry that was to be kept, which then was never committed.
   */
  public boolean isFloorMetBy(LogSummary log) {
    return log.contains(evidence.floor())
        || (isRecovering() && log.lastTerm() > evidence.floor().term());
  }

  /** The member on that node, if there is one. */
  public @Nullable Member member(int node) {
    return Member.on(node, members);
  }

  /** The former on that node, if there is one. */
  public @Nullable Member former(int node) {
    return Member.on(node, formers);
  }

  /** Whether members on one machine may commit. */
  public boolean alone() {
    return solo == Solo.TAKEN || solo == Solo.PLANNED;
  }

  /**
   * Whether it has gone on with one machine that could serve its writes. A stand-in's log is no
   * second copy, since it is of no use without the state before it (rule 1).
   */
  public boolean savesOneCopy() {
    return alone() || (completeMembers() < members.size() && !areTwoCopies(members, filling));
  }

  /** Whether a stand-in or a former that has been away may need any entry to catch up (rule 7). */
  public boolean keepsAllOfItsLog() {
    return savesOneCopy() && !alone();
  }

  /**
   * While the other members are still copying, formers hold the only other copies of older writes
   * (rule 7).
   */
  public boolean countsOnFormer(int node) {
    Member former = former(node);
    return completeMembers() < 2 && members.size() > 1 && former != null && !former.isLost();
  }

  /**
   * Whether that former's log may be the only way from the formers' states to the members' logs.
   * Formers are in the order in which they left, so a later one's state has all that this logged.
   */
  public boolean countsOnLogOf(int node) {
    return countsOnFormer(node)
        && formers.stream()
            .dropWhile(each -> each.node() != node)
            .skip(1)
            .allMatch(each -> each.isLost() || filling.contains(each.node()));
  }

  /** Whether a manager's machine is a member, for want of a second node. */
  public boolean hasLogKeeper() {
    // The members are in order of node, and log keepers come last.
    return !members.isEmpty() && members.get(members.size() - 1).isLogKeeper();
  }

  /** Whether those of the lives that have the whole state are on two machines. */
  public static boolean areTwoCopies(List<Member> lives, List<Integer> filling) {
    return Member.spanTwoMachines(
        lives.stream().filter(life -> !filling.contains(life.node())).toList());
  }

  /** Whether the primary and the members are such that writes can commit (rule 1). */
  public boolean allowsCommits() {
    return member(primary.node()) != null && (alone() || Member.spanTwoMachines(members));
  }

  /** Whether the node is a member that holds the whole state. */
  public boolean isComplete(int node) {
    return member(node) != null && !filling.contains(node);
  }

  /** How many members hold the whole state. */
  public int completeMembers() {
    int count = members.size();
    for (int i = 0; i < filling.size(); i++) {
      count -= member(filling.get(i)) == null ? 0 : 1;
    }
    return count;
  }

  /** How many of those have not been dismissed for failing or leaving. */
  public int lastingMembers() {
    int count = completeMembers();
    for (int i = 0; i < dismissed.size(); i++) {
      count -= isComplete(dismissed.get(i)) ? 1 : 0;
    }
    return count;
  }

  /** Whether a log has committed entries that this history has lost, unasked. */
  public boolean hasLostWritesOf(LogSummary log, long commitIndex) {
    long index = Math.max(log.baseIndex(), Math.min(commitIndex, log.lastIndex()));
    long committedTerm = log.termAt(index);
    return committedTerm >= forcedAt
        && evidence.openings().exclude(new EntryId(committedTerm, index));
  }

  /**
   * Whether a copy on that node is of a forgotten history. A recovery may go on from the term in
   * which it ends, and then only the configuration that is stored with it shows the gap.
   */
  public boolean hasForgotten(int node, EntryId end, Supplier<@Nullable Config> stored) {
    if (hasForgotten(node, end.term())) {
      return true;
    }
    Config kept = forcedAt > end.term() && end.index() > 0 ? stored.get() : null;
    // One that was told of this recovery holds only what that has kept or given up.
    return kept != null && kept.forcedAt != forcedAt && hasForgotten(node, kept.version());
  }

  /** Whether a log on that node, which ends in that term, is of a forgotten history (rule 7). */
  public boolean hasForgotten(int node, long lastTerm) {
    return !evidence.gaps().isEmpty()
        && evidence.gaps().stream()
            .anyMatch(gap -> gap.contains(lastTerm) && !gap.waived().contains(node));
  }

  /** See {@link Learner#reserve}. */
  public boolean isReserve(int node) {
    for (int i = 0; i < learners.size(); i++) {
      if (learners.get(i).node() == node) {
        return learners.get(i).isReserve();
      }
    }
    return false;
  }

  /** Whether the node has any role. */
  public boolean names(int node) {
    return isHolder(node) || former(node) != null;
  }

  /** Whether the node is a member or a learner. */
  public boolean isHolder(int node) {
    for (int i = 0; i < learners.size(); i++) {
      if (learners.get(i).node() == node) {
        return true;
      }
    }
    return member(node) != null;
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

  /** The members and the learners. */
  public int[] holderIds() {
    int[] nodes = new int[members.size() + learners.size()];
    for (int i = 0; i < members.size(); i++) {
      nodes[i] = members.get(i).node();
    }
    for (int i = 0; i < learners.size(); i++) {
      nodes[members.size() + i] = learners.get(i).node();
    }
    return nodes;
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
    return Objects.equals(members, other.members)
        && Objects.equals(formers, other.formers)
        && Objects.equals(learners, other.learners);
  }

  /**
   * Whether that one differs at most in what {@link #alike} takes. The partitions of a copyset
   * mostly are alike, also when a failure changes them. No two streams are.
   */
  public boolean isModelOf(Config other) {
    return stream == null
        && other.stream == null
        && hasNodesOf(other)
        && other.primary.equals(leader(other.primary.node()))
        && Objects.equals(filling, other.filling)
        && Objects.equals(dismissed, other.dismissed)
        && Objects.equals(evidence.vouchers, other.evidence.vouchers)
        && Objects.equals(evidence.openings, other.evidence.openings)
        && Objects.equals(evidence.gaps, other.evidence.gaps)
        && released == other.released
        && successor == other.successor
        && solo == other.solo
        && forcedAt == other.forcedAt;
  }

  /** The life that leads an alike configuration from that node, if any can. */
  public @Nullable Member leader(int node) {
    return node == primary.node() ? primary : member(node);
  }

  /** A configuration that shares all else with this one. */
  public Config alike(
      int ofPartition, long itsVersion, long itsTerm, Member itsPrimary, EntryId itsFloor) {
    return new Config(
        ofPartition,
        itsVersion,
        itsTerm,
        itsPrimary,
        members,
        learners,
        formers,
        filling,
        dismissed,
        new Evidence(itsFloor, evidence.vouchers, evidence.openings, evidence.gaps),
        released,
        successor,
        solo,
        forcedAt);
  }

  /** What a client needs of this configuration. */
  public Route route() {
    List<Integer> replicas = new ArrayList<>(members.size());
    for (int i = 0; i < members.size(); i++) {
      if (members.get(i).node() != primary.node() && !members.get(i).isLogKeeper()) {
        replicas.add(members.get(i).node());
      }
    }
    return new Route(version, primary.node(), replicas);
  }

  /** How many partitions it governs. */
  public int partitionCount() {
    return stream == null ? 1 : partitions().size();
  }

  /** Names it for an operator, who knows only of partitions. */
  public String name() {
    if (stream == null) {
      return "partition " + partition;
    }
    // One that was gathered may have thousands of runs.
    PartitionRanges all = partitions();
    return all.runs().size() <= MOST_NAMED_RUNS
        ? "stream %d (partitions %s)".formatted(partition, all)
        : "stream %d (%d partitions between %d and %d)"
            .formatted(partition, all.size(), all.first(), all.at(all.size() - 1));
  }
}
