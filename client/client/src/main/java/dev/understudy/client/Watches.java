package dev.understudy.client;

import dev.understudy.api.Cursor;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.routes.Routes;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.OldestCursor;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads events, and waits for them. Each request brings one page, so a caller that is slow to ask
 * again has nothing gathering for it.
 *
 * <p>Use it only on the client's loop.
 */
public final class Watches {
  private static final long TICK_NANOS = 50_000_000;

  /** A key stays watched for so long, since its caller will most likely wait again. */
  private static final long LINGER_NANOS = 5_000_000_000L;

  final Environment env;
  Switchboard switchboard;
  Routes routes;
  final Reads reads;

  /** See {@link LaneRouter#refresh}. */
  final IntPredicate refreshRoute;

  final Set<FeedReader> feeds = new LinkedHashSet<>();
  final Map<Integer, WatchLink> links = new LinkedHashMap<>();

  private final ClusterClock clock;
  private final Map<Integer, WatchedPartition> partitions = new LinkedHashMap<>();

  /** Those that a tick must visit although no route has changed. A feed may have 100,000 others. */
  final Set<WatchedPartition> unsettled = new LinkedHashSet<>();

  /** By node, so that one that is down delays no other. */
  private final Map<Integer, QueryTurns> turns = new LinkedHashMap<>();

  private int seenGeneration;
  RecentPushes recent = new RecentPushes();
  private final ArrayDeque<Idle> idle = new ArrayDeque<>();
  private boolean ticking;
  private boolean closed;

  /** Takes the end of a request: once, and never from inside the call that made it. */
  public interface Reader {
    void onPage(EventPage page);

    void onFailed(String reason);
  }

  /** A request that is open. */
  @FunctionalInterface
  public interface Request {
    /** Its reader hears nothing more. */
    void cancel();
  }

  /** Carries a read to a partition's primary, as any other. */
  @FunctionalInterface
  interface Reads {
    void start(int partition, byte[] command, Callback callback);
  }

  private record Idle(Topic topic, long checkNanos) {}

  Watches(
      Environment env,
      Switchboard switchboard,
      Routes routes,
      ClusterClock clock,
      Reads reads,
      IntPredicate refreshRoute) {
    this.clock = clock;
    this.env = env;
    this.switchboard = switchboard;
    this.routes = routes;
    this.reads = reads;
    this.refreshRoute = refreshRoute;
  }

  public int partitions() {
    return routes.partitions();
  }

  /** What a reader that begins now at {@link Cursor#OLDEST} may save in its place. */
  public Cursor outset() {
    // Nodes of the first level would take it for a cursor of another history.
    return switchboard.heardLevel() < Levels.SECOND
        ? Cursor.OLDEST
        : OldestCursor.at(clock.millis(env.nanos()));
  }

  /** Reads what a key has now. It fails as any read does. */
  public Request read(String key, @Nullable Cursor after, int limit, Reader reader) {
    return start(partitionOf(key), new EventQuery.Part(key, after, limit), false, reader);
  }

  /**
   * Waits, through any outage, for a page that has events or says that the cursor does not hold.
   *
   * @param after null for the key's latest event
   */
  public PageRequest await(String key, @Nullable Cursor after, int limit, Reader reader) {
    return start(partitionOf(key), new EventQuery.Part(key, after, limit), true, reader);
  }

  /** As {@link #read}, for the events of all of a partition's keys. */
  public Request readFeed(int partition, @Nullable Cursor after, int limit, Reader reader) {
    return start(partition, new EventQuery.Part(null, after, limit), false, reader);
  }

  PageRequest awaitFeed(int partition, Cursor after, int limit, Reader reader) {
    return start(partition, new EventQuery.Part(null, after, limit), true, reader);
  }

  private int partitionOf(String key) {
    return Partitioning.partitionOf(key, routes.partitions());
  }

  private PageRequest start(int partition, EventQuery.Part part, boolean waits, Reader reader) {
    return place(partition, new PageRequest(part, reader), waits);
  }

  private PageRequest place(int partition, PageRequest wait, boolean waits) {
    if (closed) {
      env.atEndOfTurn(() -> wait.fail("the client is closed"));
      return wait;
    }
    WatchedPartition watched =
        partitions.computeIfAbsent(partition, absent -> new WatchedPartition(this, partition));
    if (waits) {
      watched.await(wait);
    } else {
      watched.queries.add(wait);
    }
    if (!watched.isSettled()) {
      unsettled.add(watched);
    }
    if (!ticking) {
      ticking = true;
      env.schedule(TICK_NANOS, this::onTick);
    }
    return wait;
  }

  @Nullable WatchedPartition existing(int partition) {
    return partitions.get(partition);
  }

  QueryTurns turnsOf(int partition) {
    return turns.computeIfAbsent(routes.primary(partition), absent -> new QueryTurns(env));
  }

  WatchLink linkTo(int node) {
    return links.computeIfAbsent(node, absent -> new WatchLink(this, node));
  }

  void onIdle(Topic topic) {
    topic.wasUsed = topic.isListedAsIdle;
    if (!topic.isListedAsIdle) {
      topic.isListedAsIdle = true;
      idle.add(new Idle(topic, env.nanos() + LINGER_NANOS));
    }
  }

  private void onTick() {
    long now = env.nanos();
    recent.trim(now);
    turns.values().removeIf(ofNode -> !ofNode.onTick(now));
    while (!idle.isEmpty() && idle.element().checkNanos <= now) {
      Topic topic = idle.remove().topic;
      topic.isListedAsIdle = false;
      if (topic.waits.isEmpty() && topic.wasUsed) {
        onIdle(topic);
      } else if (topic.waits.isEmpty()) {
        topic.partition.forget(topic);
      }
    }
    boolean haveRoutesChanged = seenGeneration != routes.generation();
    seenGeneration = routes.generation();
    List<WatchedPartition> due = List.copyOf(haveRoutesChanged ? partitions.values() : unsettled);
    unsettled.clear();
    for (WatchedPartition partition : due) {
      if (!partition.onTick()) {
        partitions.remove(partition.number, partition);
      } else if (!partition.isSettled()) {
        unsettled.add(partition);
      }
    }
    List.copyOf(links.values()).forEach(link -> link.onTick(now));
    ticking = !partitions.isEmpty();
    if (ticking) {
      env.schedule(TICK_NANOS, this::onTick);
    }
  }

  /** Goes on in the cluster that has taken over, which may have a multiple of the partitions. */
  void moveTo(Switchboard newSwitchboard, Routes newRoutes) {
    boolean isDivided = newRoutes.partitions() != routes.partitions();
    feeds.forEach(FeedReader::leave);
    Map<Integer, Set<PageRequest>> open = new LinkedHashMap<>();
    partitions.forEach((number, partition) -> open.put(number, partition.leave()));
    partitions.clear();
    unsettled.clear();
    idle.clear();
    List.copyOf(links.values()).forEach(WatchLink::close);
    // A forced promotion may have lost what the old cluster pushed.
    recent = new RecentPushes();
    switchboard = newSwitchboard;
    routes = newRoutes;
    open.forEach((number, waits) -> waits.forEach(wait -> placeAgain(number, wait, isDivided)));
    feeds.forEach(FeedReader::followAll);
  }

  private void placeAgain(int oldPartition, PageRequest wait, boolean isDivided) {
    boolean waits = wait.leave();
    if (wait.key == null && isDivided) {
      env.atEndOfTurn(() -> wait.fail("the cluster has just got more partitions"));
    } else {
      place(wait.key == null ? oldPartition : partitionOf(wait.key), wait, waits);
    }
  }

  void close() {
    closed = true;
    idle.clear();
    List<WatchedPartition> open = List.copyOf(partitions.values());
    partitions.clear();
    unsettled.clear();
    List.copyOf(links.values()).forEach(WatchLink::close);
    open.forEach(partition -> partition.close("the client was closed"));
  }
}
