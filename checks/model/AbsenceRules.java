import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * A source with a memtable and tiers, and a replica that stops following it at any moment. That one
 * later gets a difference, and lays it on the rows that it has.
 */
final class AbsenceRules implements Model<AbsenceRules.State> {
  /** The rules that a search can go without, to show that each is needed. */
  enum Rule {
    /** A difference has the deletions of the layers above the floor, and not only their rows. */
    SEND_DELETIONS,
    /** A merged tier is above the floor if any of its inputs was. */
    AS_NEW_AS_ITS_NEWEST,
    /** The floor goes when a tier above it is merged into the lowest, which drops deletions. */
    FLOOR_GOES_WITH_DELETIONS,
    /** Without a floor all rows are sent, and take the place of the receiver's. */
    NOTHING_STAYS_WITHOUT_A_FLOOR,
    /** The filter of changed rows is never emptied while there is a floor. */
    FILTER_OUTLASTS_FLUSHES,
    /** The receiver first applies its own log through the base. */
    REACH_THE_BASE,
    /** The base, and all that the receiver has applied, are in both logs by index and term. */
    SAME_HISTORY,
    /** One write of the list stores the new tier and the new position. */
    ONE_LIST
  }

  private static final int KEYS = 2;
  private static final int UNCHANGED = 0;
  private static final int DELETED = -1;

  /** A write puts a value that no other has, or deletes. */
  record Write(int term, int key, boolean deletes) {}

  /** By key, a value, {@link #DELETED} or {@link #UNCHANGED}. */
  record Layer(List<Integer> values, boolean isAboveFloor) {
    static final Layer EMPTY = new Layer(List.of(UNCHANGED, UNCHANGED), true);

    Layer with(int key, int value) {
      List<Integer> next = new ArrayList<>(values);
      next.set(key, value);
      return new Layer(next, isAboveFloor);
    }

    Layer on(Layer older) {
      Layer both = older;
      for (int key = 0; key < KEYS; key++) {
        both = values.get(key) == UNCHANGED ? both : both.with(key, values.get(key));
      }
      return both;
    }

    Layer withoutDeletions() {
      return new Layer(values.stream().map(value -> Math.max(value, UNCHANGED)).toList(), isAboveFloor);
    }

    Layer placed(boolean isAbove) {
      return new Layer(values, isAbove);
    }
  }

  static final class State {
    int term;
    int writes;
    List<Write> history = List.of();
    Layer memtable = Layer.EMPTY;

    /** Newest first. */
    List<Layer> tiers = List.of();

    /** The source's position when it began to keep changes apart, or -1. */
    int base = -1;

    boolean hasFloor;

    /** The keys that have been written since the base. */
    int changed;

    // These are the receiver's.
    List<Write> log = List.of();
    int applied;
    Layer rows = Layer.EMPTY;

    State copy() {
      State copy = new State();
      copy.term = term;
      copy.writes = writes;
      copy.history = history;
      copy.memtable = memtable;
      copy.tiers = tiers;
      copy.base = base;
      copy.hasFloor = hasFloor;
      copy.changed = changed;
      copy.log = log;
      copy.applied = applied;
      copy.rows = rows;
      return copy;
    }
  }

  private final int writes;
  private final int recoveries;
  private final Set<Rule> rules;

  AbsenceRules(int writes, int recoveries, Set<Rule> rules) {
    this.writes = writes;
    this.recoveries = recoveries;
    this.rules = rules;
  }

  @Override
  public State initial() {
    return new State();
  }

  @Override
  public void steps(State state, Steps<State> steps) {
    write(state, steps);
    flush(state, steps);
    merge(state, steps);
    setBase(state, steps);
    recover(state, steps);
    follow(state, steps);
    install(state, steps);
  }

  private void write(State state, Steps<State> steps) {
    for (int choice = 0; state.writes < writes && choice < 2 * KEYS; choice++) {
      State next = state.copy();
      Write write = new Write(state.term, choice / 2, choice % 2 == 1);
      next.writes++;
      next.changed |= Sets.only(write.key);
      next.history = joined(state.history, List.of(write));
      next.memtable = applied(state.memtable, next.history, state.history.size(), next.history.size());
      steps.take(next, write.deletes ? "row T is deleted" : "row T is written", write.key);
    }
  }

  private void flush(State state, Steps<State> steps) {
    if (!state.memtable.equals(Layer.EMPTY)) {
      State next = state.copy();
      next.memtable = Layer.EMPTY;
      next.tiers = joined(List.of(state.memtable.placed(state.hasFloor)), state.tiers);
      next.changed = rules.contains(Rule.FILTER_OUTLASTS_FLUSHES) ? state.changed : 0;
      steps.take(next, "the source flushes");
    }
  }

  /** Any neighbours may be merged at any time, as the deadline for erasing may demand. */
  private void merge(State state, Steps<State> steps) {
    for (int upper = 0; upper + 1 < state.tiers.size(); upper++) {
      Layer newer = state.tiers.get(upper);
      Layer merged = newer.on(state.tiers.get(upper + 1));
      State next = state.copy();
      if (upper + 2 == state.tiers.size()) {
        merged = merged.withoutDeletions();
        next.hasFloor &= !newer.isAboveFloor || !rules.contains(Rule.FLOOR_GOES_WITH_DELETIONS);
      }
      if (rules.contains(Rule.AS_NEW_AS_ITS_NEWEST)) {
        merged = merged.placed(newer.isAboveFloor);
      }
      List<Layer> tiers = new ArrayList<>(state.tiers);
      tiers.remove(upper);
      tiers.set(upper, merged);
      next.tiers = tiers;
      steps.take(next, "tier T is merged into the next", upper);
    }
  }

  private void setBase(State state, Steps<State> steps) {
    State next = state.copy();
    next.base = state.history.size();
    next.hasFloor = true;
    next.changed = 0;
    next.tiers = state.tiers.stream().map(tier -> tier.placed(false)).toList();
    steps.take(next, "the source keeps its changes apart from here on");
  }

  /** The source is replaced by a replica that was behind, and the later writes are given up. */
  private void recover(State state, Steps<State> steps) {
    for (int kept = 0; state.term < recoveries && kept < state.history.size(); kept++) {
      State next = state.copy();
      next.term++;
      next.history = state.history.subList(0, kept);
      next.memtable = Layer.EMPTY;
      next.tiers = List.of(applied(Layer.EMPTY, next.history, 0, kept).withoutDeletions().placed(false));
      next.base = -1;
      next.hasFloor = false;
      steps.take(next, "an operator gives up write T and those after it", kept);
    }
  }

  private void follow(State state, Steps<State> steps) {
    int end = state.log.size();
    if (end < state.history.size() && common(state) == end) {
      State next = state.copy();
      next.log = state.history.subList(0, end + 1);
      steps.take(next, "the receiver logs write T", end);
    }
    if (state.applied < end) {
      State next = state.copy();
      next.rows = applied(state.rows, state.log, state.applied, ++next.applied);
      steps.take(next, "the receiver applies write T", state.applied);
    }
  }

  private void install(State state, Steps<State> steps) {
    int shared = rules.contains(Rule.SAME_HISTORY) ? common(state) : state.log.size();
    if (state.base < 0 || shared < Math.max(state.base, state.applied)) {
      return;
    }
    Layer difference = state.memtable;
    for (Layer tier : state.tiers) {
      difference = tier.isAboveFloor || !state.hasFloor ? difference.on(tier) : difference;
    }
    for (int key = 0; state.hasFloor && key < KEYS; key++) {
      difference = Sets.has(state.changed, key) ? difference : difference.with(key, UNCHANGED);
    }
    if (!rules.contains(Rule.SEND_DELETIONS)) {
      difference = difference.withoutDeletions();
    }
    Layer under = state.rows;
    if (rules.contains(Rule.REACH_THE_BASE)) {
      under = applied(under, state.log, state.applied, state.base);
    }
    if (!state.hasFloor && rules.contains(Rule.NOTHING_STAYS_WITHOUT_A_FLOOR)) {
      under = Layer.EMPTY;
    }
    State next = state.copy();
    next.log = state.history;
    next.applied = state.history.size();
    if (!rules.contains(Rule.ONE_LIST)) {
      steps.take(next.copy(), "the receiver stores the position, and loses power");
    }
    next.rows = difference.on(under);
    steps.take(next, "the receiver installs a difference");
  }

  /** How many writes both logs have. Two of one term at one place are the same. */
  private static int common(State state) {
    int count = Math.min(state.log.size(), state.history.size());
    while (count > 0 && state.log.get(count - 1).term != state.history.get(count - 1).term) {
      count--;
    }
    return count;
  }

  private static Layer applied(Layer before, List<Write> log, int from, int to) {
    Layer after = before;
    for (int place = from; place < to; place++) {
      Write write = log.get(place);
      after = after.with(write.key, write.deletes ? DELETED : 1 + place + 100 * write.term);
    }
    return after;
  }

  private static <T> List<T> joined(List<T> first, List<T> second) {
    List<T> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }

  @Override
  public String brokenPromise(State state) {
    List<Integer> right = applied(Layer.EMPTY, state.log, 0, state.applied).withoutDeletions().values;
    List<Integer> stored = state.rows.withoutDeletions().values;
    for (int key = 0; key < KEYS; key++) {
      if (!right.get(key).equals(stored.get(key))) {
        return right.get(key) == UNCHANGED ? "a deleted row is back" : "a write is missing";
      }
    }
    return "";
  }

  @Override
  public long fingerprint(State state) {
    long hash = Model.hash(0, state.term, state.writes, state.base, state.applied);
    for (List<Write> log : Arrays.asList(state.history, state.log)) {
      for (Write write : log) {
        hash = Model.hash(hash, write.term, write.key, write.deletes ? 1 : 0, 0);
      }
      hash = Model.hash(hash, log.size(), state.hasFloor ? 1 : 0, state.changed, 1);
    }
    for (Layer layer : joined(List.of(state.rows.placed(true), state.memtable), state.tiers)) {
      hash = Model.hash(hash, layer.values.get(0), layer.values.get(1), layer.isAboveFloor ? 1 : 0, 2);
    }
    return hash;
  }
}
