package dev.understudy.protocol.routes;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Switchboard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's conversation with the managers. It talks to one at a time, and turns to the next when
 * that one is silent or has no news. With nothing to ask it has no timer.
 */
public final class Directory implements Channel.Handler<RouteMessage> {
  private static final long FIRST_PATIENCE_NANOS = 400_000_000;
  private static final long LONGEST_PATIENCE_NANOS = 6_400_000_000L;
  private static final long PAUSE_NANOS = 50_000_000;
  private static final long LONGEST_PAUSE_NANOS = 1_000_000_000;
  private static final long LEADERLESS_PAUSE_NANOS = 500_000_000;
  private static final int PAGES_AT_ONCE = 4;

  /** Hears what the managers say. */
  public interface Listener {
    void onOverview(RouteMessage.Overview overview);

    void onPagesLoaded();

    /** Returns whether the answer was news. */
    boolean onFound(CallMessage.Located answer);
  }

  private final Environment env;
  private final Switchboard switchboard;
  private final List<Address> given;
  private final Routes routes;
  private final Listener listener;
  private final TreeSet<Integer> wantedPages = new TreeSet<>();
  private final Set<Integer> wantedPartitions = new LinkedHashSet<>();
  private final BitSet staleManagers = new BitSet();
  private List<Address> managers;
  private boolean wantsOverview;
  private boolean awaitsLeader;
  private @Nullable Channel<RouteMessage> channel;
  private @Nullable Timer timer;
  private int unanswered;
  private int manager;
  private int failures;
  private int fruitless;
  private @Nullable ClusterFinder finder;
  private String problem = "no manager has answered";
  private boolean closed;

  public Directory(
      Environment env,
      Switchboard switchboard,
      List<Address> managers,
      Routes routes,
      Listener listener) {
    this.env = env;
    this.switchboard = switchboard;
    given = List.copyOf(managers);
    this.managers = given;
    this.routes = routes;
    this.listener = listener;
    manager = (env.random().nextInt() >>> 1) % managers.size();
    if (switchboard.cluster() == 0) {
      finder = new ClusterFinder(env, switchboard, managers, this::onCluster);
    }
  }

  /** From here on, the switchboard turns away every other cluster's managers and nodes. */
  private void onCluster(long cluster) {
    finder = null;
    switchboard.identify(cluster, Member.NOBODY);
    askSoon();
  }

  /**
   * Takes a node's list of the managers. The given addresses stay, since that node may be behind,
   * or reach the managers by another network.
   */
  public void learnManagers(List<Address> heard) {
    List<Address> all = Stream.concat(given.stream(), heard.stream()).distinct().toList();
    if (!managers.containsAll(all)) {
      manager = Math.max(0, all.indexOf(managers.get(manager)));
      managers = all;
      staleManagers.clear();
    }
  }

  public void wantOverview() {
    wantsOverview = true;
    askSoon();
  }

  public void wantPage(int page) {
    wantedPages.add(page);
    askSoon();
  }

  public void wantRoute(int partition) {
    wantedPartitions.add(partition);
    askSoon();
  }

  /** What last went wrong. */
  public String problem() {
    return finder == null ? problem : finder.problem();
  }

  public void close() {
    closed = true;
    if (finder != null) {
      finder.close();
    }
    hangUp();
  }

  private void askSoon() {
    if (timer == null && finder == null && !closed) {
      timer = env.schedule(0, this::ask);
    }
  }

  private void ask() {
    timer = null;
    List<RouteMessage> questions = new ArrayList<>();
    if (wantsOverview) {
      questions.add(new RouteMessage.AskOverview());
    }
    if (!wantedPartitions.isEmpty()) {
      questions.add(
          new RouteMessage.Lookup(
              wantedPartitions.stream().limit(RouteMessage.MAX_LOOKUPS).toList()));
    }
    wantedPages.stream()
        .limit(PAGES_AT_ONCE)
        .forEach(page -> questions.add(new RouteMessage.AskPage(page)));
    if (questions.isEmpty()) {
      fruitless = 0;
      return;
    }
    if (channel == null) {
      Address address = managers.get(manager);
      channel = switchboard.connect(address, Hello.Purpose.ROUTES, RouteMessage.CODEC, this);
    }
    questions.forEach(channel::send);
    unanswered = questions.size();
    long patience = FIRST_PATIENCE_NANOS << Math.min(8, failures / managers.size());
    timer = env.schedule(Math.min(LONGEST_PATIENCE_NANOS, patience), () -> fail("no answer"));
  }

  @Override
  public void onOpen(Channel<RouteMessage> from, Hello hello) {
    if (hello.cluster() == 0) {
      fail("it is in no cluster yet");
    }
  }

  @Override
  public void onMessage(Channel<RouteMessage> from, RouteMessage message) {
    boolean helpful = true;
    if ((message instanceof RouteMessage.Stale stale ? stale.overview() : message)
        instanceof RouteMessage.Overview overview) {
      if (overview.partitions() <= 0) {
        fail("the cluster has no partitions yet");
        return;
      }
      onOverview(overview, message instanceof RouteMessage.Stale);
    } else if (message instanceof RouteMessage.Page page) {
      try {
        onPage(page);
      } catch (MalformedException bad) {
        fail(String.valueOf(bad.getMessage()));
        return;
      }
    } else if (message instanceof RouteMessage.Found found) {
      helpful = false;
      for (CallMessage.Located answer : found.routes()) {
        wantedPartitions.remove(answer.partition());
        helpful |= listener.onFound(answer);
      }
      fruitless = helpful ? 0 : fruitless;
    }
    failures = 0;
    if (!helpful) {
      // This manager may be cut off from the others. If they have no news either, they are busy.
      // In strict turns, a partition that is asked for at a steady pace could always meet that one.
      manager += env.random().nextInt(Math.max(1, managers.size() - 1));
      turnToNext(Math.min(LONGEST_PAUSE_NANOS, PAUSE_NANOS * fruitless++));
    } else if (--unanswered == 0) {
      if (wantsOverview && staleManagers.get(manager)) {
        turnToNext(0);
      } else {
        cancelTimer();
        askSoon();
      }
    }
  }

  /**
   * A stale overview confirms no schema. Once all have been asked, it still lets a new client
   * start, as partitions serve without a majority of the managers.
   */
  private void onOverview(RouteMessage.Overview overview, boolean stale) {
    if (stale && !staleManagers.get(manager)) {
      staleManagers.set(manager);
      return;
    }
    staleManagers.clear();
    wantsOverview = false;
    if (!stale || routes.partitions() == 0) {
      listener.onOverview(overview);
    } else if (!awaitsLeader) {
      // A pause of the whole conversation would hold up the search for routes.
      awaitsLeader = true;
      env.schedule(
          LEADERLESS_PAUSE_NANOS,
          () -> {
            awaitsLeader = false;
            wantOverview();
          });
    }
  }

  private void onPage(RouteMessage.Page page) {
    if (wantedPages.contains(page.page())) {
      routes.load(page.page(), new RoutePage(page.bytes()));
      wantedPages.remove(page.page());
      if (wantedPages.isEmpty()) {
        listener.onPagesLoaded();
      }
    }
  }

  @Override
  public void onClosed(Channel<RouteMessage> from, Channel.Ending ending, String reason) {
    fail(reason);
  }

  private void fail(String reason) {
    problem = "manager " + managers.get(manager) + ": " + reason;
    failures++;
    int rounds = failures / managers.size();
    turnToNext(failures % managers.size() == 0 ? PAUSE_NANOS * Math.min(rounds, 10) : 0);
  }

  private void turnToNext(long pauseNanos) {
    hangUp();
    manager = (manager + 1) % managers.size();
    if (!closed) {
      timer = env.schedule(pauseNanos, this::ask);
    }
  }

  private void hangUp() {
    cancelTimer();
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
