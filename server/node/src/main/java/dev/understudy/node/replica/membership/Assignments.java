package dev.understudy.node.replica.membership;

import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.node.replica.divergence.GivenUpGate;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.node.replica.protocol.ReplicaTable;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.Invariant;
import dev.understudy.protocol.Member;
import dev.understudy.state.ReplicatedState;
import dev.understudy.state.machine.Position;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Decides which configurations count, and creates, moves on and deletes replicas by them. */
public final class Assignments {
  private static final Comparator<Configure> BY_VERSION =
      Comparator.comparingLong(news -> news.config().version());

  private final ReplicaHost node;
  private final NodeParts parts;
  private final Member self;
  private final long registeredVersion;
  private final IntConsumer onRouteChanged;
  public final ReplicaTable byPartition = new ReplicaTable();

  /** The last word on partitions that have left, which keeps a stale primary from reviving them. */
  private final Map<Integer, Config> departed = new HashMap<>();

  /** What peers have passed on from an era that this node is not in yet. */
  private final Map<Integer, Configure> ofLaterEra = new TreeMap<>();

  private Era reconsideredIn = Era.FIRST;

  public Assignments(ReplicaHost node, long registeredVersion, IntConsumer onRouteChanged) {
    this.node = node;
    this.parts = node.parts;
    this.self = node.self;
    this.registeredVersion = registeredVersion;
    this.onRouteChanged = onRouteChanged;
  }

  public @Nullable Replica replica(int partition) {
    return byPartition.get(partition);
  }

  public Collection<Replica> replicas() {
    return byPartition.values();
  }

  /** The latest configuration known here. */
  @Nullable Config configOf(int partition) {
    Replica replica = byPartition.get(partition);
    return replica == null ? departed.get(partition) : replica.config();
  }

  /**
   * Takes a configuration from the managers, and passes it to a primary that may not hear them.
   *
   * @param peersVersion that of a configuration which a peer has passed on, or 0
   */
  void onPushed(Config config, long peersVersion) {
    if (isNews(config)) {
      adopt(config);
      Replica replica = byPartition.get(config.partition());
      if (replica != null && replica.primary() == null && peersVersion < config.version()) {
        node.links.tell(config.primary().node(), replica.news());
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
    return config.version() > (known == null ? registeredVersion : known.version())
        && node.ownership.admits(config);
  }

  void adopt(Config config) {
    if (!node.ownership.admits(config)) {
      return;
    }
    node.ownership.learn(config);
    if (!config.formers().isEmpty() || !config.learners().isEmpty()) {
      parts.observer().onMemberMissing();
    }
    int partition = config.partition();
    Replica replica = byPartition.get(partition);
    if (!config.names(self.node())) {
      depart(config, replica);
    } else if (replica != null && !mustStartAfresh(config)) {
      replica.configure(config);
    } else {
      retire(config);
      if (mayCreate(config)) {
        departed.remove(partition);
        create(config);
      }
    }
    onRouteChanged.accept(partition);
  }

  /** Goes on with whatever has waited for {@link GivenUpGate}. */
  public void takeUpAgain(int partition) {
    Replica replica = byPartition.get(partition);
    if (replica != null) {
      replica.onDurable();
    } else if (departed.containsKey(partition)) {
      adopt(departed.get(partition));
    }
  }

  /** Its partitions have passed to other numbers, whose versions fence it from now on. */
  void end(int number) {
    Replica replica = byPartition.get(number);
    if (replica != null) {
      retire(replica.config());
    }
    parts.managers().withdraw(number);
    departed.remove(number);
  }

  /** A fresh start drops a log that does not go on from the state. */
  private boolean mayCreate(Config config) {
    if (!mustStartAfresh(config)) {
      return true;
    }
    ReplicatedState state = node.stateOf(config.partition());
    return (state.exists() && state.isInLog())
        || node.givenUp.mayDestroyAfter(
            parts.log().partition(config.partition()).baseIndex(), config);
  }

  /** A copy that `recover` could use stays, idle, until the managers have looked afresh. */
  private void depart(Config config, @Nullable Replica replica) {
    int partition = config.partition();
    Position end = node.stateOf(partition).recoverableEnd();
    if ((end == null || end.index() == 0)
        && parts.state().regrouper().remnantsOf(partition).isEmpty()) {
      delete(config);
      return;
    }
    if (replica == null) {
      retire(config);
      node.divergences.checkForLostWrites(config, 0);
    } else {
      replica.configure(config);
    }
    if (node.divergences.contains(partition) || isNewerThan(config)) {
      delete(config);
    } else {
      parts.managers().askToDelete(partition, () -> delete(config));
    }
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
      ReplicatedState state = node.stateOf(partition);
      if (state.recoverableEnd() != null) {
        state.recover();
        parts.log().partition(partition).setDamaged(false);
      } else if (config.evidence().floor().equals(EntryId.START)) {
        parts.state().remove(partition);
        parts.log().remove(partition);
      }
    }
    node.heldHistories.onCreating(config);
    Replica replica = new Replica(node, config);
    byPartition.put(partition, replica);
    replica.start();
  }

  /** Ends the replica, and deletes its copy unless that holds what the history lacks. */
  private void delete(Config config) {
    int partition = config.partition();
    Replica replica = byPartition.get(partition);
    retire(config);
    Invariant.NAMED_COPY_IS_KEPT.require(!config.nodes().contains(self.node()), config);
    node.divergences.checkForLostWrites(config, replica == null ? 0 : replica.commitIndex());
    if (isNewerThan(config)) {
      node.alarm(partition, "is kept, because its log is newer than what the managers know");
    } else if (!node.divergences.contains(partition)
        && node.givenUp.mayDestroyAfter(GivenUpGate.UNKNOWN, config)) {
      node.heldHistories.onDeleting(config);
      parts.state().remove(partition);
      parts.log().remove(partition);
    }
  }

  private boolean isNewerThan(Config config) {
    return parts.log().partition(config.partition()).summary().lastTerm() > config.term();
  }

  /** Returns false if it gives this node's place to another process, so that this must not ack. */
  public boolean onRelayed(Configure news) {
    Config config = news.config();
    node.pushedConfigs.take(config.partition(), config.version());
    boolean believed = parts.managers().believesPeerOf(news.era());
    Era own = parts.managers().era();
    if (!isNews(config) || own.isAfter(news.era())) {
      return true;
    } else if (news.era().isAfter(own)) {
      ofLaterEra.merge(config.partition(), news, BinaryOperator.maxBy(BY_VERSION));
    }
    Config known = configOf(config.partition());
    if (PeerLives.namesALaterOne(config, known, self, parts.log().earlierBoots())) {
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
  public void reconsiderRelayed() {
    if (!reconsideredIn.equals(parts.managers().era())) {
      reconsideredIn = parts.managers().era();
      List<Configure> waiting = List.copyOf(ofLaterEra.values());
      ofLaterEra.clear();
      waiting.forEach(this::onRelayed);
    }
  }
}
