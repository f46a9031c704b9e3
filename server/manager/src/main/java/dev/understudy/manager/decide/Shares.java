package dev.understudy.manager.decide;

import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.health.NodeView;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.StreamLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * The rule by which streams divide and merge. A stream's <em>share</em> is the largest of its parts
 * of the cluster's partitions, requests and bytes, where the part that it should have counts as 1.
 */
final class Shares {
  /** What a division or a merge makes lies between these two, so neither undoes the other. */
  private static final double SMALL = 0.6;

  private static final double LARGE = 2;

  /** Their writes all wait for one regrouping, and its children's configurations list them. */
  private static final int MOST_PARENTS = 64;

  private static final int MOST_CHILDREN = 16;

  /** Below these, a loop's requests and bytes are too few to say where they will be. */
  private static final double IDLE_REQUESTS = 1000;

  private static final double FEW_BYTES = 256 << 20;

  private static final long SMOOTHING_MILLIS = 10_000;
  private static final long LEAST_MILLIS = 2000;
  private static final long TOTALS_NANOS = 500_000_000L;

  private final PartitionFacts facts;
  private final int streamsPerLoop;
  private final Map<Integer, Led> byNode = new HashMap<>();
  private Amount whole = Amount.NONE;
  private int wholeOfNodes;

  /** All that nodes have reported to this leader. */
  private long fleetRequests;

  private long wholeUntilNanos;
  private boolean haveAllTold;

  /** Those parents are to end, and each set of their partitions is to become a stream. */
  record Wish(List<Config> parents, List<PartitionRanges> children) {}

  /** The last field is what {@link #fleetRequests} was after its report. */
  private record Led(Member life, long bytes, Map<Integer, Seen> streams, long fleetRequests) {}

  /**
   * Its requests, and the whole fleet's in the same milliseconds. A young stream would look hot
   * beside a fleet's average from before the load rose.
   */
  private record Seen(
      double requests, double fleetRequests, long millis, long bytes, List<Integer> lost) {
    static Seen first(StreamLoad load) {
      return new Seen(0, 0, 0, load.bytes(), load.lost());
    }

    Seen after(StreamLoad load, double moreOfTheFleet, long moreMillis) {
      long keptMillis = Math.min(millis, SMOOTHING_MILLIS);
      double kept = (double) keptMillis / Math.max(1, millis);
      return new Seen(
          kept * requests + load.requests(),
          kept * fleetRequests + moreOfTheFleet,
          keptMillis + moreMillis,
          load.bytes(),
          load.lost());
    }

    Amount amount() {
      return new Amount(0, requests / Math.max(1, fleetRequests), bytes);
    }
  }

  /** Its requests are a part of 1. */
  private record Amount(double partitions, double requests, double bytes) {
    static final Amount NONE = new Amount(0, 0, 0);

    Amount plus(Amount more) {
      return new Amount(partitions + more.partitions, requests + more.requests, bytes + more.bytes);
    }

    double in(Amount unit) {
      return Math.max(
          partitions / unit.partitions, Math.max(requests / unit.requests, bytes / unit.bytes));
    }
  }

  /** Readers would take all of a stream's partitions for recovered if one was. */
  private record Kin(List<Member> members, Config.Solo solo, long forcedAt) {
    static Kin of(Config config) {
      return new Kin(config.members(), config.solo(), config.forcedAt());
    }
  }

  Shares(PartitionFacts facts, int streamsPerLoop) {
    this.facts = facts;
    this.streamsPerLoop = streamsPerLoop;
  }

  void onLoads(NodeView view, ReportMessage.Loads loads) {
    Led before = byNode.get(view.node());
    fleetRequests += loads.requests();
    double since =
        Math.max(
            before == null ? 0 : (double) (fleetRequests - before.fleetRequests),
            IDLE_REQUESTS * facts.fleet.views().size() * loads.millis() / 1e3);
    Map<Integer, Seen> streams = new HashMap<>();
    for (StreamLoad load : loads.listed()) {
      Seen last = before == null ? null : before.streams.get(load.number());
      // It may have been led there for only a part of its first period.
      streams.put(
          load.number(), last == null ? Seen.first(load) : last.after(load, since, loads.millis()));
    }
    byNode.put(view.node(), new Led(view.life(), loads.bytes(), streams, fleetRequests));
  }

  /** What should become of those that the node leads, of which all are free to change. */
  List<Wish> wishes(NodeView view, List<Config> free) {
    sumUp();
    Led led = byNode.get(view.node());
    if (led == null || !haveAllTold) {
      return List.of();
    }
    List<Wish> wishes = new ArrayList<>();
    Map<Kin, List<Config>> small = new LinkedHashMap<>();
    for (Config config : free) {
      Seen seen = led.streams.get(config.partition());
      if (seen != null && !seen.lost.isEmpty()) {
        continue;
      }
      double share = shareOf(amountOf(config, led));
      if (share < SMALL) {
        small.computeIfAbsent(Kin.of(config), unused -> new ArrayList<>()).add(config);
      } else if (share > LARGE && isKnown(config, led) && config.partitionCount() > 1) {
        wishes.add(evenly(List.of(config), Math.min(MOST_CHILDREN, (int) Math.round(share))));
      }
    }
    for (List<Config> kin : small.values()) {
      if (kin.stream().allMatch(each -> isKnown(each, led))) {
        merge(kin, led, wishes);
      }
    }
    return wishes;
  }

  /** A new stream has yet to show its load. */
  private static boolean isKnown(Config config, Led led) {
    Seen seen = led.streams.get(config.partition());
    return config.stream() == null || (seen != null && seen.millis >= LEAST_MILLIS);
  }

  /** The emulator regroups for no reason. */
  List<Wish> anyWish(NodeView view, List<Config> free) {
    sumUp();
    Led led = byNode.get(view.node());
    if (free.isEmpty() || led == null || !haveAllTold) {
      return List.of();
    }
    Random dice = new Random(facts.state.version() * 0x9E3779B97F4A7C15L + view.node());
    List<Config> shuffled = new ArrayList<>(free);
    Collections.shuffle(shuffled, dice);
    Kin kin = Kin.of(shuffled.get(0));
    List<Config> parents =
        shuffled.stream()
            .filter(each -> Kin.of(each).equals(kin))
            .limit(1 + dice.nextInt(3))
            .toList();
    return List.of(evenly(parents, 1 + dice.nextInt(3)));
  }

  /**
   * A partition that no member can go on with would keep the others from being trimmed or copied.
   */
  List<Wish> divisionsOut(NodeView view, List<Config> free) {
    Led led = Objects.requireNonNull(byNode.get(view.node()));
    List<Wish> wishes = new ArrayList<>();
    for (Config config : free) {
      Seen seen = led.streams.get(config.partition());
      if (seen != null && !seen.lost.isEmpty()) {
        PartitionRanges bad = config.partitions().filter(seen.lost::contains);
        PartitionRanges good = config.partitions().filter(each -> !seen.lost.contains(each));
        if (bad != null && good != null) {
          wishes.add(new Wish(List.of(config), List.of(good, bad)));
        }
      }
    }
    return wishes;
  }

  /**
   * Only such a node tells its loads. One that is down counts too, since the first stream would
   * lock it out with its data.
   */
  boolean haveAllTheDiskStore() {
    return facts.fleet.views().stream().allMatch(this::hasTold);
  }

  private boolean hasTold(NodeView view) {
    Led led = byNode.get(view.node());
    return led != null && led.life.equals(view.life());
  }

  private static Wish evenly(List<Config> parents, int children) {
    int[] all =
        parents.stream().flatMapToInt(each -> each.partitions().stream()).sorted().toArray();
    return new Wish(
        parents,
        slices(
            all.length,
            Math.min(children, all.length),
            (from, to) -> PartitionRanges.of(Arrays.copyOfRange(all, from, to))));
  }

  private static <T> List<T> slices(long length, int count, BiFunction<Integer, Integer, T> slice) {
    return IntStream.range(0, count)
        .mapToObj(i -> slice.apply((int) (i * length / count), (int) ((i + 1) * length / count)))
        .toList();
  }

  /** It aims at equal streams of about one share each. Many parents get there in several steps. */
  private void merge(List<Config> kin, Led led, List<Wish> wishes) {
    kin.sort(Comparator.comparingInt(each -> each.partitions().first()));
    Amount all = kin.stream().map(each -> amountOf(each, led)).reduce(Amount.NONE, Amount::plus);
    long streams = Math.max(1, Math.round(shareOf(all)));
    double partitions = all.partitions;
    Map<Long, List<Config>> aims = new TreeMap<>();
    double before = 0;
    for (Config config : kin) {
      int size = config.partitionCount();
      long aim = (long) ((before + size / 2.0) * streams / partitions);
      aims.computeIfAbsent(aim, unused -> new ArrayList<>()).add(config);
      before += size;
    }
    for (List<Config> aim : aims.values()) {
      int steps = (aim.size() + MOST_PARENTS - 1) / MOST_PARENTS;
      for (List<Config> parents : slices(aim.size(), steps, aim::subList)) {
        Amount sum =
            parents.stream().map(each -> amountOf(each, led)).reduce(Amount.NONE, Amount::plus);
        if (parents.size() > 1 && shareOf(sum) < LARGE) {
          wishes.add(evenly(parents, 1));
        }
      }
    }
  }

  private static Amount amountOf(Config config, Led led) {
    Seen seen = led.streams.get(config.partition());
    return new Amount(config.partitionCount(), 0, 0)
        .plus(seen == null ? Amount.NONE : seen.amount());
  }

  private double shareOf(Amount amount) {
    return amount.in(whole) * ClusterPlan.streamsFor(wholeOfNodes, streamsPerLoop);
  }

  /** A node that is down counts, so that a failure changes no share. */
  private void sumUp() {
    if (facts.agenda.now() < wholeUntilNanos) {
      return;
    }
    wholeUntilNanos = facts.agenda.now() + TOTALS_NANOS;
    byNode.keySet().removeIf(node -> facts.fleet.find(node) == null);
    long bytes = 0;
    wholeOfNodes = 0;
    haveAllTold = true;
    for (NodeView view : facts.fleet.views()) {
      Led led = byNode.get(view.node());
      wholeOfNodes += view.record().draining() ? 0 : 1;
      if (view.health().isAlive() || !facts.state.hasStreams()) {
        haveAllTold &= hasTold(view);
        bytes += led == null ? 0 : led.bytes;
      }
    }
    haveAllTold &= wholeOfNodes > 0;
    whole =
        new Amount(
            facts.state.plan().partitions(), 1, Math.max((double) bytes, FEW_BYTES * wholeOfNodes));
  }
}
