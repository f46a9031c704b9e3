import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The controller. A role changes once the waiting that the change would have saved has added up to
 * its price. So a gross difference acts within some ticks, a slight one after seconds, and none
 * never. Each node runs it on its own figures, and on those that its peers' heartbeats carried.
 */
final class Rule {
  static final int TICK_MS = 10;
  private static final int HEARTBEAT_MS = 50;
  private static final int SILENCE_MS = 400;

  /** One decision moves slices until they amount to this share of a core. */
  private static final double STEP = 0.025;

  private final Fleet fleet;
  private final Options options;
  private final Gauge[] own;
  private final Gauge[] heard;
  private final double[] errors;
  private final double[] accounts;
  private final boolean byCost;
  private final double memoryMs;
  private final double cap;
  private final double small;
  private final double queueMs;
  private final double fullest;
  private final double slackMs;
  private final double ratio;
  private final double home;
  private final Laggard[] laggards;
  private final int takeoverMs;
  private final ByCounts byCounts;

  private record Move(Slice slice, Node to, double gainMs) {}

  Rule(Fleet fleet) {
    this.fleet = fleet;
    options = fleet.options;
    int nodes = fleet.nodes.size();
    own = Stream.generate(Gauge::new).limit(nodes).toArray(Gauge[]::new);
    heard = Stream.generate(Gauge::new).limit(nodes).toArray(Gauge[]::new);
    double error = options.number("error");
    errors = fleet.random.doubles(nodes).map(draw -> 1 + error * (2 * draw - 1)).toArray();
    accounts = new double[nodes];
    byCost = !options.is("measure", "requests");
    memoryMs = options.number("memory");
    cap = options.number("cap");
    small = options.number("small");
    fullest = options.number("fullest");
    queueMs = options.number("queue");
    slackMs = options.number("slack");
    ratio = options.number("ratio");
    home = options.number("home");
    laggards = Stream.generate(() -> new Laggard(options)).limit(nodes).toArray(Laggard[]::new);
    takeoverMs = Math.min(SILENCE_MS, options.whole("takeover"));
    byCounts = new ByCounts(fleet);
    for (Slice slice : fleet.slices) {
      slice.cost = fleet.share * Node.RUN / fleet.evenShare();
    }
    for (int node = 0; node < nodes; node++) {
      own[node].demand = fleet.share * errors[node];
      heard[node].demand = own[node].demand;
    }
  }

  void onCall(Slice slice, double unit) {
    double work = byCost ? slice.primary.runCost(slice, unit) : unit * Node.RUN;
    slice.workSinceTick += work;
    slice.primary.demandSinceTick += work;
  }

  void onTick(Node node) {
    measure(node);
    for (Slice slice : node.slices) {
      if (slice.primary == node) {
        slice.cost += (slice.workSinceTick / TICK_MS - slice.cost) * TICK_MS / memoryMs;
        slice.workSinceTick = 0;
        if (node.runs()) {
          judgeBackups(slice);
        } else if (isGivenUp(node, takeoverMs)) {
          takeOver(slice);
        }
      }
    }
    if (node.runs() && node.leaving) {
      node.slices.stream().filter(slice -> slice.primary == node).limit(1).forEach(this::appoint);
    } else if (node.runs() && options.is("rule", "wait")) {
      judgeLeading(node);
    } else if (node.runs() && options.is("rule", "counts")) {
      byCounts.onTick(node);
    }
  }

  private void measure(Node node) {
    Gauge gauge = own[node.id];
    double weight = TICK_MS / memoryMs;
    gauge.demand += weight * (errors[node.id] * node.demandSinceTick / TICK_MS - gauge.demand);
    gauge.capacity += weight * (node.timeSinceTick / TICK_MS - gauge.capacity);
    node.demandSinceTick = 0;
    node.timeSinceTick = 0;
    Node[] holders = node.slices.get(0).holders;
    int place = node.slices.get(0).placeOf(node);
    int peersMs =
        Math.min(
            holders[(place + 1) % 3].ackDelay(fleet.now),
            holders[(place + 2) % 3].ackDelay(fleet.now));
    laggards[node.id].onTick(node.ackDelay(fleet.now) - (1 + ratio) * peersMs);
    double delayMs = node.callDelay(fleet.now) + 1.5 * node.syncMs + node.unapplied / 4;
    delayMs += laggards[node.id].expectedMs();
    gauge.delayMs = options.is("measure", "load") ? 0 : delayMs;
    gauge.led = node.led;
    if (node.runs() && (fleet.now + node.id) % HEARTBEAT_MS == 0) {
      heard[node.id] = gauge.copy();
    }
  }

  private boolean isGivenUp(Node node, int afterMs) {
    return node.silentMs >= afterMs || (node.dead && fleet.now >= node.knownDeadAt);
  }

  /** Who leads. */
  private void judgeLeading(Node node) {
    Move move = bestMove(node);
    accounts[node.id] =
        Math.max(0, accounts[node.id] + TICK_MS * (move == null ? -slackMs : move.gainMs));
    if (accounts[node.id] < options.number("price")) {
      return;
    }
    accounts[node.id] = 0;
    for (double moved = 0; move != null && moved < STEP; move = bestMove(node)) {
      moved += Math.max(STEP / 16, move.slice.cost);
      if (options.is("accept", "0") || accepts(move)) {
        changePrimary(move.slice, move.to);
      } else {
        // The refusal carries fresh figures, and the next tick tries another.
        heard[move.to.id] = own[move.to.id].copy();
        accounts[node.id] = options.number("price");
        return;
      }
    }
  }

  private Move bestMove(Node from) {
    Move best = null;
    for (Slice slice : from.slices) {
      for (int place = 0; place < 3 && slice.primary == from; place++) {
        Node to = slice.holders[place];
        double gainMs = mayLead(slice, to) ? gainMs(slice, own[from.id], heard[to.id]) : 0;
        if (gainMs > 0 && (best == null || gainMs * slice.cost > best.gainMs * best.slice.cost)) {
          best = new Move(slice, to, gainMs);
        }
      }
    }
    return best;
  }

  /** An acknowledgement that is overdue says more than the last heartbeat. */
  private boolean mayLead(Slice slice, Node to) {
    return to != slice.primary
        && slice.hasMember(to)
        && fleet.now >= slice.changingUntil
        && to.silentMs < 2 * TICK_MS
        && !to.leaving;
  }

  /**
   * The gains of a move and of its reverse add up to less than zero, so a steady load moves no
   * slice back and forth. Among nodes that are alike, only a move towards even counts gains.
   */
  private double gainMs(Slice slice, Gauge from, Gauge to) {
    // The sums may be wrong, so a node without a queue is still tried with a small slice.
    boolean mayBeTried = moreWork(slice) <= small && to.delayMs < queueMs;
    if (to.load(moreWork(slice)) > cap && !mayBeTried) {
      return 0;
    }
    double here = from.waitMs(0, fullest);
    double there = to.waitMs(moreWork(slice), fullest);
    double margin = slackMs + ratio * Math.min(here, there);
    return here - there - margin * (from.led > to.led + 1 ? 1 - home : 1);
  }

  /** The receiver has the last word, on figures that include all that it has just accepted. */
  private boolean accepts(Move move) {
    return move.to.runs() && gainMs(move.slice, own[move.slice.primary.id], own[move.to.id]) > 0;
  }

  /** What leading a slice takes beyond backing it. */
  private double moreWork(Slice slice) {
    double asBackup = fleet.share * slice.rate * (Node.LOG + Node.APPLY) / fleet.evenShare();
    return Math.max(0, slice.cost - asBackup);
  }

  private void changePrimary(Slice slice, Node to) {
    own[slice.primary.id].demand -= moreWork(slice);
    own[slice.primary.id].led--;
    own[to.id].demand += moreWork(slice);
    own[to.id].led++;
    fleet.changePrimary(slice, to);
  }

  /** Who is waited for. A slice never goes below two members, but may swap one for a better. */
  private void judgeBackups(Slice slice) {
    for (int place = 0; place < 3 && fleet.now >= slice.changingUntil; place++) {
      Node backup = slice.holders[place];
      if (backup == slice.primary) {
        continue;
      }
      Laggard laggard = laggards[backup.id];
      if (slice.members == Slice.ALL && (laggard.isOut() || isGivenUp(backup, SILENCE_MS))) {
        Node other = slice.holders[3 - place - slice.placeOf(slice.primary)];
        if (laggard.isLate() || backup.dead || !laggards[other.id].isLate()) {
          fleet.changeMembers(slice, slice.members & ~(1 << place));
        }
      } else if (!slice.hasMember(backup)
          && slice.missed[place] == 0
          && laggard.keepsUp()
          && backup.runs()) {
        if (!laggard.isOut() || Stream.of(slice.holders).anyMatch(this::isLate)) {
          fleet.changeMembers(slice, slice.members | 1 << place);
        }
      }
    }
  }

  private boolean isLate(Node node) {
    return laggards[node.id].isLate();
  }

  /** The silent primary is dropped with it, so the other two must both be members. */
  private void takeOver(Slice slice) {
    int old = slice.placeOf(slice.primary);
    for (int place = 0; place < 3 && fleet.now >= slice.changingUntil; place++) {
      if (!slice.hasMember(slice.holders[place])
          && slice.missed[place] == 0
          && slice.holders[place].runs()
          && slice.primary.dead) {
        slice.members |= 1 << place;
      }
    }
    if (slice.members == Slice.ALL && appoint(slice)) {
      fleet.changeMembers(slice, Slice.ALL & ~(1 << old));
    }
  }

  /** No cap holds a failover up. */
  private boolean appoint(Slice slice) {
    Comparator<Node> order =
        options.is("successor", "wait")
            ? Comparator.comparingDouble(node -> own[node.id].waitMs(moreWork(slice), fullest))
            : Comparator.comparingInt(node -> node.led);
    List<Node> able =
        Stream.of(slice.holders).filter(to -> mayLead(slice, to)).sorted(order).toList();
    able.stream().limit(1).forEach(to -> changePrimary(slice, to));
    return !able.isEmpty();
  }
}
