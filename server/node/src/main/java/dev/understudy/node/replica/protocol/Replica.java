package dev.understudy.node.replica.protocol;

import dev.understudy.env.Warmable;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.Timing;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.node.replica.membership.PeerLives;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Invariant;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Standing;
import dev.understudy.protocol.StoredConfig;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.ReplicatedState;
import dev.understudy.state.machine.Position;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's copy of one partition, and whichever role the configuration gives it. */
public final class Replica extends Warmable {
  /** How many of the first parts an ack needs: the primary, its syncs and the usual followers. */
  static final int PARTS_FOR_AN_ACK = 7;

  /** The same for appending, in either role. */
  static final int PARTS_FOR_APPENDING = 12;

  public final ReplicaHost node;
  public final int partition;
  public final PartitionLog log;
  public final ReplicatedState state;
  final Applier applier;
  public final LogAligner aligner;

  /** Whether the history waits for a full copy. It is kept here to spare each commit a visit. */
  boolean isCopying;

  /** Whether the emulator has made it give a term up. */
  boolean hasYielded;

  /**
   * Since when a write waited in an earlier term here, until this node commits or follows; or 0.
   */
  public long writeWaitsSinceNanos;

  private Config config;
  private ReplicaRole role = ReplicaRole.Idle.IDLE;
  private long commitIndex;
  private long committedAfterBootNanos;
  private long followedTerm;
  private Member followedPrimary = Member.NOBODY;
  private long resignedTerm;
  private long graceEndNanos;
  private boolean owesGraceOfEarlierBoot = true;
  private boolean retaining;

  /** The commit point when the state ceased to be on two machines, or -1 while it is. */
  private long lastIndexWithTwoCopies;

  private boolean damageUnheard;
  private boolean removed;
  private boolean member;
  private boolean complete;

  /** Whether it was needed as a member while far behind with applying, and still is as far. */
  boolean owesReplay;

  public Replica(ReplicaHost node, Config config) {
    this.node = node;
    this.partition = config.partition();
    this.config = config;
    log = node.parts.log().partition(partition);
    state = node.stateOf(partition);
    aligner = new LogAligner(this);
    applier = new Applier(this);
    commitIndex = Math.max(log.baseIndex(), state.exists() ? state.reachedIndex() : 0);
  }

  @Override
  protected void listParts(List<Object> found) {
    found.add(role);
    if (role instanceof Primary primary) {
      primary.syncs.listParts(found);
      primary.followers.listParts(found);
      primary.partitions.listPartsForAppending(found);
    }
    log.listParts(found);
    found.add(config);
    state.listParts(found);
    found.add(applier);
    if (role instanceof Primary primary) {
      primary.listParts(found);
    }
  }

  /** A larger part reaches into another cache line than its head's. The caller keeps the sum. */
  long warmEnds() {
    long sum = log.warm() + state.appliedIndex() + config.successor() + (config.alone() ? 1 : 0);
    return sum + (role instanceof Primary primary ? primary.followers.warmEnds() : warmRole());
  }

  /** The same for a primary that appends. */
  long warmEndsOfLog() {
    return log.warm() + (role instanceof Primary primary ? primary.followers.ackedByAll() : 0);
  }

  /** The same for all that a sync usually needs. */
  int warmRole() {
    if (role instanceof Primary primary) {
      return partition + primary.syncs.warm();
    }
    return partition + (role instanceof Backup backup ? backup.warmEnd() : 0);
  }

  public Config config() {
    return config;
  }

  public @Nullable Primary primary() {
    return role instanceof Primary primary ? primary : null;
  }

  public @Nullable Backup backup() {
    return role instanceof Backup backup ? backup : null;
  }

  public boolean isRemoved() {
    return removed;
  }

  public long commitIndex() {
    return commitIndex;
  }

  /** Entries through this index are never truncated: this boot or an earlier saw them commit. */
  long keptIndex() {
    return Math.max(commitIndex, log.committedIndex());
  }

  /** Takes up the role that the first configuration gives. */
  public void start() {
    forEachPeer(config, Link::retain);
    // A member may have left at any time before this boot.
    retaining = true;
    log.retainAfter(log.baseIndex());
    onConfigured(true);
    if (!member && isIntact() && primary() == null && hasRoomToReplay()) {
      // A former would otherwise begin its replay only once its primary sends it what it has
      // missed.
      restartAt(keptIndex());
      applyCommitted();
    } else if (state.appliedIndex() < state.reachedIndex()) {
      // A stream gives no copy until it has replayed this far, and a commit may depend on one.
      applyCommitted();
    }
  }

  /** A former that has none may need all that is free, for copies that are smaller than its own. */
  private boolean hasRoomToReplay() {
    return node.parts.state().space().hasRoomToLearn(node.parts.log().sizeBytes());
  }

  /** Moves to a later configuration. */
  public void configure(Config next) {
    Config previous = config;
    config = next;
    node.givenUp.onConfigured(previous, next);
    forEachPeer(next, this::keepInTouch);
    forEachPeer(previous, Link::release);
    node.parts.managers().withdraw(partition);
    if (next.term() != previous.term()) {
      if (resignedTerm != 0) {
        onResigned(resignedTerm);
      }
      endRoles();
    } else if (!isNamed()) {
      endRoles();
    }
    onConfigured(next.term() != previous.term());
  }

  private void keepInTouch(Link link) {
    link.retain();
    tellIfReplaced(link);
  }

  /** Only the peer can tell whether it has been replaced, or has just restarted. */
  void tellIfReplaced(Link link) {
    if (link.isUp() && PeerLives.namesAnother(config, link.remote())) {
      link.send(news());
    }
  }

  /** Ends all work, before the data is deleted. */
  public void remove(Config last) {
    forEachPeer(config, Link::release);
    config = last;
    removed = true;
    endRoles();
    announce(Activity.REMOVED);
  }

  private void onConfigured(boolean newTerm) {
    forgetParts();
    member = config.member(node.self.node()) != null;
    complete = config.isComplete(node.self.node());
    if (isNamed() && !node.divergences.holdsForgottenHistory(config)) {
      // Otherwise its own configuration is the only record of who else has that history.
      log.setNote(new StoredConfig(config).toBytes());
    }
    node.divergences.checkForLostWrites(config, commitIndex);
    updateRetention();
    if (hasLostWhatIsCountedOn()) {
      reportDamage();
    }
    if (newTerm && config.primary().equals(node.self)) {
      aligner.prepareToLead();
      become(new Primary(this, member ? followedTerm : 0));
      followedTerm = 0;
    }
    if (!member || config.forcedAt() == config.version()) {
      // The write that waited here belongs to a history that has moved on, or was given up.
      writeWaitsSinceNanos = 0;
    }
    if (role instanceof Primary primary) {
      primary.onConfigured();
    }
  }

  /** If not, it only waits for leave to delete its copy. */
  private boolean isNamed() {
    return config.names(node.self.node());
  }

  /** What this node's answer to a fence is worth. */
  Standing standing() {
    Member named = config.member(node.self.node());
    if (log.isDamaged()) {
      return Standing.LOST;
    }
    return named == null ? Standing.DOUBTED : Standing.of(named, node.self, node.provenBoots);
  }

  /** Null unless the managers count on this damaged log for no more than where it ended. */
  @Nullable EntryId endBeforeDamage() {
    EntryId end = log.endBeforeDamage();
    return end != null
            && config.filling().contains(node.self.node())
            && node.parts.switchboard().level() >= Levels.SECOND
        ? end
        : null;
  }

  /** Whether the log and state are whole, as far as this node can tell. */
  public boolean isIntact() {
    return !log.isDamaged() && hasState();
  }

  /** A copy that is ahead of the log counts only once the log has caught up with it. */
  boolean hasState() {
    return state.exists() && state.appliedIndex() <= commitIndex;
  }

  /** Whether the managers believe in something that this replica has lost. */
  private boolean hasLostWhatIsCountedOn() {
    Member former = config.former(node.self.node());
    return log.isDamaged()
        ? member || (former != null && !former.isLost() && endBeforeDamage() == null)
        : complete && !hasState();
  }

  /**
   * While one disk has the state, the second copy of each write is in a stand-in's log. One that
   * returns would have to give that log up if it could not catch up from this one (rule 7).
   */
  private static void keepEntriesForStandIns(PartitionLog log, @Nullable Config config) {
    log.keepAll(config != null && config.keepsAllOfItsLog());
  }

  /**
   * Comes at a start, when the log may be trimmed before any manager has been heard. It no longer
   * knows when a member left, so it keeps all that it has.
   */
  public static void keepEntriesForOthers(PartitionLog log) {
    Config stored = StoredConfig.in(log.note());
    keepEntriesForStandIns(log, stored);
    if (stored != null && !isWhole(stored)) {
      log.retainAfter(log.baseIndex());
    }
  }

  private static boolean isWhole(Config config) {
    return config.formers().isEmpty() && config.learners().isEmpty() && config.filling().isEmpty();
  }

  private void updateRetention() {
    keepEntriesForStandIns(log, config);
    if (config.filling().isEmpty()
        ? config.members().size() > 1
        : Config.areTwoCopies(config.members(), config.filling())) {
      lastIndexWithTwoCopies = -1;
    } else if (lastIndexWithTwoCopies < 0) {
      lastIndexWithTwoCopies = commitIndex;
    }
    boolean whole = isWhole(config);
    if (retaining == whole) {
      retaining = !whole;
      log.retainAfter(whole ? Long.MAX_VALUE : commitIndex);
    }
    if (whole) {
      state.stopKeepingChanges();
    } else if (complete && !config.formers().isEmpty()) {
      state.keepChanges();
    }
  }

  /**
   * The entries after this index may be in no former's state. A boot that began without a second
   * copy does not know since when, and answers with all that it has.
   */
  long firstBaseOfStandIns() {
    return lastIndexWithTwoCopies < 0
        ? commitIndex
        : Math.min(commitIndex, Math.max(lastIndexWithTwoCopies, log.baseIndex()));
  }

  /** The nodes that this one must stay in touch with for the partition. */
  private void forEachPeer(Config of, Consumer<Link> action) {
    int self = node.self.node();
    int primary = of.primary().node();
    boolean isLogKeeper = node.self.isLogKeeper();
    if (isLogKeeper && primary != NodeIds.NONE && of.names(self)) {
      // Also as a former, since a takeover that needs its entries cannot dial it.
      action.accept(node.links.to(primary));
    }
    if (isLogKeeper || (primary != self && !of.isHolder(self))) {
      return;
    }
    for (int holder : of.holderIds()) {
      if (holder != self && (primary == self || !NodeIds.isLogKeeper(holder))) {
        action.accept(node.links.to(holder));
      }
    }
    if (primary != self && primary != NodeIds.NONE && !of.isHolder(primary)) {
      action.accept(node.links.to(primary));
    }
  }

  /**
   * Starts following the sender, if it is the primary of the latest term known here and the log has
   * room.
   */
  void onOpen(Link link, PeerMessage.Open open) {
    Config theirs = open.news().config();
    if (theirs.version() < config.version()) {
      link.send(news());
    }
    if (!isNamed()
        || theirs.term() != config.term()
        || !config.primary().equals(link.remote())
        || node.isLogFull()) {
      link.send(new PeerMessage.Withdraw(partition, open.ticket()));
      return;
    }
    followedTerm = config.term();
    followedPrimary = config.primary();
    writeWaitsSinceNanos = 0;
    Backup backup = new Backup(this, link, open);
    become(backup);
    backup.onDurable();
  }

  public void stopFollowing() {
    if (role instanceof Backup) {
      become(ReplicaRole.Idle.IDLE);
    }
  }

  private void endRoles() {
    if (role instanceof Backup backup && backup.link.isUp()) {
      backup.link.send(news());
    }
    become(ReplicaRole.Idle.IDLE);
    announce(Activity.IDLE);
  }

  /** The one place where the role changes. */
  private void become(ReplicaRole next) {
    ReplicaRole ended = role;
    role = next;
    forgetParts();
    if (ended instanceof Backup backup) {
      graceEndNanos = Math.max(graceEndNanos, backup.link.graceEndNanos());
      backup.withdraw();
    } else if (ended instanceof Primary deposed) {
      deposed.resign();
    }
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

  /**
   * The primary of the term last followed, if it is known to have committed, and so had no grace
   * left.
   */
  Member settledPrimaryOf(long term) {
    boolean settled =
        term != 0
            && commitIndex >= log.baseIndex()
            && commitIndex <= log.lastIndex()
            && log.termAt(commitIndex) == term;
    return settled ? followedPrimary : Member.NOBODY;
  }

  /** Raises the commit point to an index at which this log is known to match the primary's. */
  void commit(long index) {
    if (index > commitIndex) {
      Invariant.COMMIT_WITHIN_LOG.require(index <= log.lastIndex(), config);
      commitIndex = index;
      log.committed(index);
      if (isCopying) {
        aligner.matchCopy();
      }
      // A primary that commits in its own term has outwaited all those before it.
      // The base can be ahead of the commit point known here, after a copy that outran the log.
      if (owesGraceOfEarlierBoot
          && index >= log.baseIndex()
          && log.termAt(index) == config.term()) {
        owesGraceOfEarlierBoot = false;
      }
      applyCommitted();
    }
  }

  /** As {@link #commit}, for what a primary has only just committed. */
  void commitNew(long index) {
    if (index > commitIndex) {
      committedAfterBootNanos = node.parts.clock().turnNanos() - node.bootNanos;
      commit(index);
    }
  }

  /** For how long this boot has heard of no new commit. */
  public long standstillNanos() {
    return node.parts.clock().turnNanos() - node.bootNanos - committedAfterBootNanos;
  }

  /** The log and the state go on from that committed position. */
  void restartAt(long index) {
    commitIndex = index;
  }

  void applyCommitted() {
    Primary primary = primary();
    applier.run();
    long applied = state.exists() ? Math.min(state.appliedIndex(), commitIndex) : commitIndex;
    log.uncacheThrough(
        primary == null ? applied : Math.min(applied, primary.followers.neededAfter()));
    if (primary != null && state.exists()) {
      primary.partitions.onApplied(applied);
    }
  }

  void truncateAfter(long index) {
    if (index < log.lastIndex()) {
      Invariant.COMMITTED_IS_NEVER_TRUNCATED.require(index >= keptIndex(), config);
      node.parts.env().reached("a replica truncates an uncommitted tail");
      log.truncateAfter(index);
    }
  }

  /** A takeover has made this the best log, so whatever damage took from it is back. */
  void onLogCompleted() {
    if (log.isDamaged()) {
      log.setDamaged(false);
    }
    commit(keptIndex());
  }

  public boolean isMember() {
    return member;
  }

  /** Whether the configuration counts on this replica for the whole state. */
  boolean isComplete() {
    return complete;
  }

  /** Whether its entries are applied only in the time that other partitions' writes leave. */
  boolean appliesAtLeisure() {
    return (!complete || owesReplay) && primary() == null;
  }

  public boolean isReplaying() {
    return applier.isReplaying();
  }

  /** The state can take more work, or has arrived. */
  public void onReady() {
    if (removed) {
      return;
    }
    if (isCopying) {
      aligner.onStateReady();
    }
    if (role instanceof Primary primary) {
      primary.serveReads();
    }
    applyCommitted();
    node.stoppedReplicas.review(this);
    if (role instanceof Primary primary) {
      primary.serveReads();
      if (primary.stoppedPrimaryHandover.advance() || log.unreadIndex() != 0) {
        primary.watch();
      }
    } else if (role instanceof Backup backup) {
      backup.acknowledge();
    }
  }

  /** The primary's state has taken the place of one that had stopped. All in it is committed. */
  public void onRepaired() {
    Position end = state.recoverableEnd();
    if (end != null && end.isIn(log)) {
      commit(state.appliedIndex());
    }
    onReady();
  }

  public void onDurable() {
    role.onDurable();
  }

  /** Stored data turned out to be bad, so nothing that this replica said before counts. */
  public void onDamaged() {
    node.parts.env().reached("replica damaged while running");
    if (state.exists() && state.reachedIndex() > log.lastIndex()) {
      state.discard();
    }
    aligner.forgetCopy();
    commitIndex = Math.min(commitIndex, log.lastIndex());
    endRoles();
    reportDamage();
  }

  void reportDamage() {
    damageUnheard = true;
    node.disk.onDamageUnheard(this);
    node.parts.managers().reportDamage(partition, this::onDamageHeard);
  }

  private void onDamageHeard() {
    damageUnheard = false;
    onDurable();
  }

  public boolean isDamageUnheard() {
    return damageUnheard;
  }

  /** The configuration, in a form that another node can act on. */
  public Configure news() {
    return node.newsOf(config);
  }

  void announce(Activity activity) {
    node.parts.observer().onRole(partition, config.term(), activity);
  }
}
