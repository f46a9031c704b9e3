package dev.understudy.state.reach;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.routes.Directory;
import dev.understudy.protocol.routes.RouteMessage;
import dev.understudy.protocol.routes.RoutePage;
import dev.understudy.protocol.routes.Routes;
import dev.understudy.protocol.wire.Switchboard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where the members of a cluster's partitions are, by the account of its managers. */
public final class Whereabouts implements Directory.Listener {
  private final Routes routes = new Routes();
  private final Directory directory;
  private final Map<Integer, List<Consumer<List<Address>>>> waiting = new HashMap<>();
  private final List<Runnable> awaitingPages = new ArrayList<>();
  private boolean hasPages;

  public Whereabouts(Environment env, Switchboard switchboard, List<Address> managers) {
    directory = new Directory(env, switchboard, managers, routes, this);
    directory.wantOverview();
  }

  /** The members as last heard, the primary first. There are none while it has no primary. */
  public List<Address> known(int partition) {
    Route route = hasPages ? routes.route(partition) : null;
    return route == null || routes.address(route.primary()) == null
        ? List.of()
        : Stream.concat(Stream.of(route.primary()), route.backups().stream())
            .map(routes::address)
            .filter(Objects::nonNull)
            .toList();
  }

  /** Runs a task once every route has been heard of, which may be at once, or never. */
  public void whenLoaded(Runnable task) {
    if (hasPages) {
      task.run();
    } else {
      awaitingPages.add(task);
    }
  }

  /** Asks for a partition's route again, so that {@link #known} may soon have a later one. */
  public void doubt(int partition) {
    if (hasPages) {
      directory.wantRoute(partition);
    }
  }

  /** Gives the members once they are known. If they are in doubt, a manager is asked first. */
  public void lookUp(int partition, boolean isInDoubt, Consumer<List<Address>> then) {
    if (hasPages && isInDoubt) {
      waiting.computeIfAbsent(partition, absent -> new ArrayList<>(1)).add(then);
      doubt(partition);
    } else {
      whenLoaded(() -> then.accept(known(partition)));
    }
  }

  public void close() {
    directory.close();
  }

  @Override
  public void onOverview(RouteMessage.Overview overview) {
    if (routes.partitions() == 0) {
      routes.setPartitions(overview.partitions());
      IntStream.range(0, RoutePage.count(overview.partitions())).forEach(directory::wantPage);
    }
  }

  @Override
  public void onPagesLoaded() {
    hasPages = true;
    List<Runnable> due = List.copyOf(awaitingPages);
    awaitingPages.clear();
    due.forEach(Runnable::run);
  }

  @Override
  public boolean onFound(CallMessage.Located answer) {
    boolean isNews = routes.learn(answer, true);
    List<Consumer<List<Address>>> askers = waiting.remove(answer.partition());
    if (askers != null) {
      askers.forEach(each -> each.accept(known(answer.partition())));
    }
    return isNews;
  }
}
