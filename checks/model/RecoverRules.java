import java.util.Set;

/**
 * Three nodes go through terms, stand in for each other and lose their disks. An operator then
 * recovers the partition from any of them, and the others return.
 */
final class RecoverRules implements Model<RecoverRules.State> {
  private static final int NODES = 3;
  private static final int NOT_YET = -1;

  enum Rule {
    /** A stand-in's log counts, on top of another node's state. */
    STAND_INS_LOG,
    /** So does one that only a third log joins to that state. */
    BRIDGE,
    /** Entries that were never committed make way for a log of a later term. */
    CUT_TAIL,
    /** A node sets aside what the recovered history lacks, before it follows that. */
    SET_ASIDE,
    /** One that ends in an earlier term still does with its tail, which an absent node may have committed. */
    SET_TAIL_ASIDE
  }

  static final class State {
    /** Where each node's state and the log that goes on from it end. */
    final int[] whole = new int[NODES];

    /** A stand-in's new log holds the entries after its base, through its end. Else both are 0. */
    final int[] base = new int[NODES];

    final int[] end = new int[NODES];
    final int[] parents = new int[7];

    /** The commit point at the end of each term that has ended. */
    final int[] committedBy = new int[7];

    int term;
    int primary;
    int committed;
    int kept = NOT_YET;
    int faults;
    String broken = "";

    State copy() {
      State next = new State();
      System.arraycopy(whole, 0, next.whole, 0, NODES);
      System.arraycopy(base, 0, next.base, 0, NODES);
      System.arraycopy(end, 0, next.end, 0, NODES);
      System.arraycopy(parents, 0, next.parents, 0, parents.length);
      System.arraycopy(committedBy, 0, next.committedBy, 0, committedBy.length);
      next.term = term;
      next.primary = primary;
      next.committed = committed;
      next.kept = kept;
      next.faults = faults;
      return next;
    }

    int through(int entry) {
      return Entries.log(entry, each -> parents[each]);
    }

    boolean follows(int entry, int earlier) {
      return (through(earlier) & ~through(entry)) == 0;
    }

    /** What was committed before any term after that entry's. */
    int historyAt(int entry) {
      return through(Entries.termOf(entry) == term ? committed : committedBy[Entries.termOf(entry)]);
    }

    int bytesOn(int node) {
      return through(whole[node]) | through(end[node]) & ~through(base[node]);
    }

    State with(int node, int itsWhole, int itsBase, int itsEnd) {
      State next = copy();
      next.whole[node] = itsWhole;
      next.base[node] = itsBase;
      next.end[node] = itsEnd;
      return next;
    }
  }

  private final int terms;
  private final int faults;
  private final Set<Rule> rules;

  RecoverRules(int terms, int faults, Set<Rule> rules) {
    this.terms = terms;
    this.faults = faults;
    this.rules = rules;
  }

  @Override
  public State initial() {
    return new State();
  }

  @Override
  public void steps(State now, Steps<State> steps) {
    for (int node = 0; node < NODES; node++) {
      if (now.kept != NOT_YET) {
        rejoin(now, node, steps);
      } else if (node == now.primary) {
        lead(now, node, steps);
      } else {
        follow(now, node, steps);
      }
    }
    for (int live = 1; now.kept == NOT_YET && live < 1 << NODES; live++) {
      recover(now, live, steps);
    }
  }

  private void lead(State now, int node, Steps<State> steps) {
    int last = now.whole[node];
    int place = last != 0 && Entries.termOf(last) == now.term ? Entries.placeOf(last) : 0;
    if (place < Entries.MOST_IN_A_TERM) {
      int entry = Entries.entry(now.term, place + 1);
      steps.take(now.with(node, entry, 0, 0), "N logs E", node, entry);
    }
    if (place > 0) {
      State next = now.copy();
      next.committed = last;
      steps.take(next, "N commits E", node, last);
    }
  }

  private void follow(State now, int node, Steps<State> steps) {
    int last = now.whole[now.primary];
    if (now.end[node] == 0) {
      steps.take(now.with(node, last, 0, 0), "N catches up to E", node, last);
    } else {
      steps.take(now.with(node, now.whole[node], now.base[node], last), "N logs E", node, last);
      steps.take(now.with(node, now.end[node], 0, 0), "N gets the state", node);
    }
    if (now.committed != 0) {
      steps.take(
          now.with(node, now.whole[node], now.committed, now.committed),
          "N stands in after E",
          node,
          now.committed);
    }
    // The model `partition` shows that no other log can open a term.
    if (now.term + 1 < terms && now.end[node] == 0 && now.follows(now.whole[node], now.committed)) {
      State next = now.with(node, Entries.entry(now.term + 1, 1), 0, 0);
      next.committedBy[now.term] = now.committed;
      next.parents[++next.term] = now.whole[node];
      next.primary = node;
      steps.take(next, "N opens term T", node, next.term);
    }
    if (now.faults < faults) {
      State next = now.with(node, 0, 0, 0);
      next.faults += faults == ANY ? 0 : 1;
      steps.take(next, "N is wiped", node);
    }
  }

  private void recover(State now, int live, Steps<State> steps) {
    State next = now.copy();
    next.kept = 0;
    int bytes = 0;
    for (int host = 0; host < NODES; host++) {
      if (Sets.has(live, host)) {
        next.kept = Math.max(next.kept, reachFrom(now, host, live));
        bytes |= now.bytesOn(host);
      }
    }
    // Nothing shows which of two logs a term went on from, if no live disk leads into that term.
    int latest = Entries.entry(now.term, Entries.MOST_IN_A_TERM);
    while (latest > 0 && (!Sets.has(bytes, latest) || (now.through(latest) & ~bytes) != 0)) {
      latest--;
    }
    // The entries of one history rise, so all below the first that is missing could be kept.
    int history = now.historyAt(latest);
    int salvageable = history & Integer.lowestOneBit(history & ~bytes) - 1;
    if ((salvageable & ~now.through(next.kept)) != 0) {
      next.broken = "a recovery gave up a write to which the live disks led";
    } else if ((now.through(next.kept) & ~bytes) != 0) {
      next.broken = "a recovery named an entry to which the live disks do not lead";
    }
    steps.take(next, "an operator recovers from S, and keeps E", live, next.kept);
  }

  private int reachFrom(State now, int host, int live) {
    int own = now.whole[host];
    int best = own;
    for (int other = 0; other < NODES && rules.contains(Rule.STAND_INS_LOG); other++) {
      if (Sets.has(live, other)
          && (rules.contains(Rule.CUT_TAIL) || now.follows(now.end[other], own))
          && joins(now, own, now.base[other], live)) {
        best = Math.max(best, now.end[other]);
      }
    }
    return best;
  }

  private boolean joins(State now, int own, int base, int live) {
    boolean joins = now.follows(own, base);
    for (int bridge = 0; bridge < NODES && rules.contains(Rule.BRIDGE); bridge++) {
      joins |=
          Sets.has(live, bridge)
              && now.follows(own, now.base[bridge])
              && now.follows(now.end[bridge], base);
    }
    return joins;
  }

  private void rejoin(State now, int node, Steps<State> steps) {
    State next = now.with(node, now.kept, 0, 0);
    int setAside = rules.contains(Rule.SET_ASIDE) ? atRisk(now, node) : 0;
    // A shelved tail that a later term has replaced was as good as cut before the recovery.
    int held = now.bytesOn(node) & now.through(Math.max(now.whole[node], now.end[node]));
    if ((held & now.through(now.committed) & ~next.bytesOn(node) & ~setAside) != 0) {
      next.broken = "a node erased a write that was given up";
    }
    steps.take(next, "N rejoins", node);
  }

  /** A copy that is merely behind the kept entry is spared most of the work. */
  private int atRisk(State now, int node) {
    int last = Math.max(now.whole[node], now.end[node]);
    if (last > now.kept) {
      return now.bytesOn(node);
    }
    return Entries.termOf(last) < Entries.termOf(now.kept) && rules.contains(Rule.SET_TAIL_ASIDE)
        ? now.bytesOn(node) & ~now.historyAt(last)
        : 0;
  }

  @Override
  public String brokenPromise(State state) {
    return state.broken;
  }

  @Override
  public long fingerprint(State state) {
    long hash = Model.hash(state.broken.length(), state.term, state.committed, state.kept + 1, state.faults);
    for (int parent : state.parents) {
      hash = Model.hash(hash, parent, 0, 0, 0);
    }
    for (int node = 0; node < NODES; node++) {
      int leads = node == state.primary ? 1 : 0;
      hash += Model.hash(0, state.whole[node], state.base[node], state.end[node], leads);
    }
    return Model.scramble(hash);
  }
}
