package dev.understudy.manager.health;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.manager.index.NodeMap;
import dev.understudy.manager.index.PartitionList;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.work.Agenda;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's beliefs about all nodes, and its ways of checking them. */
public final class Fleet {
  /** Shorter than the silence before a firm complaint, so such a node outlived the suspect. */
  private static final long FRESH_NANOS = 250_000_000L;

  /** Outlasts a collector's pause. Commits would wait for that member in any case. */
  private static final long ANSWER_NANOS = 150_000_000L;

  /** A node that owes an answer for this long is taken not to hear the managers. */
  static final long MUTE_NANOS = 1_000_000_000L;

  private static final long STEADY_NANOS = 5_000_000_000L;

  /** A handover stops writes for several syncs. */
  private static final long STEADY_SYNC_NANOS = 200_000_000L;

  private static final int REPORTS_PER_SECOND = 1000;

  final ClusterState state;
  final Agenda agenda;
  private final Function<Member, @Nullable NodeLink> links;
  private final long raftTerm;
  private final long electedNanos;
  private final NodeMap<NodeView> views = new NodeMap<>();
  private final NodeMap<NodeView> logKeepers = new NodeMap<>();
  private final Set<NodeView> changed = new LinkedHashSet<>();
  private final Set<NodeView> marked = new LinkedHashSet<>();
  private final Set<Integer> starved = new TreeSet<>();
  private final Backoff probation;
  private final OverloadedMachines overloadedMachines;
  private final ClosedPorts closedPorts;
  private final ZoneOutages zoneOutages = new ZoneOutages(this);
  private long lenientUntilNanos;
  private BooleanSupplier hearsMajority = () -> true;
  private long freshFromNanos;
  long copiesReceived;
  long bytesReceived;

  public Fleet(
      ClusterState state,
      Agenda agenda,
      Function<Member, @Nullable NodeLink> links,
      long raftTerm) {
    this.state = state;
    this.agenda = agenda;
    this.links = links;
    this.raftTerm = raftTerm;
    electedNanos = agenda.now();
    overloadedMachines = new OverloadedMachines(this);
    closedPorts = new ClosedPorts(this);
    probation = new Backoff(agenda, SECOND * 5 / 4, 60 * SECOND);
    for (NodeEntry entry : state.entriesWithLogKeepers()) {
      mapOf(entry.record().node()).add(entry.record().node(), new NodeView(entry));
    }
  }

  private NodeMap<NodeView> mapOf(int node) {
    return NodeIds.isLogKeeper(node) ? logKeepers : views;
  }

  /** Takes in a node whose first registration has been committed. */
  public void add(NodeEntry entry) {
    NodeView view = new NodeView(entry);
    view.registeredHere = true;
    view.changedNanos = agenda.now();
    mapOf(view.node()).add(view.node(), view);
    zoneOutages.onChanged();
    reviewStarved();
  }

  public void remove(NodeView view) {
    views.remove(view.node());
    changed.remove(view);
    marked.remove(view);
    zoneOutages.onChanged();
  }

  public ClosedPorts closedPorts() {
    return closedPorts;
  }

  public ZoneOutages zoneOutages() {
    return zoneOutages;
  }

  public OverloadedMachines overloadedMachines() {
    return overloadedMachines;
  }

  public @Nullable NodeView find(int node) {
    return mapOf(node).get(node);
  }

  public NodeView view(int node) {
    return Objects.requireNonNull(find(node));
  }

  /** The nodes, without the log keepers. */
  public Collection<NodeView> views() {
    return views.values();
  }

  public List<NodeView> logKeepers() {
    return logKeepers.values();
  }

  public List<NodeView> viewsWithLogKeepers() {
    return Stream.concat(views().stream(), logKeepers().stream()).toList();
  }

  /** The link of its committed life. */
  public @Nullable NodeLink link(NodeView view) {
    return links.apply(view.entry.record().life());
  }

  /**
   * Whether that loop's process has started on another directory, with fewer loops. It then never
   * registers, so nothing else shows that its copies have gone with the old directory.
   */
  public boolean hasVanished(int node) {
    NodeView first =
        NodeIds.isLogKeeper(node) || NodeIds.loop(node) == 0
            ? null
            : find(NodeIds.of(NodeIds.machine(node), 0));
    NodeLink link = first == null ? null : link(first);
    return link != null && NodeIds.loop(node) >= link.loops();
  }

  /** The loops of that link's machine that its process does not run. */
  public List<NodeView> loopsBeyond(NodeLink link) {
    int machine = NodeIds.machine(link.life().node());
    List<NodeView> found = new ArrayList<>(0);
    for (int loop = Math.max(1, link.loops()); loop < NodeIds.MAX_LOOPS; loop++) {
      NodeView view = find(NodeIds.of(machine, loop));
      if (view != null) {
        found.add(view);
      }
    }
    return found;
  }

  /** Changes a belief now, and commits it with the batch that acts on it. */
  public void update(NodeView view, NodeRecord record) {
    if (!record.life().equals(view.life())) {
      view.markPosition = 0;
      view.report = null;
      view.account = new OverloadedMachines.Account();
      view.registeredHere = true;
    }
    boolean takesLeave = record.health() == Health.LEAVING && view.health() == Health.UP;
    view.record = record;
    view.changedNanos = agenda.now();
    changed.add(view);
    zoneOutages.onChanged();
    if (state.isLaidOut() && !view.life().isLogKeeper()) {
      state.placement().setNode(view.node(), record.rack(), record.use());
    }
    if (takesLeave) {
      agenda.reviewGradually(view.entry);
    } else {
      agenda.reviewAll(view.entry);
    }
    if (record.health() == Health.UP) {
      reviewStarved();
    }
  }

  /** A new life's registration is committed. It could speak to nobody until now. */
  public void onRegistered(NodeView view) {
    view.changedNanos = agenda.now();
    onHeard(view);
    view.registeredNanos = agenda.now();
  }

  /** Whether its new life is decided but not committed, so that its silence means nothing. */
  boolean isRegistering(NodeView view) {
    return !view.life().equals(view.entry.record().life());
  }

  /** Gives a verdict, with its reason. */
  public void judge(NodeView view, Health health, Event.Kind kind, String reason) {
    if (view.health() == Health.DOWN && health != Health.DOWN) {
      startProbation(view);
    }
    agenda.note(kind, view.node(), view.name() + " " + reason);
    update(view, view.record.withHealth(health));
  }

  /** Keeps a node that was down from new roles, for longer each time. */
  public void startProbation(NodeView view) {
    probation.strike(view.node());
  }

  void endProbation(NodeView view) {
    probation.lift(view.node());
  }

  /** It may learn during the last second, which its primaries spend watching it be steady. */
  public long probationEndNanos(NodeView view) {
    return probation.untilNanos(view.node()) - SECOND;
  }

  /** Raises a node's mark, if this is one of its registered boot. */
  public void witness(Mark mark) {
    NodeView view = find(mark.member().node());
    if (view != null && view.life().equals(mark.member()) && mark.position() > view.markPosition) {
      view.markPosition = mark.position();
      marked.add(view);
    }
  }

  /** Moves changed records into a batch, and marks too if the batch is going anyway or is due. */
  public void drainInto(Outcomes batch, boolean marksDue) {
    changed.forEach(view -> batch.nodes.add(view.record));
    changed.clear();
    if (marksDue || !batch.isEmpty()) {
      marked.forEach(view -> batch.marks.add(new Mark(view.life(), view.markPosition)));
      marked.clear();
    }
  }

  /** Notes any message from a node. */
  public void onHeard(NodeView view) {
    long now = agenda.now();
    if (view.heardNanos == 0 || (isMute(view) && view.heardNanos < view.askedNanos)) {
      view.steadyNanos = now;
    }
    view.heardNanos = now;
    if (view.health() == Health.UNHEARD) {
      judge(view, Health.UP, Event.Kind.NODE_BACK, "is heard again");
    }
    if (view.waitingPartitions != null) {
      agenda.reviewFirst(view.waitingPartitions.toArray());
      view.waitingPartitions = null;
    }
  }

  /** Notes an answer, which shows that the node also hears the leader. */
  public void onAnswer(NodeView view, long syncedVersion) {
    if (view.muteStage > 0) {
      agenda.reviewAll(view.entry);
      reviewStarved();
    }
    view.askedNanos = 0;
    view.muteStage = 0;
    view.ackedVersion = syncedVersion;
    view.hasAcked = true;
  }

  /** Starts the clock on an answer. */
  public void expectAnswer(NodeView view) {
    if (view.askedNanos == 0) {
      view.askedNanos = agenda.now();
    }
  }

  /** Asks for a sign of life, unless one is owed already. */
  public void probe(NodeView view) {
    if (view.askedNanos == 0) {
      expectAnswer(view);
      NodeLink link = link(view);
      if (link != null) {
        link.send(new ReportMessage.Probe(raftTerm));
      }
    }
  }

  /** Asks a node which of those it reaches. */
  void survey(NodeView asked, List<NodeView> targets) {
    NodeLink link = link(asked);
    if (link != null && !targets.isEmpty()) {
      asked.surveyNanos = agenda.now();
      link.send(
          new ReportMessage.Survey(
              targets.stream()
                  .map(view -> new NodeAddress(view.node(), view.record.address()))
                  .toList()));
    }
  }

  /** Since when this leader has known the node to be as it is now. */
  public long unchangedSinceNanos(NodeView view) {
    return Math.max(electedNanos, view.changedNanos);
  }

  /** When this leader last heard it, or began to listen. */
  public long silentSinceNanos(NodeView view) {
    return Math.max(electedNanos, view.heardNanos);
  }

  /** Marks a node that holds versions unknown here. Nothing is built on it until they are known. */
  public void setAhead(NodeView view, boolean ahead) {
    view.ahead = ahead;
    agenda.reviewAll(view.entry);
  }

  public boolean isAhead(NodeView view) {
    return view.ahead;
  }

  public boolean wasHeardSince(NodeView view, long nanos) {
    return view.heardNanos > nanos;
  }

  public boolean isFresh(NodeView view) {
    return view.heardNanos > freshFromNanos
        && agenda.now() - view.heardNanos <= FRESH_NANOS
        && !view.ahead;
  }

  /** Notes a failure so recent that nodes last heard before that time may have shared it. */
  void doubtUnlessHeardSince(long nanos) {
    freshFromNanos = Math.max(freshFromNanos, nanos);
  }

  /** Whether it is known to be alive now. If not, it is probed, and its answer brings a review. */
  public boolean confirm(NodeView view, int partition) {
    if (isFresh(view)) {
      return true;
    }
    probe(view);
    if (view.waitingPartitions == null) {
      view.waitingPartitions = new PartitionList();
    }
    view.waitingPartitions.add(partition);
    return false;
  }

  /** Asks for a sign of life if a decision that is about to be made might lack one. */
  public void refresh(NodeView view) {
    if (view.health().isAlive() && agenda.now() - view.heardNanos > FRESH_NANOS / 2) {
      probe(view);
    }
  }

  public boolean isMute(NodeView view) {
    return view.askedNanos != 0 && agenda.now() >= muteAtNanos(view);
  }

  /** When even a busy node should have given the answer that it owes. */
  public long answerDueNanos(NodeView view) {
    return view.askedNanos + ANSWER_NANOS;
  }

  /** When a node that owes an answer will count as mute. A new life gets its time anew. */
  public long muteAtNanos(NodeView view) {
    long ableNanos = isRegistering(view) ? agenda.now() : view.registeredNanos;
    return Math.max(Math.max(view.askedNanos, ableNanos) + MUTE_NANOS, lenientUntilNanos);
  }

  /** Whether its reports and answers arrive as they should. */
  public boolean isInTouch(NodeView view) {
    return isHeard(view) && !isMute(view);
  }

  /** Whether its reports arrive, though it may not hear the managers. */
  public boolean isHeard(NodeView view) {
    return view.heardNanos != 0
        && agenda.now() - view.heardNanos <= reportIntervalNanos() + MUTE_NANOS;
  }

  /** Whether it has lately said that it cannot read some rows of its store. */
  public boolean isStoreDoubted(NodeView view) {
    return agenda.now() < view.storeDoubtedUntilNanos;
  }

  /** Whether it has been up and in touch for long enough to be part of a voluntary change. */
  public boolean isSteady(NodeView view) {
    return view.record.isAccepting()
        && isInTouch(view)
        && agenda.now() - Math.max(view.changedNanos, view.steadyNanos) >= STEADY_NANOS
        && (view.accusedNanos == 0 || agenda.now() - view.accusedNanos >= SECOND)
        && (view.report == null || view.report.syncNanos() < STEADY_SYNC_NANOS)
        && !isStoreDoubted(view)
        && !closedPorts.includes(view.node())
        && !probation.isRecent(view.node(), 2);
  }

  /** Suspends judgement of live nodes while the first configurations spread. */
  public void beLenientFor(long nanos) {
    lenientUntilNanos = agenda.now() + nanos;
  }

  /**
   * A leader that hears no majority may be on the wrong side of a cut. If its own packets still get
   * out, its successor would commit verdicts against the very nodes that it can reach.
   */
  public void judgeOnlyWhile(BooleanSupplier hearsMajority) {
    this.hearsMajority = hearsMajority;
  }

  boolean isLenient() {
    return agenda.now() < lenientUntilNanos || !hearsMajority.getAsBoolean();
  }

  /** Full copies that nodes have finished during this leadership. */
  public long copiesReceived() {
    return copiesReceived;
  }

  public long bytesReceived() {
    return bytesReceived;
  }

  /** The age of its last report once the next is overdue, and 0 until then. */
  public long stalenessNanos(NodeView view) {
    long age = agenda.now() - view.reportedNanos;
    return age > reportIntervalNanos() + ANSWER_NANOS ? age : 0;
  }

  public long reportIntervalNanos() {
    return Math.max(SECOND, views().size() * SECOND / REPORTS_PER_SECOND);
  }

  /** Reviews a partition that found no node to use, as soon as there may be one. */
  public void starve(int partition) {
    starved.add(partition);
  }

  public void reviewStarved() {
    starved.forEach(agenda::review);
    starved.clear();
  }

  /** The nodes that hold a partition with it. Log keepers complain of nobody, and do not count. */
  public Set<Integer> peersOf(NodeView view) {
    Set<Integer> peers = new TreeSet<>();
    Config last = null;
    for (int partition : view.entry.partitions()) {
      Config config = state.config(partition);
      if (last == null || !config.hasNodesOf(last)) {
        last = config;
        List<Integer> holders = Arrays.stream(config.holderIds()).boxed().toList();
        if (holders.contains(view.node())) {
          peers.addAll(holders);
        }
      }
    }
    peers.removeIf(peer -> peer == view.node() || NodeIds.isLogKeeper(peer));
    return peers;
  }
}
