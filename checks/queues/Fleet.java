import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;

/** Nodes in three zones, their slices, the arriving writes and what the managers commit. */
final class Fleet {
  private static final int COPYSETS_PER_NODE = 8;
  private static final int COMMIT_MS = 10;
  private static final int LONGEST_MS = 30_000;

  /** A move that is undone sooner counts as an oscillation. */
  private static final int UNDONE_MS = 1000;

  final Options options;
  final Random random;
  final List<Node> nodes = new ArrayList<>();
  final List<Slice> slices = new ArrayList<>();
  final int endMs;
  int now;
  double share;

  /** The p99 leaves out writes that were due earlier. */
  int measuredFrom;

  private final Map<Integer, List<Runnable>> agenda = new HashMap<>();
  private final long[] waits = new long[LONGEST_MS + 1];
  private long writes;
  private long onTwoCopies;
  private long moves;
  private long undoneMoves;
  private long memberChanges;
  private int longest;

  /** Rates are for each node and second, and the fewest and most led are against an even share. */
  record Figures(
      double p99,
      double longest,
      double twoCopiesPercent,
      double moves,
      double undonePercent,
      double memberChanges,
      double fewestLed,
      double mostLed) {}

  Fleet(Options options, long seed) {
    this.options = options;
    random = new Random(new SplittableRandom(seed).nextLong());
    endMs = 1000 * options.whole("seconds");
    List<List<Node>> zones = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int id = 0; id < options.whole("nodes") / 3 * 3; id++) {
      nodes.add(new Node(id));
      zones.get(id % 3).add(nodes.get(id));
    }
    for (int round = 0; round < COPYSETS_PER_NODE; round++) {
      zones.forEach(zone -> Collections.shuffle(zone, random));
      for (int i = 0; i < nodes.size() / 3; i++) {
        Node[] holders = {zones.get(0).get(i), zones.get(1).get(i), zones.get(2).get(i)};
        for (int each = 0; each < options.whole("slices"); each++) {
          Slice slice = new Slice(holders, holders[each % 3]);
          slices.add(slice);
          slice.primary.led++;
          Arrays.stream(holders).forEach(holder -> holder.slices.add(slice));
        }
      }
    }
  }

  double evenShare() {
    return (double) slices.size() / nodes.size();
  }

  void at(int ms, Runnable event) {
    agenda.computeIfAbsent(ms, unused -> new ArrayList<>()).add(event);
  }

  /** The work that one batch stands for. */
  double unit() {
    return share / options.number("batches");
  }

  Figures run(Rule rule) {
    double unit = unit();
    boolean feedsEagerly = options.is("feed", "eager");
    double[] bounds = new double[slices.size()];
    Arrays.setAll(bounds, i -> slices.get(i).rate);
    Arrays.parallelPrefix(bounds, Double::sum);
    double total = bounds[bounds.length - 1];
    double gapMs = evenShare() / options.number("batches") / total;
    double nextMs = 0;
    for (now = 0; now < endMs; now++) {
      for (List<Runnable> due; (due = agenda.remove(now)) != null; ) {
        due.forEach(Runnable::run);
      }
      for (; nextMs < now; nextMs += gapMs * random.nextExponential()) {
        int found = Arrays.binarySearch(bounds, random.nextDouble(total));
        arrive(slices.get(found < 0 ? -found - 1 : found), unit, rule);
      }
      for (Node node : nodes) {
        node.step(now, unit, feedsEagerly);
        if ((now + node.id) % Rule.TICK_MS == 0) {
          rule.onTick(node);
        }
      }
      slices.forEach(this::answer);
    }
    slices.forEach(slice -> slice.open.forEach(this::count));
    return figures();
  }

  private void arrive(Slice slice, double unit, Rule rule) {
    Slice.Batch batch = new Slice.Batch(slice, now);
    slice.open.add(batch);
    slice.primary.onCall(batch, now);
    rule.onCall(slice, unit);
  }

  private void answer(Slice slice) {
    while (!slice.open.isEmpty()
        && (slice.open.peek().synced & slice.members) == slice.members
        && slice.primary.runs()
        && now >= slice.blockedUntil) {
      count(slice.open.remove());
    }
  }

  private void count(Slice.Batch batch) {
    longest = Math.max(longest, now - batch.due);
    if (batch.due >= measuredFrom) {
      waits[Math.min(LONGEST_MS, now - batch.due)]++;
      writes++;
      onTwoCopies += batch.slice.members == Slice.ALL ? 0 : 1;
    }
  }

  /** All open writes start again at the successor, which first applies what it has of the slice. */
  void changePrimary(Slice slice, Node successor) {
    moves++;
    undoneMoves += slice.formerPrimary == successor && now - slice.movedAt < UNDONE_MS ? 1 : 0;
    slice.formerPrimary = slice.primary;
    slice.movedAt = now;
    slice.primary.led--;
    successor.led++;
    slice.primary = successor;
    double unapplied = successor.unapplied / successor.slices.size();
    successor.unapplied -= unapplied;
    successor.budget = Math.min(0, successor.budget) - unapplied;
    slice.blockedUntil = now + options.whole("pause");
    slice.changingUntil = slice.blockedUntil;
    chargeRoles(slice);
    for (Slice.Batch batch : slice.open) {
      batch.attempt++;
      batch.synced = 0;
      successor.onCall(batch, now);
    }
  }

  /** No write is answered without a member before the managers have committed that. */
  void changeMembers(Slice slice, int members) {
    memberChanges++;
    slice.changingUntil = now + COMMIT_MS + 1;
    at(
        now + COMMIT_MS,
        () -> {
          // A holder that joins has everything that has been run.
          int joining = members & ~slice.members;
          slice.open.stream()
              .filter(batch -> batch.synced != 0)
              .forEach(batch -> batch.synced |= joining);
          slice.members = members;
          chargeRoles(slice);
        });
  }

  private void chargeRoles(Slice slice) {
    for (Node holder : slice.holders) {
      holder.budget = Math.min(0, holder.budget) - (holder.dead ? 0 : options.number("role"));
    }
  }

  private Figures figures() {
    int p99 = 0;
    for (long seen = waits[0]; seen < 0.99 * writes; ) {
      seen += waits[++p99];
    }
    double nodeSeconds = nodes.size() * endMs / 1000.0;
    var led =
        nodes.stream().filter(node -> !node.dead).mapToInt(node -> node.led).summaryStatistics();
    return new Figures(
        p99,
        longest,
        100.0 * onTwoCopies / writes,
        moves / nodeSeconds,
        100.0 * undoneMoves / Math.max(1, moves),
        memberChanges / nodeSeconds,
        led.getMin() / evenShare(),
        led.getMax() / evenShare());
  }
}
