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
import org.jspecify.annotations.Nullable;

/** Where the members of a cluster's partitions are, by the account of its managers. */
public final class MemberLocations implements Directory.Listener {
  private final Routes routes = new Routes();
  private final Directory directory;
  private final Map<Integer, List<Consumer<List<Address>>>> waiting = new HashMap<>();
  private final List<Runnable> awaitingPages = new ArrayList<>();
  private final Environment env;
  private final Switchboard switchboard;
  private @Nullable ManagerSurvey survey;
  private List<Address> heardManagers = List.of();
  private boolean hasPages;

  public MemberLocations(Environment env, Switchboard switchboard, List<Address> managers) {
    this.env = env;
    this.switchboard = switchboard;
    directory = new Directory(env, switchboard, managers, routes, this);
    directory.wantOverview();
  }

  /** The members as last heard, the primary first. There are none while it has no primary. */
  public List<Address> known(int partition) {
    Address primary = primary(partition);
    return primary == null
        ? List.of()
        : Stream.concat(Stream.of(primary), backups(partition).stream()).toList();
  }

  public @Nullable Address primary(int partition) {
    Route route = route(partition);
    return route == null ? null : routes.address(route.primary());
  }

  public List<Address> backups(int partition) {
    Route route = route(partition);
    return route == null
        ? List.of()
        : route.backups().stream().map(routes::address).filter(Objects::nonNull).toList();
  }

  private @Nullable Route route(int partition) {
    return hasPages ? routes.route(partition) : null;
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

  /** What a node has last said of the managers. It is empty until one has. */
  public List<Address> heardManagers() {
    return heardManagers;
  }

  void onManagers(List<Address> heard) {
    heardManagers = heard;
    directory.learnManagers(heard);
  }

  public void close() {
    directory.close();
    if (survey != null) {
      survey.close();
    }
  }

  @Override
  public void onOverview(RouteMessage.Overview overview) {
    if (routes.partitions() == 0) {
      routes.setPartitions(overview.partitions());
      IntStream.range(0, RoutePage.count(overview.partitions())).forEach(directory::wantPage);
      survey = new ManagerSurvey(env, switchboard, this, overview.partitions());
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
