package dev.understudy.node.replica;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.NodeStats;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.Links;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.Invariant;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.Versions;
import dev.understudy.state.PartitionState;
import dev.understudy.state.heap.Note;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * All of a registered node's replicas. It decides which configurations count, and routes events.
 */
public final class Replicas implements Links.Listener {
  private static final Comparator<Configure> BY_VERSION =
      Comparator.comparingLong(news -> news.config().version());
  private static final int BUSIEST_REPORTED = 8;
  private static final long PROBE_INTERVAL_NANOS = 1_000_000_000L;

  /** An idle node would otherwise learn of a hung disk only by holding up its next write. */
  private static final long IDLE_PROBE_INTERVAL_NANOS = 4_000_000_000L;

  final NodeParts parts;
  final Member self;
  final long bootNanos;
  final List<Long> provenBoots;
  final Links links;
  final Admission admission = new Admission();
  final LargeResults largeResults;
  final Warmer warmer = new Warmer();
  final Appends appends;
  final CatchUps catchUps;
  final HeldHistories heldHistories;
  final Stops stops = new Stops(this);
  final KeptTails keptTails = new KeptTails(this);

  /** The version of a heap service's code that the managers have enabled, if it has versions. */
  Note.@Nullable Use use;

  boolean saturated;
  long writes;
  long reads;
  long refused;

  private final Int2ObjectHashMap<Replica> byPartition = new Int2ObjectHashMap<>();

  /** The last word on partitions that have left, which keeps a stale primary from reviving them. */
  private final Map<Integer, Config> departed = new HashMap<>();

  /** What peers have passed on from an era that this node is not in yet. */
  private final Map<Integer, Configure> ofLaterEra = new TreeMap<>();

  private final Set<Integer> diverged = new TreeSet<>();
  private final List<Primary> recentlyCalled = new ArrayList<>();
  private final Map<Replica, Long> damagedSinceNanos = new LinkedHashMap<>();
  private final IdWindows idWindows = new IdWindows(this);
  private final long registeredVersion;
  private final IntConsumer onRouteChanged;
  private List<Primary> watched = new ArrayList<>();
  private Encoder scratch = new Encoder(256);
  private Era reconsideredIn = Era.FIRST;
  private long lastTicket;
  private long probedNanos;
  private long loadSinceNanos;

  /**
   * Starts with no replicas.
   *
   * @param registeredVersion the version through which the managers have told this boot everything
   * @param provenBoots the earlier boots that the managers hold to be proven
   */
  public Replicas(
      NodeParts parts,
      long bootNanos,
      long registeredVersion,
      List<Long> provenBoots,
      IntConsumer onRouteChanged) {
    this.provenBoots = provenBoots;
    this.parts = parts;
    largeResults = new LargeResults(parts.state());
    this.self = parts.log().self();
    this.bootNanos = bootNanos;
    this.registeredVersion = registeredVersion;
    this.onRouteChanged = onRouteChanged;
    this.heldHistories = new HeldHistories(parts);
    this.catchUps = new CatchUps(parts.env());
    this.appends = new Appends(parts.env(), warmer);
    this.links = new Links(parts, this);
    this.loadSinceNanos = parts.env().nanos();
  }

  /** See {@link Link#onNotGreeted}. */
  public void onNotGreetedBy(int peer) {
    links.to(peer).onNotGreeted();
  }

  /** The latest configuration known here. */
  public @Nullable Config configOf(int partition) {
    Replica replica = byPartition.get(partition);
    return replica == null ? departed.get(partition) : replica.config();
  }

  /** Has the partitions led here move to the enabled version of a heap service's code. */
  public void setVersion(long enabled, long own) {
    if (enabled == Versions.UNNAMED || (use != null && use.version() == enabled)) {
      return;
    }
    use = new Note.Use(enabled, own);
    for (Replica replica : byPartition.values()) {
      Primary primary = replica.primary();
      if (primary != null) {
        primary.attester.onVersionEnabled(use);
      }
    }
  }

  /** An operator lets a stopped partition go on, if it is led here. With -1, all of them. */
  public void resume(int partition) {
    stops.resume(partition);
  }

  public void passOn(ReportMessage.ForPeer message) {
    links.passOn(message);
  }

  /** A write has waited that long, since that term. */
  public void onWaited(int partition, long term, long nanos) {
    Replica replica = byPartition.get(partition);
    Primary primary = replica == null ? null : replica.primary();
    if (primary != null) {
      primary.inheritWait(term, nanos);
    }
  }

  /** Takes the configurations that came with the registration. */
  public void assign(List<Config> configs) {
    configs.forEach(this::adopt);
  }

  /** Takes a configuration from the managers, and passes it to a primary that may not hear them. */
  public void onPushed(Config config) {
    if (isNews(config)) {
      adopt(config);
      Replica replica = byPartition.get(config.partition());
      if (replica != null && replica.primary() == null) {
        links.tell(config.primary().node(), replica.news());
      }
    } else {
      Config held = configOf(config.partition());
      if (held != null && held.version() > config.version()) {
        parts.managers().reportNewer(held);
      }
    }
  }

  private boolean isNews(Config config) {
    Config known = configOf(config.partition());
    return config.version() > (known == null ? registeredVersion : known.version());
  }

  private void adopt(Config config) {
    int partition = config.partition();
    Replica replica = byPartition.get(partition);
    if (!config.nodes().contains(self.node())) {
      depart(config, replica);
    } else if (replica != null && !mustStartAfresh(config)) {
      replica.configure(config);
    } else {
      retire(config);
      departed.remove(partition);
      create(config);
    }
    onRouteChanged.accept(partition);
  }

  /** A copy that `recover` could use stays, idle, until the managers have looked afresh. */
  private void depart(Config config, @Nullable Replica replica) {
    int partition = config.partition();
    Position end = parts.state().partition(partition).recoverableEnd();
    if ((end == null || end.index() == 0) && !mayHoldLostTail(config)) {
      delete(config);
      return;
    }
    if (replica == null) {
      retire(config);
      checkForLostWrites(config, 0);
    } else {
      replica.configure(config);
    }
    if (diverged.contains(partition) || isNewerThan(config)) {
      delete(config);
    } else {
      askToDelete(config);
    }
  }

  private void askToDelete(Config config) {
    int partition = config.partition();
    long committedIndex = parts.log().partition(partition).committedIndex();
    boolean ready = !mayHoldLostTail(config) || keptTails.mayDrop(partition, committedIndex);
    parts
        .managers()
        .askToDelete(partition, ready ? () -> delete(config) : () -> askToDelete(config));
  }

  boolean mayHoldLostTail(Config config) {
    return config.evidence().isWrittenOff(self.node())
        && config.mayHaveLostTailOf(
            self.node(), parts.log().partition(config.partition()).summary());
  }

  private void retire(Config last) {
    int partition = last.partition();
    departed.put(partition, last);
    parts.managers().withdraw(partition);
    Replica replica = byPartition.remove(partition);
    if (replica != null) {
      replica.remove(last);
    }
  }

  /** An operator who accepts a loss may put a damaged or empty replica in charge. */
  private boolean mustStartAfresh(Config config) {
    Replica replica = byPartition.get(config.partition());
    return config.forcedAt() == config.term()
        && config.primary().equals(self)
        && (replica == null || (replica.config().term() < config.term() && !replica.isIntact()));
  }

  private void create(Config config) {
    int partition = config.partition();
    if (mustStartAfresh(config)) {
      PartitionState state = parts.state().partition(partition);
      if (state.recoverableEnd() != null) {
        state.recover();
        parts.log().partition(partition).setDamaged(false);
      } else if (config.evidence().floor().equals(EntryId.START)) {
        parts.state().remove(partition);
        parts.log().remove(partition);
      }
    }
    heldHistories.onCreating(config);
    Replica replica = new Replica(this, config);
    byPartition.put(partition, replica);
    replica.start();
  }

  /** Ends the replica, and deletes its copy unless that holds what the history lacks. */
  private void delete(Config config) {
    int partition = config.partition();
    Replica replica = byPartition.get(partition);
    retire(config);
    Invariant.NAMED_COPY_IS_KEPT.require(!config.nodes().contains(self.node()), config);
    checkForLostWrites(config, replica == null ? 0 : replica.commitIndex());
    if (isNewerThan(config)) {
      alarm(partition, "is kept, because its log is newer than what the managers know");
    } else if (!diverged.contains(partition)) {
      heldHistories.onDeleting(config);
      parts.state().remove(partition);
      parts.log().remove(partition);
    }
  }

  private boolean isNewerThan(Config config) {
    return parts.log().partition(config.partition()).summary().lastTerm() > config.term();
  }

  boolean holdsForgottenHistory(Config config) {
    return !config.evidence().gaps().isEmpty()
        && config.hasForgotten(
            self.node(), parts.log().partition(config.partition()).summary().lastTerm());
  }

  /** Raises an alarm if the log here has committed writes that the history has lost (rule 7). */
  void checkForLostWrites(Config config, long commitIndex) {
    if (holdsForgottenHistory(config)) {
      onDiverged(config.partition(), true);
      return;
    } else if (config.evidence().openings().isEmpty() && diverged.isEmpty()) {
      return;
    }
    PartitionLog log = parts.log().partition(config.partition());
    if (config.hasLostWritesOf(log.summary(), Math.max(commitIndex, log.committedIndex()))) {
      onDiverged(config.partition(), true);
    } else if (config.forcedAt() > log.summary().lastTerm()) {
      onDiverged(config.partition(), false);
    }
  }

  /** Gives a request to its partition's primary. Returns false if that is not here. */
  public boolean offer(Caller caller, CallMessage.Request request) {
    Replica replica = byPartition.get(request.partition());
    Primary primary = replica == null ? null : replica.primary();
    if (primary == null) {
      return false;
    }
    if (primary.recentRequests++ == 0) {
      recentlyCalled.add(primary);
    }
    primary.onRequest(caller, request);
    return true;
  }

  /** Counts a request that was refused before it reached a replica. */
  public void countRefusal() {
    refused++;
  }

  @Override
  public void expect(int[] partitions, int count) {
    Replica[] replicas = new Replica[count];
    int found = 0;
    for (int i = 0; i < count; i++) {
      Replica replica =
          i > 0 && partitions[i] == partitions[i - 1] ? null : byPartition.get(partitions[i]);
      if (replica != null) {
        replicas[found++] = replica;
      }
    }
    warmer.warm(replicas, found);
  }

  @Override
  public void onMessage(Link link, PeerMessage.ToReplica message) {
    if (message instanceof PeerMessage.Open open) {
      onOpen(link, open);
      return;
    } else if (message instanceof Configure news) {
      onRelayed(news);
      return;
    }
    Replica replica = byPartition.get(message.partition());
    if (replica == null) {
      return;
    }
    Primary primary = replica.primary();
    Backup backup = replica.backup();
    if (backup != null && backup.link == link) {
      backup.onMessage(message);
    } else if (primary != null && message instanceof PeerMessage.ToPrimary answer) {
      primary.onMessage(link, answer);
    } else if (primary != null && message instanceof PeerMessage.Resigned resigned) {
      primary.onResigned(resigned.term());
    }
  }

  private void onOpen(Link link, PeerMessage.Open open) {
    if (!onRelayed(open.news())) {
      link.send(new PeerMessage.Withdraw(open.partition(), open.ticket()));
      return;
    }
    Replica replica = byPartition.get(open.partition());
    if (replica != null) {
      replica.onOpen(link, open);
      return;
    }
    Config last = departed.get(open.partition());
    if (last != null) {
      link.send(newsOf(last));
    }
    link.send(new PeerMessage.Withdraw(open.partition(), open.ticket()));
  }

  /** Returns false if it gives this node's place to another process, so that this must not ack. */
  private boolean onRelayed(Configure news) {
    Config config = news.config();
    boolean believed = parts.managers().believesPeerOf(news.era());
    Era own = parts.managers().era();
    if (!isNews(config) || own.isAfter(news.era())) {
      return true;
    } else if (news.era().isAfter(own)) {
      ofLaterEra.merge(config.partition(), news, BinaryOperator.maxBy(BY_VERSION));
    }
    Config known = configOf(config.partition());
    if (Lives.namesALaterOne(config, known, self, parts.log().earlierBoots())) {
      parts.managers().stopIfReplacedIn(news.era());
      return false;
    } else if (believed) {
      news.addresses().forEach(parts.managers()::learnAddress);
      parts.managers().learnVersion(config.version());
      adopt(config);
    }
    return true;
  }

  /** A peer passes most configurations on only once. */
  private void reconsiderRelayed() {
    if (!reconsideredIn.equals(parts.managers().era())) {
      reconsideredIn = parts.managers().era();
      List<Configure> waiting = List.copyOf(ofLaterEra.values());
      ofLaterEra.clear();
      waiting.forEach(this::onRelayed);
    }
  }

  @Override
  public void onUp(Link link) {
    for (Replica replica : byPartition.values()) {
      Primary primary = replica.primary();
      Follower follower = primary == null ? null : primary.followers.on(link);
      replica.tellIfReplaced(link);
      if (follower != null) {
        follower.open();
      }
    }
  }

  @Override
  public void onDown(Link link) {
    for (Replica replica : byPartition.values()) {
      Primary primary = replica.primary();
      Follower follower = primary == null ? null : primary.followers.on(link);
      Backup backup = replica.backup();
      if (primary != null && follower != null) {
        primary.onDetached(follower);
      } else if (backup != null && backup.link == link) {
        replica.stopFollowing();
      }
    }
  }

  public void onDurable(int partition) {
    with(partition, Replica::onDurable);
  }

  public void onReady(int partition) {
    with(partition, Replica::onReady);
  }

  public void onDamaged(int partition) {
    with(partition, Replica::onDamaged);
  }

  private void with(int partition, Consumer<Replica> action) {
    Replica replica = byPartition.get(partition);
    if (replica != null) {
      action.accept(replica);
    }
  }

  /** Looks after the links, and after only those partitions that wait for something. */
  public void onTick(PeerMessage.Health health) {
    saturated = health == PeerMessage.Health.SATURATED;
    links.onTick(isSilenced() ? PeerMessage.Health.DISK_STOPPED : health);
    long now = parts.env().nanos();
    idWindows.onTick(now, byPartition.values());
    if (now - probedNanos >= IDLE_PROBE_INTERVAL_NANOS) {
      probeDisk(now);
    }
    stops.onTick(now);
    reconsiderRelayed();
    if (watched.isEmpty()) {
      return;
    }
    List<Primary> due = watched;
    watched = new ArrayList<>();
    for (Primary primary : due) {
      primary.watched = false;
      if (primary.needsTick && primary.onTick(now)) {
        watch(primary);
      }
    }
  }

  void onDamageUnheard(Replica replica) {
    damagedSinceNanos.putIfAbsent(replica, parts.env().nanos());
  }

  /** Whether a primary here has been stopped by damage that it cannot report. Its peers then do. */
  private boolean isSilenced() {
    damagedSinceNanos
        .keySet()
        .removeIf(each -> !each.isDamageUnheard() || !each.config().primary().equals(self));
    return !damagedSinceNanos.isEmpty()
        && parts.env().nanos() - damagedSinceNanos.values().iterator().next()
            > links.patienceNanos();
  }

  /** What the managers want to know, which starts a new period of load counting. */
  public Managers.Vitals vitals() {
    long now = parts.env().nanos();
    long periodNanos = Math.max(1, now - loadSinceNanos);
    loadSinceNanos = now;
    List<PartitionLoad> busiest =
        recentlyCalled.stream()
            .filter(Primary::isServing)
            .sorted(Comparator.comparingInt(primary -> -primary.recentRequests))
            .limit(BUSIEST_REPORTED)
            .map(
                primary ->
                    new PartitionLoad(
                        primary.replica.partition,
                        primary.recentRequests * 1_000_000_000L / periodNanos))
            .toList();
    recentlyCalled.forEach(primary -> primary.recentRequests = 0);
    recentlyCalled.clear();
    return new Managers.Vitals(
        links.isDiskHung(),
        notServing(),
        writes + reads,
        busiest,
        List.copyOf(diverged),
        stops.report());
  }

  private List<Integer> notServing() {
    return watched.stream()
        .filter(
            primary ->
                (!primary.isServing() || primary.attester.isAtImpasse())
                    && primary.replica.primary() == primary)
        .map(primary -> primary.replica.partition)
        .toList();
  }

  /** False while its disk has stopped, it hears no peer, or it serves none of what it leads. */
  public boolean isServing() {
    NodeStats now = stats();
    return !links.isDiskHung()
        && !links.hearsNoPeer()
        && (now.primaries() == 0 || now.serving() > 0);
  }

  public NodeStats stats() {
    int primaries = 0;
    for (Replica replica : byPartition.values()) {
      primaries += replica.primary() == null ? 0 : 1;
    }
    return new NodeStats(
        byPartition.size(),
        primaries,
        primaries - notServing().size(),
        links.size(),
        writes,
        reads,
        refused,
        admission.heldBytes(),
        parts.log().sizeBytes(),
        parts.log().syncNanos(),
        parts.state().copies().size());
  }

  void watch(Primary primary) {
    primary.needsTick = true;
    if (!primary.watched) {
      primary.watched = true;
      watched.add(primary);
    }
  }

  /**
   * Makes the log sync, at most once a second. Only a sync shows that a disk has hung (L5), and a
   * primary that waits for a read may take no write that would cause one.
   */
  void probeDisk(long nowNanos) {
    if (nowNanos - probedNanos >= PROBE_INTERVAL_NANOS) {
      probedNanos = nowNanos;
      parts.log().probe();
    }
  }

  /** A buffer to use and leave within one call. */
  Encoder scratch() {
    if (scratch.array().length > 4 * Entries.FULL_BYTES) {
      scratch = new Encoder(256);
    }
    return scratch;
  }

  long nextTicket() {
    return ++lastTicket;
  }

  Configure newsOf(Config config) {
    return new Configure(config, parts.managers().era(), addressesOf(config.nodes()));
  }

  /** The addresses that are known of these nodes. */
  public List<NodeAddress> addressesOf(Collection<Integer> nodes) {
    List<NodeAddress> addresses = new ArrayList<>();
    for (int node : nodes) {
      Address address = parts.managers().addressOf(node);
      if (address != null) {
        addresses.add(new NodeAddress(node, address));
      }
    }
    return addresses;
  }

  void onDiverged(int partition, boolean conflicts) {
    if (!conflicts) {
      diverged.remove(partition);
    } else if (diverged.add(partition)) {
      alarm(partition, "has committed writes here that its primary lacks; they are kept");
    }
  }

  void alarm(int partition, String what) {
    parts.env().log(Environment.Level.ALARM, "partition " + partition + " " + what);
  }
}
