import java.util.Arrays;
import java.util.Set;

/**
 * Raft among managers whose disks may be restored from images, or copied while they run. The seats
 * never change.
 */
final class GroupRules implements Model<Group> {
  /** The rules that a search can go without, to show that each is needed. */
  enum Rule {
    /** Not a rule but an assumption: of those who elected a leader, one has no fault. */
    TERMS_ARE_REMEMBERED,
    /** A majority elects only if its voters are sure. Otherwise everybody must vote. */
    SURE_VOTES,
    /** A doubted vote counts only from a boot that the candidate knew when it stood. */
    BOOTS_KNOWN_FIRST,
    /** A leader does not count the acknowledgements of a doubted manager. */
    SURE_ACKS,
    /** A vote in an election by everybody admits only the boot that cast it. */
    BOOT_THAT_VOTED,
    /** A doubted manager becomes sure by holding an entry that was logged after its boot. */
    ENTRY_AFTER_BOOT,
    /** That entry must have been committed. */
    ENTRY_COMMITTED,
    /** A vote counts only from the incarnation that the candidate's log names for that seat. */
    NAMED_VOTES,
    /** The same for an acknowledgement, by the leader's log. */
    NAMED_ACKS,
    /** A term that sure voters cannot open begins only once everybody has stored its opening. */
    EVERYBODY_OPENS
  }

  /** How far to search. Decisions are the entries other than those that open a term. */
  record Bounds(int managers, int terms, int decisions, int faults) {}

  private final Bounds bounds;
  private final Set<Rule> rules;
  private final int everybody;
  private final int twin;

  GroupRules(Bounds bounds, Set<Rule> rules) {
    this.bounds = bounds;
    this.rules = rules;
    this.everybody = Sets.only(bounds.managers()) - 1;
    this.twin = bounds.managers();
  }

  @Override
  public Group initial() {
    Group state = new Group(bounds.managers(), bounds.terms());
    Arrays.setAll(state.managers, manager -> new Group.Manager());
    Arrays.setAll(state.terms, term -> new Group.Term());
    for (Group.Manager manager : Arrays.copyOf(state.managers, twin)) {
      manager.hasVoted = true;
      manager.end = manager.incarnation = Entries.entry(0, 1);
      manager.namedBy = Sets.only(manager.end);
    }
    state.terms[0].namings = everybody << 8;
    state.terms[0].leader = Sets.only(0);
    state.terms[0].length = state.terms[0].committed = 1;
    return state;
  }

  @Override
  public void steps(Group state, Steps<Group> taken) {
    Steps<Group> steps = (next, text, a, b) -> taken.take(tidy(next), text, a, b);
    for (int manager = 0; manager < running(state); manager++) {
      diskFails(state, manager, steps);
      stand(state, manager, steps);
      if (state.managers[manager].votes != 0) {
        gatherVotes(state, manager, steps);
        win(state, manager, steps);
      }
    }
    // Only a later term could lose what the last one does.
    for (int term = 0; term + 1 < bounds.terms(); term++) {
      if (state.terms[term].length > 0) {
        lead(state, term, steps);
        for (int manager = 0; manager < running(state); manager++) {
          follow(state, manager, term, steps);
          becomeSure(state, manager, term, steps);
        }
      }
    }
  }

  /** A write-off also stands for a new disk, which has no vote until it is seated again. */
  private void diskFails(Group state, int manager, Steps<Group> steps) {
    if (state.faults >= bounds.faults()) {
      return;
    }
    Group writtenOff = fault(state, manager);
    writtenOff.writtenOff |= state.seatsOf(Sets.only(manager));
    steps.take(writtenOff, "N is written off, but keeps running", manager);
    for (int term = 0; term + 1 < bounds.terms(); term++) {
      for (int place = 1; place <= state.terms[term].length; place++) {
        int end = Entries.entry(term, place);
        Group next = restore(fault(state, manager), manager, end);
        steps.take(next, "N is restored from an image that ends at E", manager, end);
        if (state.copied == 0) {
          startCopy(state, manager, end, steps);
        }
      }
    }
  }

  private void startCopy(Group state, int manager, int end, Steps<Group> steps) {
    Group next = fault(state, manager);
    next.copied = Sets.only(manager);
    String text = "the last process starts on a copy of N that ends at E";
    steps.take(restore(next, twin, end), text, manager, end);
  }

  private int running(Group state) {
    return state.copied == 0 ? twin : twin + 1;
  }

  /** Whether the process is sure, in the eyes of one that has that log. */
  private boolean counts(Group state, int process, int log, Rule naming) {
    int incarnation = state.managers[process].incarnation;
    return rules.contains(naming) ? incarnation == state.lastNaming(log, process) : incarnation != 0;
  }

  /** Has the term's last entry name that process. */
  private static void name(Group state, int term, int process) {
    Group.Term led = state.terms[term];
    led.namings |= state.seatsOf(Sets.only(process)) << 8 * led.length;
    state.managers[process].namedBy |= Sets.only(Entries.entry(term, led.length));
  }

  private Group fault(Group state, int manager) {
    Group next = state.copy();
    next.faults += bounds.faults() == Model.ANY ? 0 : 1;
    next.managers[manager].owed = 0;
    for (Group.Term term : next.terms) {
      term.electors = Sets.without(term.electors, manager);
      term.spoiled |= Sets.only(manager);
    }
    return next;
  }

  private Group restore(Group state, int manager, int end) {
    Group.Manager restored = state.managers[manager];
    enter(state, manager, Entries.termOf(end));
    restored.end = end;
    restored.incarnation = 0;
    restored.namedBy &= rules.contains(Rule.ENTRY_AFTER_BOOT) ? 0 : ~0;
    int otherBoots = rules.contains(Rule.BOOT_THAT_VOTED) ? ~Sets.only(manager) : ~0;
    for (Group.Manager candidate : state.managers) {
      candidate.votingBoots &= otherBoots;
      candidate.knownBoots &= rules.contains(Rule.BOOTS_KNOWN_FIRST) ? ~Sets.only(manager) : ~0;
    }
    for (int term = 0; term < bounds.terms(); term++) {
      state.terms[term].admitted &= otherBoots;
    }
    return state;
  }

  /** The manager neither leads nor stands any more, and has not voted in the given term. */
  private static void enter(Group state, int manager, int term) {
    Group.Manager entering = state.managers[manager];
    entering.term = term;
    entering.hasVoted = false;
    entering.votes = entering.sureVotes = entering.votingBoots = entering.knownBoots = 0;
    for (Group.Term led : state.terms) {
      led.leader = Sets.without(led.leader, manager);
    }
  }

  private void stand(Group state, int manager, Steps<Group> steps) {
    for (int term = state.managers[manager].term + 1; term < bounds.terms(); term++) {
      Group next = state.copy();
      enter(next, manager, term);
      next.managers[manager].knownBoots = Sets.only(running(state)) - 1;
      steps.take(vote(next, manager, manager), "N stands in term T", manager, term);
    }
  }

  private void gatherVotes(Group state, int candidate, Steps<Group> steps) {
    Group.Manager asking = state.managers[candidate];
    for (int voter = 0; voter < running(state); voter++) {
      Group.Manager asked = state.managers[voter];
      boolean isFree = asked.term < asking.term || (asked.term == asking.term && !asked.hasVoted);
      boolean counts =
          (state.seatsOf(asking.votes) & state.seatsOf(Sets.only(voter) & ~asking.votes)) == 0
              && (asked.incarnation != 0 || Sets.has(asking.knownBoots, voter));
      if (isFree && counts && asked.end <= asking.end) {
        Group next = state.copy();
        enter(next, voter, asking.term);
        steps.take(vote(next, voter, candidate), "N votes for N", voter, candidate);
      }
    }
  }

  private Group vote(Group state, int voter, int candidate) {
    int log = state.log(state.managers[candidate].end);
    boolean isSure = counts(state, voter, log, Rule.NAMED_VOTES) || !rules.contains(Rule.SURE_VOTES);
    state.managers[voter].hasVoted = true;
    state.managers[candidate].votes |= Sets.only(voter);
    state.managers[candidate].votingBoots |= Sets.only(voter);
    state.managers[candidate].sureVotes &= ~Sets.only(voter);
    state.managers[candidate].sureVotes |= isSure ? Sets.only(voter) : 0;
    return state;
  }

  private void win(Group state, int candidate, Steps<Group> steps) {
    Group.Manager winner = state.managers[candidate];
    int remaining = everybody & ~state.writtenOff;
    boolean isByEverybody =
        Sets.hasAll(state.seatsOf(winner.votes), remaining) && isMajority(remaining);
    if (!isByEverybody && !isMajority(winner.sureVotes)) {
      return;
    }
    Group next = state.copy();
    Group.Term term = next.terms[winner.term];
    int electors = winner.votingBoots & remaining & ~state.copied;
    if (rules.contains(Rule.TERMS_ARE_REMEMBERED)
        && isAnElectionForgotten(state, winner, electors)) {
      return;
    }
    if (term.length > 0) {
      next.brokenPromise = "a term has two leaders";
    }
    term.leader = Sets.only(candidate);
    term.parent = winner.end;
    term.length = 1;
    term.admitted = isByEverybody ? winner.votingBoots : 0;
    term.everybody = isByEverybody ? remaining : 0;
    term.electors = electors;
    for (int voter = 0; voter < running(state); voter++) {
      if ((voter == candidate || Sets.has(isByEverybody ? winner.votes : 0, voter))
          && !Sets.has(winner.sureVotes, voter)) {
        name(next, winner.term, voter);
        next.managers[voter].namedBy &=
            Sets.has(winner.votingBoots, voter) ? ~0 : state.managers[voter].namedBy;
      }
    }
    Group.Manager leader = next.managers[candidate];
    leader.votes = leader.sureVotes = leader.votingBoots = leader.knownBoots = 0;
    steps.take(next, "N wins term T", candidate, winner.term);
  }

  /** Whether all who elected this leader, or one of no lower term, have had a fault since. */
  private boolean isAnElectionForgotten(Group state, Group.Manager winner, int electors) {
    return electors == 0
        || Arrays.stream(state.terms, winner.term, bounds.terms())
            .anyMatch(term -> term.length > 0 && term.electors == 0);
  }

  private void lead(Group state, int term, Steps<Group> steps) {
    Group.Term led = state.terms[term];
    if (led.leader == 0) {
      return;
    }
    if (state.decisions < bounds.decisions() && led.length < Entries.MOST_IN_A_TERM) {
      Group next = state.copy();
      next.decisions++;
      steps.take(next, "the leader logs E", Entries.entry(term, ++next.terms[term].length));
      for (int manager = 0; manager < running(state); manager++) {
        if (!counts(state, manager, state.logOfTerm(term), Rule.NAMED_ACKS)) {
          Group naming = next.copy();
          name(naming, term, manager);
          int entry = Entries.entry(term, led.length + 1);
          steps.take(naming, "the leader logs E, which names N", entry, manager);
        }
      }
    }
    int place = led.committed + 1;
    int holders = 0;
    for (int manager = 0; manager < running(state); manager++) {
      boolean holds = Group.countOf(state.managers[manager].acks, term) >= place;
      holders |= holds ? Sets.only(manager) : 0;
    }
    int opened = state.seatsOf(led.opened);
    boolean opens =
        rules.contains(Rule.EVERYBODY_OPENS)
            ? opened != 0 && Sets.hasAll(opened, led.everybody)
            : isMajority(opened);
    if (opens || isMajority(state.seatsOf(holders))) {
      int intact = everybody & ~led.spoiled & ~state.writtenOff & ~state.copied;
      Group next = state.copy();
      next.terms[term].committed = place;
      for (int manager = 0; manager < running(state); manager++) {
        if (Sets.has((holders | led.opened) & intact, manager)) {
          next.managers[manager].owed |= Sets.only(Entries.entry(term, place));
        }
      }
      steps.take(next, "E is committed by S", Entries.entry(term, place), holders);
    }
  }

  private void follow(Group state, int manager, int term, Steps<Group> steps) {
    Group.Manager before = state.managers[manager];
    int log = state.logOfTerm(term);
    int common = Sets.last(state.log(before.end) & log);
    for (int end = common; end <= Sets.last(log) && before.term <= term; end++) {
      if (!Sets.has(log, end)) {
        continue;
      }
      Group next = state.copy();
      Group.Manager follower = next.managers[manager];
      if (!Sets.has(state.terms[term].leader, manager)) {
        enter(next, manager, term);
        follower.hasVoted = before.term == term && before.hasVoted;
      }
      follower.end = end;
      boolean counts =
          counts(state, manager, log, Rule.NAMED_ACKS)
              || !rules.contains(Rule.SURE_ACKS);
      int ack = counts && Entries.termOf(end) == term ? Entries.placeOf(end) : 0;
      follower.acks = Group.withCount(follower.acks, term, ack);
      if (Entries.termOf(end) == term) {
        next.terms[term].opened |= state.terms[term].admitted & Sets.only(manager);
      }
      if (!Sets.has(state.terms[term].opened, manager)) {
        next.terms[term].spoiled = Sets.without(next.terms[term].spoiled, manager);
      }
      steps.take(next, "N syncs and acknowledges through E", manager, end);
    }
  }

  private void becomeSure(Group state, int manager, int term, Steps<Group> steps) {
    Group.Manager doubted = state.managers[manager];
    Group.Term led = state.terms[term];
    int last = rules.contains(Rule.ENTRY_COMMITTED) ? led.committed : led.length;
    int entry = state.lastNaming(state.log(doubted.end), manager);
    if (doubted.incarnation != entry
        && Sets.has(doubted.namedBy & Entries.first(term, last), entry)) {
      Group next = state.copy();
      next.managers[manager].incarnation = entry;
      steps.take(next, "N becomes sure by E", manager, entry);
    }
  }

  private boolean isMajority(int managers) {
    return 2 * Sets.size(managers) > bounds.managers();
  }

  /** Clears what no later step can read, so that like states are equal. */
  private Group tidy(Group state) {
    for (int term = 0; term < bounds.terms(); term++) {
      Group.Term led = state.terms[term];
      if (led.leader == 0 || led.committed > 0) {
        led.everybody = led.admitted = led.opened = 0;
      }
      for (int manager = 0; manager < running(state); manager++) {
        Group.Manager follower = state.managers[manager];
        if (led.leader == 0 || Group.countOf(follower.acks, term) <= led.committed) {
          follower.acks = Group.withCount(follower.acks, term, 0);
          led.spoiled &= led.opened | ~Sets.only(manager);
        }
      }
    }
    return state;
  }

  @Override
  public String brokenPromise(Group state) {
    int owed = 0;
    for (Group.Manager manager : state.managers) {
      owed |= manager.owed;
    }
    for (int term = 1; term < bounds.terms(); term++) {
      int earlier = Sets.only(Entries.entry(term, 0)) - 1;
      if (state.terms[term].length > 0 && !Sets.hasAll(state.logOfTerm(term), owed & earlier)) {
        return "a decision has vanished though a manager that acknowledged it is intact";
      }
    }
    return state.brokenPromise;
  }

  @Override
  public long fingerprint(Group state) {
    return state.fingerprint();
  }
}
