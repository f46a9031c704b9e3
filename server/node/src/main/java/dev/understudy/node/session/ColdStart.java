package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.node.link.Greeting;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.protocol.wire.Switchboard;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Finds out whether a node that has met no leader is among the first of a stopped cluster, whose
 * managers may start only once it is ready. Beside a peer that serves, it may lack writes instead.
 */
final class ColdStart {
  private static final String FILE = "peers";
  private static final int FORMAT = 1;
  private static final Codec<List<NodeAddress>> PEERS =
      Records.listOf(Records.codec(NodeAddress.class));

  /** Outlasts an election. */
  static final long LEADERLESS_NANOS = 3_000_000_000L;

  private static final long ROUND_NANOS = 1_000_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final IntPredicate isInCluster;
  private final SealedFile file;
  private boolean hasMetALeader;
  private boolean noPeerServes;

  ColdStart(Environment env, Switchboard switchboard, IntPredicate isInCluster) {
    this.isInCluster = isInCluster;
    this.env = env;
    this.switchboard = switchboard;
    file = new SealedFile(env, FILE, FORMAT);
    env.schedule(LEADERLESS_NANOS, this::recallPeers);
  }

  boolean isUnderWay() {
    return noPeerServes && !hasMetALeader;
  }

  void onLeader() {
    hasMetALeader = true;
  }

  /** Stores whom the next boot will ask. */
  void onPeers(List<NodeAddress> peers) {
    if (file.set(out -> PEERS.encode(peers, out))) {
      file.write(() -> {});
    }
  }

  private void recallPeers() {
    if (!hasMetALeader) {
      new SealedFile(env, FILE, FORMAT).read((in, format) -> ask(PEERS.decode(in)), () -> {});
    }
  }

  /** A silent peer may be serving beyond a cut. */
  private void ask(List<NodeAddress> known) {
    if (hasMetALeader) {
      return;
    }
    List<NodeAddress> peers = known.stream().filter(each -> isInCluster.test(each.node())).toList();
    Set<NodeAddress> idle = new HashSet<>();
    List<Channel<PeerMessage>> sent =
        peers.stream()
            .map(peer -> Greeting.send(switchboard, peer, () -> {}, () -> idle.add(peer)))
            .toList();
    env.schedule(
        ROUND_NANOS,
        () -> {
          sent.forEach(Channel::close);
          noPeerServes = idle.size() == peers.size();
          ask(known);
        });
  }
}
