package dev.understudy.protocol.routes;

import dev.understudy.env.Address;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a client believes about where partitions are: pages, and the changes heard of since. */
public final class Routes {
  /** A page with this many changes takes less memory once it is loaded again. */
  private static final int CHANGES_PER_RELOAD = 1024;

  private final Map<Integer, Address> addresses = new HashMap<>();
  private Shelf[] shelves = new Shelf[0];
  private int partitions;
  private int generation;

  private static final class Shelf {
    @Nullable RoutePage page;
    final Map<Integer, Route> changes = new HashMap<>();
  }

  public void setPartitions(int count) {
    partitions = count;
    shelves = new Shelf[RoutePage.count(count)];
    Arrays.setAll(shelves, page -> new Shelf());
  }

  /** The nodes on the pages that are loaded, ascending. */
  public int[] nodes() {
    return Arrays.stream(shelves)
        .flatMapToInt(shelf -> shelf.page == null ? IntStream.empty() : shelf.page.nodes())
        .sorted()
        .distinct()
        .toArray();
  }

  /** 0 until it is known. */
  public int partitions() {
    return partitions;
  }

  /** Changes whenever any route does. */
  public int generation() {
    return generation;
  }

  /** The primary, or {@link NodeIds#NONE}. It allocates nothing while routes are unchanged. */
  public int primary(int partition) {
    Shelf shelf = shelves[RoutePage.pageOf(partition)];
    Route changed = shelf.changes.isEmpty() ? null : shelf.changes.get(partition);
    if (changed != null) {
      return changed.primary();
    }
    return shelf.page == null ? NodeIds.NONE : shelf.page.primary(partition);
  }

  public @Nullable Route route(int partition) {
    Shelf shelf = shelves[RoutePage.pageOf(partition)];
    Route changed = shelf.changes.get(partition);
    return changed != null || shelf.page == null ? changed : shelf.page.route(partition);
  }

  public @Nullable Address address(int node) {
    Address address = addresses.get(node);
    for (int i = 0; address == null && i < shelves.length; i++) {
      RoutePage page = shelves[i].page;
      address = page == null ? null : page.address(node);
    }
    return address;
  }

  /**
   * Takes an answer, and returns whether its route is newer than the one held.
   *
   * @param fromManager if so, its addresses count even if its route is no newer
   */
  public boolean learn(CallMessage.Located answer, boolean fromManager) {
    Route route = answer.route();
    if (route == null || answer.partition() < 0 || answer.partition() >= partitions) {
      return false;
    }
    Route held = route(answer.partition());
    boolean newer = held == null || route.version() > held.version();
    if (newer) {
      generation++;
      shelves[RoutePage.pageOf(answer.partition())].changes.put(answer.partition(), route);
    }
    if (newer || fromManager) {
      answer.addresses().forEach(each -> addresses.put(each.node(), each.address()));
    }
    return newer;
  }

  /** Whether the change just learned for a partition makes its page worth loading. */
  public boolean wantsReload(int partition) {
    return shelves[RoutePage.pageOf(partition)].changes.size() % CHANGES_PER_RELOAD == 0;
  }

  public void load(int number, RoutePage page) {
    if (page.size() != Math.min(RoutePage.PARTITIONS, partitions - number * RoutePage.PARTITIONS)) {
      throw new MalformedException("page " + number + " holds " + page.size() + " routes");
    }
    Shelf shelf = shelves[number];
    if (shelf.page == null || page.version() >= shelf.page.version()) {
      generation++;
      shelf.page = page;
      shelf.changes.values().removeIf(route -> route.version() <= page.version());
    }
  }
}
