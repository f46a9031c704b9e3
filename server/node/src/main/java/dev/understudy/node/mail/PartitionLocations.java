package dev.understudy.node.mail;

import dev.understudy.env.Address;
import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.routes.Directory;
import dev.understudy.protocol.routes.RouteMessage;
import dev.understudy.protocol.routes.RoutePage;
import dev.understudy.protocol.routes.Routes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a node believes about where every partition is. Like a client's routes, it is a hint. */
final class PartitionLocations implements Directory.Listener {
  /** Up to so many nodes mail goes direct, and up to the square of it in two hops. */
  private static final int DEGREE = 64;

  private static final int RARE_DEGREE = 2;

  /** A whole fleet may want to reload after one failure. */
  private static final long RELOAD_GAP_NANOS = 60_000_000_000L;

  private final NodeParts parts;
  private final NodeAddress self;
  private final Consumer<PartitionRanges> onNews;
  private final Routes routes = new Routes();
  private final RecentNodes heardOf = new RecentNodes();

  /** By their first, the runs of partitions that were last said to be in one stream. */
  private final TreeMap<Integer, Integer> endsOfRuns = new TreeMap<>();

  private final int degree;
  private List<Address> managers = List.of();
  private @Nullable Directory directory;
  private Ring ring = new Ring(new int[0], DEGREE);
  private long loadedNanos;

  /** The listener is given the partitions of which a newer route has been learnt. */
  PartitionLocations(
      NodeParts parts, Address own, int partitions, Consumer<PartitionRanges> onNews) {
    this.parts = parts;
    this.onNews = onNews;
    self = new NodeAddress(parts.log().self().node(), own);
    degree = parts.env().rarely("mail takes several hops") ? RARE_DEGREE : DEGREE;
    routes.setPartitions(partitions);
    directory();
  }

  private void load() {
    loadedNanos = parts.env().nanos();
    for (int page = 0; page < RoutePage.count(routes.partitions()); page++) {
      directory().wantPage(page);
    }
  }

  private Directory directory() {
    List<Address> known = parts.managers().addresses();
    if (directory == null || !known.equals(managers)) {
      if (directory != null) {
        directory.close();
      }
      managers = known;
      directory = new Directory(parts.env(), parts.switchboard(), managers, routes, this);
      load();
    }
    return directory;
  }

  /** Something suggests that nodes have come or gone. */
  void doubtRing() {
    if (parts.env().nanos() - loadedNanos > RELOAD_GAP_NANOS) {
      load();
    }
  }

  void askManagers(int partition) {
    directory().wantRoute(partition);
  }

  /** Goes round the nodes that this one has heard of. */
  int nodeAfter(int node) {
    return heardOf.after(node);
  }

  Ring ring() {
    return ring;
  }

  /** The partition by which to look for that one's primary. The answer corrects a wrong guess. */
  int firstBeside(int partition) {
    Map.Entry<Integer, Integer> run = endsOfRuns.floorEntry(partition);
    return run != null && partition < run.getValue() ? run.getKey() : partition;
  }

  int primaryOf(int partition) {
    return routes.primary(partition);
  }

  @Nullable Route routeOf(int partition) {
    return routes.route(partition);
  }

  /** A search corrects the routes, whereas nobody tells this node where a former peer has moved. */
  @Nullable Address addressOf(int node) {
    Address routed = node == self.node() ? self.address() : routes.address(node);
    return routed != null ? routed : parts.managers().addressOf(node);
  }

  void learn(CallMessage.Located located) {
    learn(located, false);
  }

  void learn(CallMessage.StreamLocated located) {
    for (PartitionRanges.Run run : located.partitions().runs()) {
      int end = run.first() + run.count();
      endsOfRuns.subMap(run.first(), end).clear();
      endsOfRuns.put(run.first(), end);
    }
    if (routes.learn(located)) {
      located.addresses().forEach(each -> heardOf.add(each.node()));
      onNews.accept(located.partitions());
    }
  }

  private boolean learn(CallMessage.Located located, boolean fromManager) {
    boolean isNews = routes.learn(located, fromManager);
    if (isNews) {
      located.addresses().forEach(each -> heardOf.add(each.node()));
      if (routes.wantsReload(located.partition())) {
        directory().wantPage(RoutePage.pageOf(located.partition()));
      }
      onNews.accept(PartitionRanges.range(located.partition(), 1));
    }
    return isNews;
  }

  @Override
  public boolean onFound(CallMessage.Located answer) {
    return learn(answer, true);
  }

  @Override
  public void onPagesLoaded() {
    int[] nodes = routes.nodes();
    ring = new Ring(nodes, degree);
    Arrays.stream(nodes).limit(degree).forEach(heardOf::add);
  }

  @Override
  public void onOverview(RouteMessage.Overview overview) {}
}
