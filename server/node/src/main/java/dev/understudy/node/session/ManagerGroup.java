package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The links to all managers, and which of them is believed to lead. */
final class ManagerGroup {
  private static final long NANOS_PER_NODE = 500_000L;

  /** Longer than the leader takes over a lost rack, and far shorter than a complaint lasts. */
  private static final long LONGEST_LULL_NANOS = 400_000_000L;

  private final Function<Address, ManagerLink> newLink;
  private final List<ManagerLink> links = new ArrayList<>();
  private final Reach reach;
  private @Nullable ManagerLink leader;
  private long leaderTerm;
  private int turn;
  private int fleetSize;

  ManagerGroup(Environment env, Function<Address, ManagerLink> newLink) {
    this.newLink = newLink;
    this.reach = new Reach(env, links);
  }

  Reach reach() {
    return reach;
  }

  void add(Address address) {
    ManagerLink link = newLink.apply(address);
    links.add(link);
    link.dial();
  }

  void setFleetSize(int nodes) {
    fleetSize = nodes;
  }

  int fleetSize() {
    return fleetSize;
  }

  /** Over how long the whole fleet must spread a message for a manager to take it in its stride. */
  long spreadNanos() {
    return fleetSize * NANOS_PER_NODE;
  }

  /**
   * For how long a message that no write waits for is held back when the leader may be in the midst
   * of a failover. In a large fleet such messages would take most of its time.
   */
  long lullNanos() {
    return Math.min(LONGEST_LULL_NANOS, spreadNanos());
  }

  boolean isLeader(ManagerLink link) {
    return link == leader;
  }

  boolean hasLeader() {
    return leader != null;
  }

  /** Notes a leader's message, and returns whether the leader or its term is news. */
  boolean onLeader(ManagerLink link, long term) {
    // A lower term is believed when no leader is known, as the managers may have been restored.
    if (leader != null && (term < leaderTerm || (term == leaderTerm && leader == link))) {
      return false;
    }
    leader = link;
    leaderTerm = term;
    return true;
  }

  /** Returns whether that link was the leader's. */
  boolean onNotLeader(ManagerLink link) {
    if (leader != link) {
      return false;
    }
    leader = null;
    return true;
  }

  /** The leader's link, or every link while no leader is known. */
  List<ManagerLink> leaderOrAll() {
    return leader == null ? all() : List.of(leader);
  }

  List<ManagerLink> all() {
    return links;
  }

  /** Every link, for a matter that should not wait for a redial. */
  List<ManagerLink> allUrgently() {
    for (ManagerLink link : links) {
      link.hurry();
    }
    return links;
  }

  /**
   * Whether enough other managers have spoken since that time to make a majority with the leader.
   */
  boolean hearsMajoritySince(long nanos) {
    int others = 0;
    for (ManagerLink link : links) {
      others += link != leader && link.heardNanos() >= nanos ? 1 : 0;
    }
    return others >= (links.size() - 1) / 2;
  }

  /** Each link in turn. */
  ManagerLink next() {
    turn = (turn + 1) % links.size();
    return links.get(turn);
  }

  /** Dials new managers, unless a working link knows them by another name. */
  void learn(List<NodeAddress> managers) {
    for (NodeAddress manager : managers) {
      if (links.stream().noneMatch(link -> reaches(link, manager))) {
        add(manager.address());
      }
    }
  }

  /** Also forgets the managers that are not listed. Only the leader's list is current enough. */
  void follow(List<NodeAddress> managers) {
    learn(managers);
    if (links.size() > managers.size()) {
      for (ManagerLink link : List.copyOf(links)) {
        if (link != leader && managers.stream().noneMatch(manager -> reaches(link, manager))) {
          link.close();
          links.remove(link);
        }
      }
    }
  }

  private static boolean reaches(ManagerLink link, NodeAddress manager) {
    return link.address.equals(manager.address())
        || (link.isOpen() && link.manager() == manager.node());
  }
}
