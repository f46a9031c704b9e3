package dev.understudy.client.groups;

import dev.understudy.env.Environment;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.consumers.ConsumerMessage;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.events.EventQuery;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's consumers, and its connections for them. While it has any, it keeps a connection to
 * every node that leads a partition, and looks for the primaries of those that no node names.
 */
public final class Groups {
  private static final long TICK_NANOS = 100_000_000;
  private static final long REDIAL_NANOS = 1_000_000_000;
  private static final long LINGER_NANOS = 30_000_000_000L;
  private static final int PROBES_IN_A_TICK = 32;

  public final GroupAdmin admin;

  final Environment env;
  final ClusterAccess cluster;
  final Map<Integer, GroupReader> readers = new LinkedHashMap<>();
  final Map<Integer, GroupLink> links = new LinkedHashMap<>();

  final Set<Acknowledgement> acknowledgements = new LinkedHashSet<>();
  private final Map<Integer, Long> lostNanos = new HashMap<>();

  /**
   * The node that last gave or named each partition, until it names others. Routes may be older.
   */
  private int[] leaders = {};

  /** The partitions that no connected node names, or null if that has changed. */
  private @Nullable BitSet unnamed;

  private final BitSet probed = new BitSet();
  private int lastProbed;
  private @Nullable Switchboard switchboard;
  private int lastReader;
  private long usedNanos;
  private boolean isTicking;
  private boolean isClosed;

  public Groups(Environment env, ClusterAccess cluster) {
    this.env = env;
    this.cluster = cluster;
    admin = new GroupAdmin(env, cluster, this::onDestroyed);
  }

  /** Throws {@link IllegalArgumentException} for a bad name, or if there are too many readers. */
  public GroupReader read(String group, ConsumerMessage.Kind kind) {
    GroupCommand.requireName(group);
    if (readers.size() >= ConsumerMessage.MOST_ITEMS) {
      throw new IllegalArgumentException(
          "a client has at most " + ConsumerMessage.MOST_ITEMS + " consumers");
    }
    GroupReader reader = new GroupReader(this, ++lastReader, group, kind);
    readers.put(lastReader, reader);
    use();
    reader.start();
    return reader;
  }

  /**
   * Acknowledges events, whoever has taken them, and tells how many were waiting for that. The
   * others may be delivered again.
   */
  public void acknowledge(String group, List<EventId> ids, IntConsumer then) {
    use();
    Acknowledgement acknowledgement = new Acknowledgement(this, group, ids, then);
    acknowledgements.add(acknowledgement);
    acknowledgement.goOn();
  }

  private void resumeAcknowledgements() {
    List.copyOf(acknowledgements).forEach(Acknowledgement::goOn);
  }

  void acknowledge(String group, Map<GroupLink, List<EventId>> byLink, IntConsumer then) {
    int[] open = {1};
    int[] sum = {0};
    IntConsumer gather =
        count -> {
          sum[0] += count;
          if (--open[0] == 0) {
            then.accept(sum[0]);
          }
        };
    byLink.forEach((link, its) -> open[0] += link.acknowledge(group, its, gather));
    env.atEndOfTurn(() -> gather.accept(0));
  }

  private void onDestroyed(String group) {
    List.copyOf(readers.values()).stream()
        .filter(reader -> reader.group.equals(group))
        .forEach(GroupReader::onNoGroup);
  }

  private void use() {
    usedNanos = env.nanos();
    followCluster();
    if (!isTicking && !isClosed) {
      isTicking = true;
      env.schedule(TICK_NANOS, this::onTick);
    }
  }

  private void followCluster() {
    if (switchboard != cluster.switchboard()) {
      switchboard = cluster.switchboard();
      List.copyOf(links.values()).forEach(GroupLink::close);
      lostNanos.clear();
      unnamed = null;
      leaders = new int[cluster.routes().partitions()];
      Arrays.fill(leaders, NodeIds.NONE);
    }
  }

  private @Nullable GroupLink linkTo(int node) {
    if (!links.containsKey(node)
        && !isClosed
        && node != NodeIds.NONE
        && !lostNanos.containsKey(node)
        && cluster.routes().address(node) != null) {
      GroupLink link = new GroupLink(this, node);
      links.put(node, link);
      readers.values().forEach(reader -> reader.join(link));
    }
    return links.get(node);
  }

  @Nullable GroupLink leaderOf(EventId id) {
    return links.get(leaders[id.partition(leaders.length)]);
  }

  void seekLeaderOf(EventId id) {
    int partition = id.partition(leaders.length);
    if (switchboard == cluster.switchboard() && needsProbe(partition)) {
      probe(partition);
    }
  }

  void onGave(GroupLink link, EventId id) {
    leaders[id.partition(leaders.length)] = link.node;
  }

  void onPartitionsChanged(GroupLink link) {
    Arrays.setAll(leaders, at -> leaders[at] == link.node ? NodeIds.NONE : leaders[at]);
    link.partitions.forEach(partition -> leaders[partition] = link.node);
    unnamed = null;
    resumeAcknowledgements();
  }

  void onClosed(GroupLink link) {
    links.remove(link.node);
    lostNanos.put(link.node, env.nanos());
    unnamed = null;
    List.copyOf(readers.values()).forEach(reader -> reader.onLost(link));
  }

  /** Whether each partition has a connected node that delivers for it. */
  boolean reachesAll() {
    return unnamed().isEmpty();
  }

  private BitSet unnamed() {
    if (unnamed == null) {
      BitSet rest = new BitSet();
      rest.set(0, leaders.length);
      links.values().forEach(link -> link.partitions.forEach(rest::clear));
      unnamed = rest;
    }
    return unnamed;
  }

  /** Connects to the primaries of the partitions that no node names, or checks their routes. */
  void search() {
    followCluster();
    BitSet missing = unnamed();
    int probes = 0;
    int at = lastProbed;
    for (int left = missing.cardinality(); left > 0; left--) {
      at = missing.nextSetBit(at + 1);
      at = at < 0 ? missing.nextSetBit(0) : at;
      if (needsProbe(at) && probes++ < PROBES_IN_A_TICK) {
        probe(at);
      }
    }
  }

  /** Connects to the primary that its route names. Unless that has yet to speak, it is wrong. */
  private boolean needsProbe(int unnamedPartition) {
    GroupLink link = linkTo(cluster.routes().primary(unnamedPartition));
    return (link == null || link.hasPulsed) && !probed.get(unnamedPartition);
  }

  /** Like any read, it finds the primary, and takes the client along to a cluster's successor. */
  private void probe(int partition) {
    lastProbed = partition;
    probed.set(partition);
    byte[] nothing = new EventQuery(List.of(), true).encode();
    cluster.call(partition, false, nothing, (outcome, body) -> probed.clear(partition));
  }

  private void onTick() {
    long now = env.nanos();
    usedNanos = readers.isEmpty() && acknowledgements.isEmpty() ? usedNanos : now;
    isTicking = !isClosed && now - usedNanos < LINGER_NANOS;
    if (!isTicking) {
      List.copyOf(links.values()).forEach(GroupLink::close);
      lostNanos.clear();
      return;
    }
    env.schedule(TICK_NANOS, this::onTick);
    followCluster();
    lostNanos.values().removeIf(nanos -> now - nanos > REDIAL_NANOS);
    List.copyOf(links.values()).forEach(link -> link.onTick(now));
    if (readers.values().stream().anyMatch(GroupReader::hasJoined)) {
      search();
    }
    List.copyOf(readers.values()).forEach(reader -> reader.onTick(now));
    resumeAcknowledgements();
  }

  boolean isClosed() {
    return isClosed;
  }

  public void close() {
    isClosed = true;
    List.copyOf(readers.values()).forEach(reader -> reader.end("the client was closed", false));
    List.copyOf(links.values()).forEach(GroupLink::close);
    resumeAcknowledgements();
  }
}
