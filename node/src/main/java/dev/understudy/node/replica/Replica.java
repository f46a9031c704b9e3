package dev.understudy.node.replica;

import dev.understudy.env.Address;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.Timing;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.state.PartitionState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** This node's copy of one partition, and whichever role the configuration gives it. */
final class Replica {
  final Replicas node;
  final int partition;
  final PartitionLog log;
  final PartitionState state;
  final Applier applier;
  private Config config;
  private @Nullable Primary primary;
  private @Nullable Backup backup;
  private long commitIndex;
  private long followedTerm;
  private long resignedTerm;
  private long graceEndNanos;
  private boolean owesGraceOfEarlierBoot = true;
  private boolean retaining;
  private long lastMemberSinceIndex = -1;
  private boolean copying;
  private boolean damageUnheard;
  private boolean removed;
  private boolean member;

  Replica(Replicas node, Config config) {
    this.node = node;
    this.partition = config.partition();
    this.config = config;
    log = node.parts.log().partition(partition);
    state = node.parts.state().partition(partition);
    applier = new Applier(this);
    commitIndex = Math.max(log.baseIndex(), state.exists() ? state.appliedIndex() : 0);
  }

  Config config() {
    return config;
  }

  @Nullable Primary primary() {
    return primary;
  }

  @Nullable Backup backup() {
    return backup;
  }

  /** See {@link Warmer}. */
  long warm() {
    long sum = commitIndex + state.appliedIndex();
    return backup == null ? sum : sum + backup.warm();
  }

  boolean isRemoved() {
    return removed;
  }

  long commitIndex() {
    return commitIndex;
  }

  /** Entries through this index are never truncated: this boot or an earlier saw them commit. */
  long keptIndex() {
    return Math.max(commitIndex, log.committedIndex());
  }

  /** Takes up the role that the first configuration gives. */
  void start() {
    peersOf(config).forEach(peer -> node.links.to(peer).retain());
    onConfigured(true);
  }

  /** Moves to a later configuration. */
  void configure(Config next) {
    Config previous = config;
    config = next;
    peersOf(next).forEach(peer -> node.links.to(peer).retain());
    peersOf(previous).forEach(peer -> node.links.to(peer).release());
    node.parts.managers().withdraw(partition);
    if (next.term() != previous.term()) {
      if (resignedTerm != 0) {
        onResigned(resignedTerm);
      }
      endRoles();
    }
    onConfigured(next.term() != previous.term());
  }

  /** Ends all work, before the data is deleted. */
  void remove(Config last) {
    peersOf(config).forEach(peer -> node.links.to(peer).release());
    config = last;
    removed = true;
    node.parts.managers().withdraw(partition);
    endRoles();
    announce("removed");
  }

  private void onConfigured(boolean newTerm) {
    member = config.member(node.self.node()) != null;
    updateRetention();
    if (!isIntact() && isCountedOn()) {
      reportDamage();
    }
    if (newTerm && config.primary().equals(node.self)) {
      if (state.exists() && state.appliedIndex() <= log.lastIndex()) {
        // A stand-in's copy may have outrun the news of commits, which nobody is left to send.
        commitIndex = Math.max(commitIndex, state.appliedIndex());
      }
      primary = new Primary(this, member ? followedTerm : 0);
      followedTerm = 0;
    }
    if (primary != null) {
      primary.onConfigured();
    }
  }

  /** Whether the log and state are whole, as far as this node can tell. */
  boolean isIntact() {
    return !log.isDamaged() && hasState();
  }

  /** A copy that is ahead of the log counts only once the log has caught up with it. */
  boolean hasState() {
    return state.exists() && state.appliedIndex() <= commitIndex;
  }

  /** Whether the managers believe in something that this replica has lost. */
  private boolean isCountedOn() {
    List<Member> trusted = new ArrayList<>(config.members());
    // A stand-in, present or dismissed, is counted on for its log alone.
    boolean learns = config.learners().stream().anyMatch(each -> each.node() == node.self.node());
    if (log.isDamaged() || (learns && config.standIn() == null)) {
      trusted.addAll(config.formers());
    }
    if (config.standIn() != null && log.isDamaged()) {
      trusted.add(config.standIn().member());
    }
    return trusted.stream().anyMatch(m -> m.sameDisk(node.self) && m.boot() != Member.LOST);
  }

  private void updateRetention() {
    boolean whole =
        config.formers().isEmpty() && config.learners().isEmpty() && config.standIn() == null;
    if (retaining == whole) {
      retaining = !whole;
      log.retainAfter(whole ? Long.MAX_VALUE : commitIndex);
    }
    if (config.members().size() > 1) {
      lastMemberSinceIndex = -1;
    } else if (lastMemberSinceIndex < 0) {
      lastMemberSinceIndex = commitIndex;
    }
  }

  /** The commit point known here when one member was left, or -1 while there are more. */
  long lastMemberSinceIndex() {
    return lastMemberSinceIndex;
  }

  /** The nodes that this one must stay in touch with for the partition. */
  private List<Integer> peersOf(Config of) {
    Set<Integer> active = new LinkedHashSet<>();
    of.members().forEach(member -> active.add(member.node()));
    of.learners().forEach(learner -> active.add(learner.node()));
    if (of.standIn() != null) {
      active.add(of.standIn().member().node());
    }
    active.add(of.primary().node());
    active.remove(NodeIds.NONE);
    return active.remove(node.self.node()) ? List.copyOf(active) : List.of();
  }

  /** Starts following the sender, if it is the primary of the latest term known here. */
  void onOpen(Link link, PeerMessage.Open open) {
    Config theirs = open.news().config();
    if (theirs.version() < config.version()) {
      link.send(news());
    }
    if (theirs.term() != config.term() || !config.primary().equals(link.remote())) {
      link.send(new PeerMessage.Withdraw(partition, open.ticket()));
      return;
    }
    stopFollowing();
    followedTerm = config.term();
    backup = new Backup(this, link, open.ticket());
    long graceNanos = Math.max(0, graceEndNanos() - node.parts.env().nanos());
    link.send(
        new PeerMessage.Opened(
            partition, open.ticket(), log.summary(), log.isDamaged(), keptIndex(), graceNanos));
    announce("following");
  }

  void stopFollowing() {
    if (backup != null) {
      oweGraceUntil(backup.link.graceEndNanos());
      backup.withdraw();
      backup = null;
    }
  }

  private void endRoles() {
    if (backup != null) {
      backup.link.send(news());
    }
    stopFollowing();
    Primary deposed = primary;
    if (deposed != null) {
      primary = null;
      deposed.resign();
    }
    announce("idle");
  }

  /**
   * Tells the successor, or remembers to if there is none yet.
   *
   * @param term the term in which this node reads no more, or 0 if an earlier primary still may
   */
  void onResigned(long term) {
    int successor = config.primary().node();
    resignedTerm = successor == NodeIds.NONE || successor == node.self.node() ? term : 0;
    node.links.tell(successor, news());
    if (term != 0) {
      node.links.tell(successor, new PeerMessage.Resigned(partition, term));
    }
  }

  /**
   * When no earlier primary can still hold a lease from this node (L4). That is enough for a member
   * to take over, as a primary reads only while it holds a lease from every member.
   */
  long graceEndNanos() {
    return owesGraceOfEarlierBoot
        ? Math.max(graceEndNanos, node.bootNanos + Timing.MAX_GRACE_NANOS)
        : graceEndNanos;
  }

  void oweGraceUntil(long nanos) {
    graceEndNanos = Math.max(graceEndNanos, nanos);
  }

  /** Raises the commit point to an index at which this log is known to match the primary's. */
  void commit(long index) {
    if (index > commitIndex) {
      commitIndex = index;
      log.committed(index);
      // A primary that commits in its own term has outwaited all those before it.
      // The base can be ahead of the commit point known here, after a copy that outran the log.
      if (owesGraceOfEarlierBoot
          && index >= log.baseIndex()
          && log.termAt(index) == config.term()) {
        owesGraceOfEarlierBoot = false;
      }
      applier.run();
    }
  }

  /**
   * Goes on from a committed position that the log does not reach. The writes that were saved here
   * stay until a copy has brought them anew (P1), unless an operator has given up their history.
   *
   * @return false if nothing was done, because the log must be synced first
   */
  boolean resetTo(long index, long term) {
    boolean outranLog = state.appliedIndex() > log.lastIndex();
    if (log.lastIndex() == 0 || config.forcedAt() > log.termAt(log.lastIndex())) {
      state.discard();
      log.reset(index, term);
    } else if (!state.exists() || (outranLog && state.appliedIndex() >= index)) {
      log.reset(index, term);
    } else if (log.durableIndex() == log.lastIndex()) {
      node.parts.env().reached("a replica shelves its state");
      state.shelve(index, term);
    } else {
      return false;
    }
    copying = false;
    commitIndex = index;
    return true;
  }

  /** Fetches the state from another replica, unless it is here or on its way. */
  void ensureState() {
    if (!state.exists() && !copying) {
      copying = true;
      state.copy(log.baseIndex(), this::copySources, config.members().size() == 1);
    }
  }

  /** The source that the managers chose, then the backups, and the busy primary last. */
  private List<Address> copySources() {
    Set<Integer> sources = new LinkedHashSet<>();
    for (Config.Learner learner : config.learners()) {
      if (learner.node() == node.self.node() && config.member(learner.source()) != null) {
        sources.add(learner.source());
      }
    }
    config.members().stream()
        .filter(member -> member.node() != config.primary().node())
        .forEach(member -> sources.add(member.node()));
    sources.add(config.primary().node());
    if (config.members().size() == 1 && config.member(config.primary().node()) == null) {
      // With the last member gone, a former may have the state that this log goes on from.
      List<Integer> formers =
          config.formers().stream()
              .filter(former -> former.boot() != Member.LOST && former.node() != node.self.node())
              .map(Member::node)
              .toList();
      if (!formers.isEmpty()) {
        sources.clear();
        sources.addAll(formers);
      }
    }
    sources.remove(node.self.node());
    return node.addressesOf(sources).stream().map(NodeAddress::address).toList();
  }

  boolean isMember() {
    return member;
  }

  boolean isReplaying() {
    return applier.isReplaying();
  }

  /** The state can take more work, or has arrived. */
  void onReady() {
    if (removed) {
      return;
    }
    if (state.exists()) {
      copying = false;
    }
    if (primary != null) {
      primary.serveReads();
    }
    applier.run();
    if (primary != null) {
      primary.serveReads();
    } else if (backup != null) {
      backup.acknowledge();
    }
  }

  void onDurable() {
    if (primary != null) {
      primary.advance();
    } else if (backup != null) {
      backup.acknowledge();
    }
  }

  /** Stored data turned out to be bad, so nothing that this replica said before counts. */
  void onDamaged() {
    node.parts.env().reached("replica damaged while running");
    if (state.exists() && state.appliedIndex() > log.lastIndex()) {
      state.discard();
    }
    copying = false;
    commitIndex = Math.min(commitIndex, log.lastIndex());
    endRoles();
    reportDamage();
  }

  void reportDamage() {
    damageUnheard = true;
    node.parts.managers().reportDamage(partition, this::onDamageHeard);
  }

  private void onDamageHeard() {
    damageUnheard = false;
    if (primary != null) {
      primary.advance();
    } else if (backup != null) {
      backup.acknowledge();
    }
  }

  boolean isDamageUnheard() {
    return damageUnheard;
  }

  /** A report of damage that arrived after an admission would condemn the mended copy. */
  boolean mayBeAdmitted() {
    return isIntact() && !damageUnheard;
  }

  PartitionState.@Nullable Answer answerFor(long index) {
    return primary == null ? null : primary.writes.answerFor(index);
  }

  void uncacheThrough(long index) {
    log.uncacheThrough(primary == null ? index : Math.min(index, primary.followers.neededAfter()));
  }

  /** The configuration, in a form that another node can act on. */
  Configure news() {
    return new Configure(config, node.addressesOf(config.nodes()));
  }

  void announce(String role) {
    node.parts.observer().onRole(partition, config.term(), role);
  }
}
