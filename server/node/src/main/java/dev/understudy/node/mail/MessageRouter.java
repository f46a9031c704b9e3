package dev.understudy.node.mail;

import dev.understudy.env.Address;
import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Takes a message to any node over a bounded number of connections, or loses it. */
final class MessageRouter {
  static final int SHORTEST = -1;

  /** The last resort, which costs a connection of its own. */
  static final int STRAIGHT = -2;

  /**
   * From here down, a detour names the last node on a way that the {@link DetourSearch} has found.
   */
  private static final int SCOUTED = -3;

  /** From here down, it names a manager by its place in their list. No node's id reaches this. */
  private static final int THROUGH_A_MANAGER = SCOUTED - (1 << 30);

  private static final long MOST_BACKLOG_BYTES = 16 << 20;

  /** After a cut, a new connection is quicker than TCP's next try. */
  private static final long SILENT_NANOS = 2_000_000_000L;

  private static final long IDLE_NANOS = 300_000_000_000L;

  final DetourSearch detourSearch;
  final WaysThroughManagers throughManagers;

  private final NodeParts parts;
  private final PartitionLocations partitionLocations;
  private final int self;
  private final BiConsumer<MailMessage, Way> receiver;
  private final Map<Integer, Road> byNode = new HashMap<>();
  private final Set<Road> open = new LinkedHashSet<>();

  /** Leads to one node. */
  interface Way {
    void send(MailMessage message);
  }

  /** The receiver is given each message for this node, and the way back. */
  MessageRouter(
      NodeParts parts,
      PartitionLocations partitionLocations,
      BiConsumer<MailMessage, Way> receiver) {
    this.parts = parts;
    this.partitionLocations = partitionLocations;
    this.receiver = receiver;
    self = parts.log().self().node();
    detourSearch = new DetourSearch(self, partitionLocations);
    throughManagers = new WaysThroughManagers(parts, receiver);
    parts.switchboard().accept(Hello.Purpose.MAIL, MailMessage.CODEC, Road::new);
  }

  static int through(int node) {
    return SCOUTED - node;
  }

  static int throughManager(int place) {
    return THROUGH_A_MANAGER - place;
  }

  static boolean leadsThroughAManager(int detour) {
    return detour <= THROUGH_A_MANAGER;
  }

  /** The node has answered a probe that took that detour. */
  void onAnswer(int node, int detour) {
    if (detour <= SCOUTED && !leadsThroughAManager(detour)) {
      detourSearch.onAnswer(node, SCOUTED - detour);
    }
  }

  /** A detour that is not negative chooses a neighbour, from which the way is the shortest. */
  Way to(int node, int detour) {
    if (node == self) {
      return this::toSelf;
    } else if (leadsThroughAManager(detour)) {
      return throughManagers.to(node, THROUGH_A_MANAGER - detour);
    }
    Ring ring = partitionLocations.ring();
    List<Integer> hops = new ArrayList<>(List.of(self));
    if (detour >= 0 && !ring.isEmpty()) {
      hops.add(ring.neighbourOf(self, detour));
    }
    if (detour <= SCOUTED) {
      hops.addAll(detourSearch.hopsTo(SCOUTED - detour));
    } else if (detour != STRAIGHT) {
      hops.addAll(ring.between(hops.get(hops.size() - 1), node));
    }
    // A path may meet either end early.
    hops.add(node);
    List<NodeAddress> path = new ArrayList<>();
    for (int hop : hops.subList(0, hops.indexOf(node) + 1)) {
      Address address = partitionLocations.addressOf(hop);
      if (address == null) {
        return lost -> {};
      } else if (hop == self) {
        path.clear();
      }
      path.add(new NodeAddress(hop, address));
    }
    return along(path);
  }

  private void toSelf(MailMessage message) {
    parts.env().atEndOfTurn(() -> receiver.accept(message, this::toSelf));
  }

  private Way along(List<NodeAddress> path) {
    return message ->
        roadTo(path.get(1))
            .send(
                path.size() == 2
                    ? message
                    : new MailMessage.Passed(path, 1, MailMessage.CODEC.toBytes(message)));
  }

  private void onPassed(MailMessage.Passed passed) {
    List<NodeAddress> path = passed.path();
    int next = passed.at() + 1;
    if (next < path.size()) {
      parts.env().reached("mail is passed on");
      roadTo(path.get(next)).send(new MailMessage.Passed(path, next, passed.message()));
    } else {
      List<NodeAddress> back = new ArrayList<>(path);
      Collections.reverse(back);
      receiver.accept(MailMessage.CODEC.fromBytes(passed.message()), along(back));
    }
  }

  private Road roadTo(NodeAddress peer) {
    Road road = byNode.get(peer.node());
    if (road == null) {
      road = new Road();
      road.register(
          peer.node(),
          parts.switchboard().connect(peer.address(), Hello.Purpose.MAIL, MailMessage.CODEC, road));
    }
    return road;
  }

  int connections() {
    return open.size();
  }

  void onTick() {
    throughManagers.onTick();
    long now = parts.clock().awakeNanos();
    for (Road road : List.copyOf(open)) {
      if (road.isStuck() || now - road.heardNanos > IDLE_NANOS) {
        road.close();
      }
    }
  }

  /** A connection, which both of its ends use. */
  private final class Road implements Channel.Handler<MailMessage>, Way {
    private @Nullable Channel<MailMessage> channel;
    private int peer;
    private long heardNanos = parts.clock().awakeNanos();

    void register(int node, Channel<MailMessage> made) {
      peer = node;
      channel = made;
      open.add(this);
      byNode.put(node, this);
    }

    boolean isStuck() {
      Channel<MailMessage> used = Objects.requireNonNull(channel);
      return used.isOpen()
          ? used.unacknowledgedNanos() > SILENT_NANOS
          : parts.clock().awakeNanos() - heardNanos > SILENT_NANOS;
    }

    @Override
    public void send(MailMessage message) {
      if (Objects.requireNonNull(channel).backlogBytes() < MOST_BACKLOG_BYTES) {
        channel.send(message);
      }
    }

    @Override
    public void onOpen(Channel<MailMessage> opened, Hello hello) {
      if (channel == null) {
        register(hello.sender().node(), opened);
      } else if (hello.sender().node() != peer) {
        // Another node has the address now, and its answers would keep this road open.
        close();
      }
    }

    @Override
    public void onMessage(Channel<MailMessage> from, MailMessage message) {
      heardNanos = parts.clock().awakeNanos();
      if (message instanceof MailMessage.Passed passed) {
        onPassed(passed);
      } else {
        receiver.accept(message, this);
      }
    }

    @Override
    public void onClosed(Channel<MailMessage> closed, Channel.Ending ending, String reason) {
      close();
    }

    void close() {
      Objects.requireNonNull(channel).close();
      open.remove(this);
      byNode.remove(peer, this);
    }
  }
}
