import java.util.Arrays;
import java.util.Set;

/**
 * Partitions move between streams. A stream's partitions never change: in a <em>regrouping</em>
 * some streams with the same members end, and others begin where those ended. That divides, merges
 * and moves. Within one stream the steps are coarse, since the other models check them.
 */
final class StreamRules implements Model<Fleet> {
  /** The rules that a search can go without, to show that each is needed. */
  enum Rule {
    /** Only a primary that has committed in its own term knows where its stream may end. */
    END_IN_OWN_TERM,
    /** It commits nothing once it has proposed the end. */
    STOP_AT_END,
    /** The managers refuse a regrouping if the version of any parent has changed. */
    EVERY_PARENT_UNCHANGED,
    /** All parents have the same members. */
    SAME_MEMBERS,
    /** Restored managers regroup nothing until they have heard every node. */
    HEAR_BEFORE_REGROUPING,
    /** A node refuses a version below one that it has heard of for any of the partitions. */
    FENCE_BY_PARTITION,
    /** A node that stores one child of a regrouping stores them all, in the same sync. */
    STORE_ALL_CHILDREN,
    /** It drops what a parent's log holds beyond the end. */
    CUT_AT_END,
    /** It has a child's state only if its rows and the parents' logs lead to the base. */
    REACH_BASE,
    /** Rows that go on beyond the base, but not by the child's log, are of another history. */
    NOTHING_BESIDE_BASE,
    /** It keeps a parent's log until the rows hold all of it. */
    KEEP_PARENT_LOG,
    /** The rows stay when that log goes. */
    ROWS_OUTLIVE_PARENT,
    /** A recovery keeps the stream's partitions, whatever stream the disk remembers. */
    RECOVER_KEEPS_PARTITIONS,
    /** It uses what a disk holds of them under earlier streams. */
    RECOVER_READS_PARENTS,
    /**
     * A rebuild gives a partition to the highest version that lists it, not the youngest stream.
     */
    HIGHEST_VERSION_OWNS,
    /** A stream goes on only if that gives it all of its partitions. */
    ALL_OR_NONE,
    /** The partitions that are left over get a stream that waits for an operator. */
    LEFTOVERS_WAIT,
    /** A stream that has ended on a disk is neither claimed nor vouched for by that disk. */
    ENDED_CLAIMS_NOTHING
  }

  private final StreamBounds bounds;
  private final Set<Rule> rules;
  private final StreamDisks disks;
  private final StreamFaults faults;

  StreamRules(StreamBounds bounds, Set<Rule> rules) {
    this.bounds = bounds;
    this.rules = rules;
    disks = new StreamDisks(rules);
    faults = new StreamFaults(bounds, rules, disks);
  }

  @Override
  public Fleet initial() {
    Fleet state = new Fleet();
    Arrays.setAll(state.disks, node -> new Fleet.Disk());
    Fleet.Config first = Fleet.Config.of(++state.lastVersion, Sets.only(bounds.members()) - 1);
    int shared = bounds.partitions() - bounds.streams();
    for (int stream = 0; stream < bounds.streams(); stream++) {
      int partitions = stream == 0 ? Sets.only(shared + 1) - 1 : Sets.only(shared + stream);
      state.begin(new Fleet.Stream(partitions, 0, 0, 0, first));
      commit(state, followAll(state, openTerm(state, stream, 0), first.members()));
    }
    return state;
  }

  @Override
  public void steps(Fleet now, Steps<Fleet> taken) {
    Steps<Fleet> steps =
        (next, text, a, b) -> {
          StreamJudge.judge(next, bounds.partitions(), disks);
          taken.take(tidy(next), text, a, b);
        };
    for (int stream = 0; stream < now.streams.size(); stream++) {
      if (now.managers.config(stream) != null) {
        appoint(now, stream, steps);
        takeOver(now, stream, steps);
      }
      disks.steps(now, stream, steps);
    }
    for (int term = 0; term < now.terms.length; term++) {
      lead(now, term, steps);
      changeMembers(now, term, steps);
    }
    int awaited = rules.contains(Rule.HEAR_BEFORE_REGROUPING) ? Fleet.EVERYONE : 0;
    if (mayDecide(now, StreamBounds.Event.REGROUP, awaited)) {
      for (int terms = 1; terms < Sets.only(now.terms.length); terms++) {
        regroup(now, terms, steps);
      }
    }
    faults.steps(now, steps);
  }

  /** Nobody follows a term that can commit nothing more, which makes the search smaller. */
  private Fleet tidy(Fleet state) {
    for (int index = 0; index < state.terms.length; index++) {
      Fleet.Term term = state.terms[index];
      int stoppers = term.config.members() & ~term.acks & term.gone;
      boolean isStopped =
          term.hasStopped
              ? rules.contains(Rule.STOP_AT_END)
              : stoppers != 0 && !state.isCurrent(term);
      if (isStopped && term.gone != Fleet.EVERYONE) {
        state.changeTerm(index).gone = Fleet.EVERYONE;
        state.terms[index].acks = 0;
      }
    }
    return state;
  }

  private boolean mayDecide(Fleet now, StreamBounds.Event event, int nodes) {
    return bounds.allow(now, event) && (nodes & now.unheard) == 0;
  }

  private void appoint(Fleet now, int stream, Steps<Fleet> steps) {
    Fleet.Config old = now.managers.config(stream);
    if (old.members() != 0 && mayDecide(now, StreamBounds.Event.APPOINT, old.members())) {
      Fleet next = now.copy();
      int version = ++next.lastVersion;
      next.decisions++;
      next.managers =
          now.managers.with(
              stream, new Fleet.Config(version, version, old.members(), old.doubted(), old.lost()));
      steps.take(next, "the managers appoint a primary for stream T", stream);
    }
  }

  /**
   * Rule 4 in one step: it hears one sure member or all, and goes on from any that has the state.
   */
  private void takeOver(Fleet now, int stream, Steps<Fleet> steps) {
    Fleet.Config config = now.managers.config(stream);
    if ((config.members() & now.unheard) != 0
        || Arrays.stream(now.terms)
            .anyMatch(term -> term.stream == stream && term.config.term() >= config.term())) {
      return;
    }
    for (int host = 0; host < Fleet.NODES; host++) {
      boolean isSure = !Sets.has(config.doubted() | config.lost(), host);
      int heard = isSure ? Sets.only(host) : config.members();
      if (!Sets.has(config.members(), host) || (heard & config.lost()) != 0) {
        continue;
      }
      Fleet next = now.copy();
      Fleet.Log best = null;
      for (int node = 0; node < Fleet.NODES && next != null; node++) {
        if (Sets.has(heard, node) && !disks.store(next, node, stream, config)) {
          next = null;
        } else if (Sets.has(heard, node)) {
          best = StreamDisks.better(best, next.disks[node].log(stream));
        }
      }
      if (next != null && disks.hasState(next, host, stream)) {
        int history = disks.beforeLog(next, host, stream) | best.writes();
        StreamJudge.onOpening(next, openTerm(next, stream, history));
        steps.take(next, "N takes stream T over", host, stream);
      }
    }
  }

  private static int openTerm(Fleet state, int stream, int history) {
    Fleet.Term term = new Fleet.Term();
    term.stream = stream;
    term.config = state.managers.config(stream);
    term.history = history;
    term.committed = state.stream(stream).base();
    term.gone = term.config.lost();
    state.terms = Arrays.copyOf(state.terms, state.terms.length + 1);
    state.terms[state.terms.length - 1] = term;
    return state.terms.length - 1;
  }

  private void lead(Fleet now, int index, Steps<Fleet> steps) {
    Fleet.Term term = now.terms[index];
    int members = term.config.members();
    for (int node = 0; node < Fleet.NODES; node++) {
      if (Sets.has(members & ~term.acks & ~term.gone, node)) {
        Fleet next = now.copy();
        if (disks.follow(next, node, next.changeTerm(index))) {
          steps.take(next, "N syncs and acknowledges stream T", node, term.stream);
        }
      }
    }
    if (term.hasStopped && rules.contains(Rule.STOP_AT_END)) {
      return;
    }
    for (int partition = 0; partition < bounds.partitions(); partition++) {
      if (Sets.size(now.written) < bounds.writes()
          && Sets.has(now.stream(term.stream).partitions(), partition)) {
        Fleet next = now.copy();
        int write = Sets.only(4 * partition + Sets.size(now.written));
        next.written |= write;
        next.changeTerm(index).history |= write;
        next.terms[index].acks = 0;
        steps.take(next, "stream T logs a write to partition T", term.stream, partition);
      }
    }
    if (Sets.hasAll(term.acks, members)) {
      steps.take(commit(now.copy(), index), "stream T commits", term.stream);
    }
  }

  private static Fleet commit(Fleet state, int index) {
    Fleet.Term term = state.changeTerm(index);
    term.committed = term.history;
    term.hasCommitted = true;
    StreamJudge.onCommit(state, term);
    return state;
  }

  /** Returns the term, or -1 if one of the nodes refuses it. */
  private int followAll(Fleet state, int index, int nodes) {
    for (int node = 0; node < Fleet.NODES; node++) {
      if (Sets.has(nodes, node) && !disks.follow(state, node, state.changeTerm(index))) {
        return -1;
      }
    }
    return index;
  }

  /** Rule 6 in one step: all who stay or leave store the version, and the new members commit. */
  private void changeMembers(Fleet now, int index, Steps<Fleet> steps) {
    Fleet.Term term = now.terms[index];
    if (term.hasStopped || !now.isCurrent(term) || Sets.hasAll(term.gone, term.config.members())) {
      return;
    }
    Fleet.Config old = now.managers.config(term.stream);
    for (int members = 1; members <= Fleet.EVERYONE; members++) {
      if ((members == old.members() && old.isWhole())
          || !mayDecide(now, StreamBounds.Event.MEMBERS, members | old.members())) {
        continue;
      }
      Fleet next = now.copy();
      Fleet.Config config = new Fleet.Config(++next.lastVersion, old.term(), members, 0, 0);
      next.decisions++;
      next.managers = now.managers.with(term.stream, config);
      next.changeTerm(index).config = config;
      next.terms[index].gone &= ~members;
      for (int node = 0; node < Fleet.NODES; node++) {
        if (Sets.has(old.members() & ~members & ~term.gone, node)) {
          disks.store(next, node, term.stream, config);
        }
      }
      if (followAll(next, index, members) >= 0) {
        steps.take(commit(next, index), "stream T gets the members S", term.stream, members);
      }
    }
  }

  /**
   * Those terms propose to end at their commit points, and the managers begin one or two streams. A
   * proposal that is late or refused is no step of its own, since any term may pause for ever.
   */
  private void regroup(Fleet now, int terms, Steps<Fleet> steps) {
    int parents = 0;
    int partitions = 0;
    int base = 0;
    int members = 0;
    for (int index = 0; index < now.terms.length; index++) {
      if (!Sets.has(terms, index)) {
        continue;
      }
      Fleet.Term term = now.terms[index];
      Fleet.Config config = now.managers.config(term.stream);
      boolean isCompared = parents == 0 || rules.contains(Rule.EVERY_PARENT_UNCHANGED);
      if ((!term.hasCommitted && rules.contains(Rule.END_IN_OWN_TERM))
          || config == null
          || !config.isWhole()
          || Sets.has(parents, term.stream)
          || (isCompared && !now.isCurrent(term))
          || (parents != 0 && config.members() != members && rules.contains(Rule.SAME_MEMBERS))) {
        return;
      }
      parents |= Sets.only(term.stream);
      partitions |= now.stream(term.stream).partitions();
      base |= term.committed;
      members = config.members();
    }
    for (int first = 1; first <= partitions; first++) {
      int second = partitions & ~first;
      if (Sets.hasAll(partitions, first)
          && first > second
          && (second != 0 || Sets.size(parents) > 1)) {
        Fleet next = now.copy();
        Fleet.Config config = Fleet.Config.of(++next.lastVersion, members);
        next.decisions++;
        for (int parent = 0; parent < now.streams.size(); parent++) {
          next.managers =
              Sets.has(parents, parent) ? next.managers.with(parent, null) : next.managers;
        }
        for (int index = 0; index < now.terms.length; index++) {
          next.changeTerm(index).hasStopped |= Sets.has(terms, index);
        }
        int siblings = (second == 0 ? 1 : 3) << now.streams.size();
        for (int own : second == 0 ? new int[] {first} : new int[] {first, second}) {
          next.begin(new Fleet.Stream(own, base & Fleet.writesOf(own), parents, siblings, config));
        }
        String text =
            second == 0 ? "the managers merge into stream T" : "the managers begin streams T and T";
        steps.take(next, text, now.streams.size(), now.streams.size() + 1);
      }
    }
  }

  @Override
  public String brokenPromise(Fleet state) {
    return state.brokenPromise;
  }

  @Override
  public long fingerprint(Fleet state) {
    return state.fingerprint();
  }
}
