package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How far a node has followed the managers' decisions, and in which era. */
final class ConfigFeed {
  private final Environment env;
  private final Managers.Listener node;
  private final HeardVersion heard;
  private final Consumer<List<NodeAddress>> onPeers;
  private final Map<Integer, Address> addresses = new HashMap<>();
  private Era era = Era.FIRST;

  /** The version through which every configuration has come, and the link that brought it. */
  private long receivedVersion;

  private @Nullable ManagerLink deliverer;

  /** The same, once the replicas have taken them all. */
  private long syncedVersion;

  private int partitions;
  private int minCopies;

  ConfigFeed(
      Environment env,
      Managers.Listener node,
      HeardVersion heard,
      Consumer<List<NodeAddress>> onPeers) {
    this.onPeers = onPeers;
    this.env = env;
    this.node = node;
    this.heard = heard;
  }

  boolean isRegistered() {
    return syncedVersion != 0;
  }

  long syncedVersion() {
    return syncedVersion;
  }

  /** Managers of an earlier release do not say, and may require two. */
  boolean allowsOneCopy() {
    return minCopies == 1;
  }

  Era era() {
    return era;
  }

  @Nullable Address addressOf(int peer) {
    return addresses.get(peer);
  }

  void learnAddress(NodeAddress address) {
    if (addresses.putIfAbsent(address.node(), address.address()) == null) {
      tellPeers();
    }
  }

  /** Until it has taken a delta's last configuration, this node counts as having missed it. */
  void onDelta(ManagerLink link, ReportMessage.Synced synced, List<Config> configs) {
    boolean registered = isRegistered();
    if (registered && synced.partitions() != partitions) {
      env.halt("this node has left an empty cluster for one with other partitions; start it again");
      return;
    }
    partitions = synced.partitions();
    minCopies = synced.minCopies();
    node.onLevel(synced.level());
    heard.raise(synced.toVersion());
    boolean gapless = synced.whole() || (registered && synced.fromVersion() <= receivedVersion);
    if (registered || synced.whole()) {
      // A deposed leader's delta may come late, and must not bring back an old address or schema.
      boolean current = synced.toVersion() >= receivedVersion;
      Era told = new Era(link.epoch(), synced.leap());
      // A node that changes eras takes all at once, or it would pass on old ones as of the new.
      boolean inEra = told.equals(era);
      if (!inEra) {
        takeAll();
      }
      era = told.isAfter(era) ? told : era;
      takeAddresses(synced.addresses(), current);
      if (!registered || (current && synced.schema().length > 0)) {
        node.onSchema(synced.schema());
      }
      if (gapless) {
        receivedVersion = Math.max(receivedVersion, synced.toVersion());
        deliverer = link;
      }
      if (!registered) {
        syncedVersion = receivedVersion;
        node.onRegistered(syncedVersion, synced.partitions(), synced.provenBoots(), configs);
      } else if (!configs.isEmpty()) {
        node.onConfigs(configs);
      }
      if (!inEra) {
        node.takeConfigs();
      }
      syncedVersion = node.hasTakenConfigs() ? receivedVersion : syncedVersion;
    }
    link.send(
        gapless
            ? new ReportMessage.Ack(syncedVersion)
            : new ReportMessage.Resync(syncedVersion, node.heldPartitions()));
  }

  private void takeAddresses(List<NodeAddress> told, boolean current) {
    boolean news = !isRegistered();
    for (NodeAddress peer : told) {
      if (current || !addresses.containsKey(peer.node())) {
        news |= !peer.address().equals(addresses.put(peer.node(), peer.address()));
      }
    }
    if (news) {
      tellPeers();
    }
  }

  private void tellPeers() {
    List<NodeAddress> peers = new ArrayList<>();
    new TreeMap<>(addresses).forEach((peer, address) -> peers.add(new NodeAddress(peer, address)));
    peers.removeIf(peer -> NodeIds.isLogKeeper(peer.node()));
    onPeers.accept(peers);
  }

  void onTaken() {
    if (syncedVersion < receivedVersion) {
      syncedVersion = receivedVersion;
      Objects.requireNonNull(deliverer).send(new ReportMessage.Ack(syncedVersion));
    }
  }

  void takeAll() {
    if (!node.hasTakenConfigs()) {
      node.takeConfigs();
      onTaken();
    }
  }

  void onCleared(Era theirs, long knownVersion) {
    if (knownVersion == heard.get() && theirs.epoch() == era.epoch() && theirs.isAfter(era)) {
      env.reached("a node enters an era through a peer");
      takeAll();
      era = theirs;
    }
  }
}
