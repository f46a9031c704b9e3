package dev.understudy.client;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.routes.Directory;
import dev.understudy.protocol.routes.Routes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks nodes for the time before a client's first call. An id that is written down cannot be dated
 * again when it proves too old, so no single clock may date it. Each repeat also keeps an idle
 * client in touch, as nodes and managers are replaced.
 */
final class TimeSurvey {
  /** The clock believes the later of two, so one that is behind does no harm. */
  private static final int ENOUGH_NODES = 2;

  private static final long ROUND_NANOS = 200_000_000;

  /** A client must start even if no node is up. It then goes on asking, but seldom. */
  private static final int ROUNDS_BEFORE_READY = 5;

  private static final long LATE_ROUND_NANOS = 2_000_000_000;

  private final Environment env;
  private final Routes routes;
  private final NodeConnections links;
  private final Directory directory;
  private final List<Integer> heard = new ArrayList<>(ENOUGH_NODES);
  private Runnable ready = () -> {};
  private @Nullable Timer timer;
  private int wanted = ENOUGH_NODES;
  private int partition;
  private int rounds;
  private boolean isRepeat;

  TimeSurvey(Environment env, Routes routes, NodeConnections links, Directory directory) {
    this.env = env;
    this.routes = routes;
    this.links = links;
    this.directory = directory;
  }

  /** Begins, unless it already has. */
  void start(Runnable whenReady) {
    if (!hasStarted()) {
      ready = whenReady;
      nextRound();
    }
  }

  boolean hasStarted() {
    return rounds > 0;
  }

  /** Asks the nodes that answered last time, and others if those no longer do. */
  void repeat() {
    if (hasStarted() && timer == null) {
      isRepeat = true;
      heard.clear();
      timer = env.schedule(LATE_ROUND_NANOS, this::nextRound);
      onRoute(partition);
    }
  }

  private void nextRound() {
    boolean late = ++rounds > ROUNDS_BEFORE_READY;
    timer = env.schedule(late ? LATE_ROUND_NANOS : ROUND_NANOS, this::nextRound);
    partition = (env.random().nextInt() >>> 1) % routes.partitions();
    if (isRepeat || routes.route(partition) == null) {
      directory.wantRoute(partition);
    }
    onRoute(partition);
    if (late) {
      wanted = 1;
      finishIfEnough();
      reportReady();
    }
  }

  /** Asks the replicas of the chosen partition, once they are known. */
  void onRoute(int learned) {
    Route route = timer != null && learned == partition ? routes.route(partition) : null;
    if (route != null) {
      if (route.backups().isEmpty() && route.primary() != NodeIds.NONE) {
        wanted = 1;
      }
      ask(route.primary());
      route.backups().forEach(this::ask);
    }
  }

  void onRoutes(PartitionRanges learned) {
    if (learned.contains(partition)) {
      onRoute(partition);
    }
  }

  private void ask(int node) {
    long now = env.nanos();
    NodeConnection link = heard.contains(node) ? null : links.to(node);
    if (link != null && link.connect(now)) {
      link.send(new CallMessage.Ping());
      link.probe(now);
    }
  }

  void onTimeFrom(NodeConnection link) {
    if (timer != null && !heard.contains(link.node)) {
      heard.add(link.node);
      if (isRepeat) {
        link.askBearings();
      }
      finishIfEnough();
    }
  }

  private void finishIfEnough() {
    if (heard.size() >= wanted) {
      stop();
      reportReady();
    }
  }

  private void reportReady() {
    Runnable once = ready;
    ready = () -> {};
    once.run();
  }

  void stop() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
