package dev.understudy.protocol.routes;

import dev.understudy.env.Address;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.PartitionRanges;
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

  /** So that an answer which has come before costs no visit to its partitions. */
  private final Map<Integer, Long> versionByStreamStart = new HashMap<>(0);

  private Shelf[] shelves = new Shelf[0];
  private int partitions;
  private int generation;

  /** A page, and the changes to it in blocks, which are made as they are needed. */
  private static final class Shelf {
    private static final int BLOCK = 64;
    private static final int BLOCKS = RoutePage.PARTITIONS / BLOCK;

    @Nullable RoutePage page;

    /** How many partitions have changed one by one since the page was loaded. */
    int loneChanges;

    /** A block of one stream has one route, which stays in the processor's cache. */
    private @Nullable Route[] ofWholeBlocks = new Route[BLOCKS];

    private @Nullable Route[] @Nullable [] blocks = new Route[BLOCKS][];

    @Nullable Route change(int partition) {
      @Nullable Route[] block = blocks[blockOf(partition)];
      return block == null ? ofWholeBlocks[blockOf(partition)] : block[partition % BLOCK];
    }

    private static int blockOf(int partition) {
      return partition % RoutePage.PARTITIONS / BLOCK;
    }

    private boolean isNewer(Route route, @Nullable Route held) {
      return held != null
          ? route.version() > held.version()
          : page == null || route.version() > page.version();
    }

    /** Returns whether the route is newer than the one held. */
    boolean learn(int partition, Route route) {
      if (!isNewer(route, change(partition))) {
        return false;
      }
      int at = blockOf(partition);
      @Nullable Route[] block = blocks[at];
      if (block == null) {
        block = new Route[BLOCK];
        Arrays.fill(block, ofWholeBlocks[at]);
        blocks[at] = block;
      }
      block[partition % BLOCK] = route;
      return true;
    }

    /** The same for any of the block that begins with that partition. */
    boolean learnBlock(int first, Route route) {
      int at = blockOf(first);
      int newer = 0;
      if (blocks[at] == null) {
        newer = isNewer(route, ofWholeBlocks[at]) ? BLOCK : 0;
      } else {
        for (int partition = first; partition < first + BLOCK; partition++) {
          newer += learn(partition, route) ? 1 : 0;
        }
      }
      if (newer == BLOCK) {
        ofWholeBlocks[at] = route;
        blocks[at] = null;
      }
      return newer > 0;
    }

    void load(int number, RoutePage newer) {
      @Nullable Route[] wholeBefore = ofWholeBlocks;
      @Nullable Route[] @Nullable [] before = blocks;
      page = newer;
      ofWholeBlocks = new Route[BLOCKS];
      blocks = new Route[BLOCKS][];
      loneChanges = 0;
      for (int at = 0; at < BLOCKS; at++) {
        int first = number * RoutePage.PARTITIONS + at * BLOCK;
        @Nullable Route[] block = before[at];
        Route whole = wholeBefore[at];
        if (block == null && whole != null) {
          learnBlock(first, whole);
        }
        for (int place = 0; block != null && place < BLOCK; place++) {
          Route route = block[place];
          loneChanges += route != null && learn(first + place, route) ? 1 : 0;
        }
      }
    }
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
    Route changed = shelf.change(partition);
    if (changed != null) {
      return changed.primary();
    }
    return shelf.page == null ? NodeIds.NONE : shelf.page.primary(partition);
  }

  public @Nullable Route route(int partition) {
    Shelf shelf = shelves[RoutePage.pageOf(partition)];
    Route changed = shelf.change(partition);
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
    Shelf shelf = shelves[RoutePage.pageOf(answer.partition())];
    boolean isFirstChange = shelf.change(answer.partition()) == null;
    boolean newer = shelf.learn(answer.partition(), route);
    if (newer) {
      generation++;
      shelf.loneChanges += isFirstChange ? 1 : 0;
    }
    if (newer || fromManager) {
      answer.addresses().forEach(each -> addresses.put(each.node(), each.address()));
    }
    return newer;
  }

  /** The same for a stream. It returns whether the route is newer for any of its partitions. */
  public boolean learn(CallMessage.StreamLocated answer) {
    long version = answer.route().version();
    if (versionByStreamStart.getOrDefault(answer.partitions().first(), 0L) >= version) {
      return false;
    }
    versionByStreamStart.put(answer.partitions().first(), version);
    boolean newer = false;
    for (PartitionRanges.Run run : answer.partitions().runs()) {
      int end = Math.min(partitions, run.first() + run.count());
      for (int partition = run.first(); partition < end; ) {
        Shelf shelf = shelves[RoutePage.pageOf(partition)];
        if (partition % Shelf.BLOCK == 0 && partition + Shelf.BLOCK <= end) {
          newer |= shelf.learnBlock(partition, answer.route());
          partition += Shelf.BLOCK;
        } else {
          newer |= shelf.learn(partition++, answer.route());
        }
      }
    }
    if (newer) {
      generation++;
      answer.addresses().forEach(each -> addresses.put(each.node(), each.address()));
    }
    return newer;
  }

  /** Whether the change just learned for a partition makes its page worth loading. */
  public boolean wantsReload(int partition) {
    int changes = shelves[RoutePage.pageOf(partition)].loneChanges;
    return changes > 0 && changes % CHANGES_PER_RELOAD == 0;
  }

  public void load(int number, RoutePage page) {
    if (page.size() != Math.min(RoutePage.PARTITIONS, partitions - number * RoutePage.PARTITIONS)) {
      throw new MalformedException("page " + number + " holds " + page.size() + " routes");
    }
    Shelf shelf = shelves[number];
    if (shelf.page == null || page.version() >= shelf.page.version()) {
      generation++;
      shelf.load(number, page);
    }
  }
}
