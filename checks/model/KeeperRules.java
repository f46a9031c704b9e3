import java.util.Set;

/**
 * Which disks hold which writes while a partition is down to one node, and managers keep its log.
 * Terms, fences and floors are those of {@link PartitionRules}, since a log keeper is a member.
 */
final class KeeperRules implements Model<KeeperRules.State> {
  /** The rules that a search can go without, to show that each is needed. */
  enum Rule {
    /** A commit needs a log keeper's acknowledgement, as it does any member's. */
    KEEPER_ACKS,
    /** A log keeper on the primary's host does not join. */
    JOINS_FROM_ANOTHER_HOST,
    /** The node on a member's host takes over only with another log keeper. */
    LEAVES_A_PRIMARY_ON_ITS_HOST,
    /** Its log starts at the commit point, which the members that it replaces have reached. */
    STARTS_AT_THE_COMMIT_POINT,
    /** One that was a member before catches up, and keeps its earlier entries. */
    RETURNS_WITH_ITS_LOG,
    /** It deletes its log only once members on two machines have the state. */
    KEEPS_UNTIL_TWO_COPIES,
    /** A full log refuses writes, and never makes room. */
    FULL_LOG_REFUSES,
    /** A node that the primary's damaged log cannot bring up to date takes a copy before it drops its own. */
    KEEPS_ITS_LOG_UNTIL_THE_COPY,
    /** The end of a log that cannot be read stays on the disk, and counts again once it can be. */
    SETS_AN_UNREAD_END_ASIDE
  }

  /** Holders 0 to 2 are nodes. Holder 3 is a log keeper on node 0's host, and 4 and 5 have their own. */
  private static final int NODES = 3;

  private static final int HOLDERS = 6;
  private static final int ENTRIES_IN_A_FULL_LOG = 2;

  /** One history is enough: a write that is cut was never acknowledged, and is logged anew. */
  static final class State {
    /** A holder's state has the writes through this one, and its log those after the base. */
    int[] stateEnd = new int[HOLDERS];

    int[] base = new int[HOLDERS];
    int[] end = new int[HOLDERS];
    int members = Sets.only(NODES) - 1;

    /** The node that leads, or -1. */
    int primary;

    int committed;
    int faults;

    /** The writes through this one were acknowledged by all three nodes. */
    int committedByThree;

    int badSectors;
    String brokenPromise = "";

    State copy() {
      State copy = new State();
      copy.stateEnd = stateEnd.clone();
      copy.base = base.clone();
      copy.end = end.clone();
      copy.members = members;
      copy.primary = primary;
      copy.committed = committed;
      copy.faults = faults;
      copy.committedByThree = committedByThree;
      copy.badSectors = badSectors;
      return copy;
    }

    boolean isWhole(int holder) {
      return holder < NODES && stateEnd[holder] >= base[holder];
    }

    boolean holds(int holder, int write) {
      return write <= stateEnd[holder] || (base[holder] < write && write <= end[holder]);
    }

    void erase(int holder) {
      stateEnd[holder] = base[holder] = end[holder] = 0;
    }
  }

  private final int writes;
  private final int faults;
  private final int sectors;
  private final Set<Rule> rules;

  KeeperRules(int writes, int faults, int sectors, Set<Rule> rules) {
    this.sectors = sectors;
    this.writes = writes;
    this.faults = faults;
    this.rules = rules;
  }

  @Override
  public State initial() {
    return new State();
  }

  @Override
  public void steps(State state, Steps<State> taken) {
    Steps<State> steps = (next, text, a, b) -> taken.take(judge(next), text, a, b);
    for (int holder = 0; holder < HOLDERS; holder++) {
      loseHost(state, holder, steps);
      takeOver(state, holder, steps);
      release(state, holder, steps);
      if (state.primary >= 0 && holder != state.primary) {
        follow(state, holder, steps);
        standIn(state, holder, steps);
        missTheEnd(state, holder, steps);
      }
    }
    if (state.primary >= 0) {
      write(state, steps);
      commit(state, steps);
      damageTheLog(state, steps);
    }
  }

  /** The primary's state has that write, so its disk still holds it. But nobody can catch up past it. */
  private void damageTheLog(State state, Steps<State> steps) {
    for (int write = state.base[state.primary] + 1; write <= state.committed && state.badSectors < sectors; write++) {
      State next = state.copy();
      next.badSectors++;
      next.base[state.primary] = write;
      steps.take(next, "write T is damaged in the primary's log", write);
    }
  }

  /** The managers allow it only beside two whole members. The error passes later. */
  private void missTheEnd(State state, int node, Steps<State> steps) {
    if (node < NODES && state.members == Sets.only(NODES) - 1 && state.end[node] > state.base[node] && state.badSectors < sectors) {
      State next = state.copy();
      next.badSectors++;
      next.members = Sets.without(state.members, node);
      if (!rules.contains(Rule.SETS_AN_UNREAD_END_ASIDE)) {
        next.stateEnd[node] = Math.min(next.stateEnd[node], --next.end[node]);
      }
      steps.take(next, "N starts, and cannot read the end of its log", node);
    }
  }

  private static int hostOf(int holder) {
    return holder == NODES ? 0 : holder;
  }

  private void write(State state, Steps<State> steps) {
    if (state.end[state.primary] < writes) {
      State next = state.copy();
      next.stateEnd[state.primary] = ++next.end[state.primary];
      steps.take(next, "the primary logs write T", next.end[state.primary]);
    }
  }

  private void follow(State state, int holder, Steps<State> steps) {
    if (!Sets.has(state.members, holder)) {
      return;
    }
    if (state.end[holder] < state.end[state.primary]) {
      State next = state.copy();
      if (logThrough(next, holder, state.end[holder] + 1)) {
        steps.take(next, "N logs write T", holder, next.end[holder]);
      }
    }
    if (holder < NODES && !state.isWhole(holder)) {
      State next = state.copy();
      next.stateEnd[holder] = next.end[holder];
      steps.take(next, "N has fetched the state", holder);
    }
  }

  /** Returns false if there is no room for that. */
  private boolean logThrough(State state, int holder, int write) {
    state.stateEnd[holder] = state.isWhole(holder) ? write : state.stateEnd[holder];
    state.end[holder] = write;
    if (holder >= NODES && write - state.base[holder] > ENTRIES_IN_A_FULL_LOG) {
      state.base[holder] = write - ENTRIES_IN_A_FULL_LOG;
      return !rules.contains(Rule.FULL_LOG_REFUSES);
    }
    return true;
  }

  private void commit(State state, Steps<State> steps) {
    int through = state.end[state.primary];
    boolean hasSecond = false;
    for (int holder = 0; holder < HOLDERS; holder++) {
      if (Sets.has(state.members, holder) && holder != state.primary) {
        boolean isAwaited = holder < NODES || rules.contains(Rule.KEEPER_ACKS);
        through = isAwaited ? Math.min(through, state.end[holder]) : through;
        hasSecond = true;
      }
    }
    if (hasSecond && Sets.has(state.members, state.primary) && through > state.committed) {
      State next = state.copy();
      next.committed = through;
      if (sectors > 0 && state.members == Sets.only(NODES) - 1 && state.committedByThree == state.committed) {
        next.committedByThree = through;
      }
      if (hostsWith(next, through) < 2) {
        next.brokenPromise = "a write is acknowledged on one disk";
      }
      steps.take(next, "write T is acknowledged", through);
    }
  }

  /** The primary gives up every other member for this one, as if they had all fallen silent. */
  private void standIn(State state, int holder, Steps<State> steps) {
    boolean isKeeper = holder >= NODES;
    if (isKeeper && hostOf(holder) == state.primary && rules.contains(Rule.JOINS_FROM_ANOTHER_HOST)) {
      return;
    }
    State next = state.copy();
    next.members = Sets.only(state.primary) | Sets.only(holder);
    boolean hasEntries = state.end[holder] > state.base[holder];
    if (Sets.has(state.members, holder)) {
      steps.take(next, "only N stays beside the primary", holder);
      return;
    }
    boolean connects = state.end[holder] >= state.base[state.primary];
    if (!connects && !isKeeper && hasEntries) {
      State anew = next.copy();
      anew.base[holder] = anew.end[holder] = state.committed;
      if (rules.contains(Rule.KEEPS_ITS_LOG_UNTIL_THE_COPY)) {
        anew.stateEnd[holder] = state.committed;
      }
      steps.take(anew, "N cannot catch up, starts a log after write T, and replaces the others", holder, state.committed);
    }
    if (connects && (hasEntries || !isKeeper)) {
      State caughtUp = next.copy();
      if (logThrough(caughtUp, holder, state.committed)) {
        steps.take(caughtUp, "N catches up, and replaces the other members", holder);
      }
    }
    if (!hasEntries || (isKeeper && !rules.contains(Rule.RETURNS_WITH_ITS_LOG))) {
      boolean atCommit = !isKeeper || rules.contains(Rule.STARTS_AT_THE_COMMIT_POINT);
      next.base[holder] = next.end[holder] = atCommit ? state.committed : state.end[state.primary];
      steps.take(next, "N starts a log after write T, and replaces the others", holder, next.end[holder]);
    }
  }

  private void release(State state, int holder, Steps<State> steps) {
    int copies = 0;
    for (int node = 0; node < NODES; node++) {
      copies += Sets.has(state.members, node) && state.isWhole(node) ? 1 : 0;
    }
    if (holder >= NODES
        && !Sets.has(state.members, holder)
        && (copies >= 2 || !rules.contains(Rule.KEEPS_UNTIL_TWO_COPIES))) {
      State next = state.copy();
      next.erase(holder);
      steps.take(next, "N deletes its log", holder);
    }
  }

  private void loseHost(State state, int host, Steps<State> steps) {
    if (state.faults >= faults || hostOf(host) != host) {
      return;
    }
    State next = state.copy();
    next.faults++;
    for (int holder = 0; holder < HOLDERS; holder++) {
      if (hostOf(holder) == host) {
        next.erase(holder);
        next.members = Sets.without(next.members, holder);
      }
    }
    next.primary = state.primary == host ? -1 : state.primary;
    steps.take(next, "the disk of N is lost", host);
  }

  /** A node goes on if its state, and the logs that join on to it, lead to a member's end. */
  private void takeOver(State state, int node, Steps<State> steps) {
    for (int member = 0; member < HOLDERS; member++) {
      int end = state.end[member];
      if (node < NODES
          && node != state.primary
          && Sets.has(state.members, member)
          && reach(state, node) >= end) {
        State next = state.copy();
        next.primary = node;
        next.members |= Sets.only(node);
        next.stateEnd[node] = next.end[node] = end;
        next.base[node] = 0;
        for (int other = 0; other < HOLDERS; other++) {
          next.end[other] = Math.min(next.end[other], end);
          next.base[other] = Math.min(next.base[other], end);
          next.stateEnd[other] = Math.min(next.stateEnd[other], end);
        }
        if (node == 0 && rules.contains(Rule.LEAVES_A_PRIMARY_ON_ITS_HOST)) {
          next.members = Sets.without(next.members, NODES);
        }
        if (end < state.committed) {
          next.brokenPromise = "a takeover loses a write";
        }
        steps.take(next, "N takes over, with the log of N", node, member);
      }
    }
  }

  /** How far that node's state can be brought with every log. */
  private static int reach(State state, int node) {
    int reach = state.stateEnd[node];
    for (int round = 0; round < HOLDERS; round++) {
      for (int holder = 0; holder < HOLDERS; holder++) {
        reach = state.base[holder] <= reach ? Math.max(reach, state.end[holder]) : reach;
      }
    }
    return reach;
  }

  private static int hostsWith(State state, int write) {
    int hosts = 0;
    for (int holder = 0; holder < HOLDERS; holder++) {
      hosts |= state.holds(holder, write) ? Sets.only(hostOf(holder)) : 0;
    }
    return Sets.size(hosts);
  }

  /** Every loss of a disk may take one copy of a write, and nothing else takes the last two. */
  private static State judge(State state) {
    boolean isEachOnADisk = true;
    for (int write = 1; write <= state.committed; write++) {
      isEachOnADisk &= hostsWith(state, write) > 0;
      if (hostsWith(state, write) < 2 - state.faults && state.brokenPromise.isEmpty()) {
        state.brokenPromise = "one fault can destroy a write";
      } else if (write <= state.committedByThree && hostsWith(state, write) < NODES - state.faults) {
        state.brokenPromise = "a sound disk has given up a write that it acknowledged";
      }
    }
    int best = 0;
    for (int node = 0; node < NODES; node++) {
      best = Math.max(best, reach(state, node));
    }
    if (isEachOnADisk && best < state.committed) {
      state.brokenPromise = "every write is on some disk, yet no copy leads to the last";
    }
    return state;
  }

  @Override
  public String brokenPromise(State state) {
    return state.brokenPromise;
  }

  @Override
  public long fingerprint(State state) {
    long hash = Model.hash(state.brokenPromise.length(), state.members, state.primary + 1, state.committed, state.faults);
    hash = Model.hash(hash, state.committedByThree, state.badSectors, 0, 0);
    for (int holder = 0; holder < HOLDERS; holder++) {
      hash = Model.hash(hash, state.stateEnd[holder], state.base[holder], state.end[holder], 0);
    }
    return hash;
  }
}
