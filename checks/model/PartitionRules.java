import java.util.Arrays;
import java.util.Set;

/** The steps of one partition, with managers that forget nothing. Any step may wait for ever. */
final class PartitionRules implements Model<Partition> {
  /** The rules that a search can go without, to show that each is needed. */
  enum Rule {
    /** A restart without proof makes a member doubted. */
    DOUBT,
    /** A node follows nobody until it has registered and learnt the latest term. */
    REGISTER,
    /** A primary forgets the earlier acknowledgements of a node that attaches again. */
    FORGET_ACKS,
    /** A node that has answered a takeover refuses earlier terms. */
    FENCE,
    /** Without a sure answer, a takeover hears every member and voucher. */
    HEAR_ALL,
    /** A member or voucher that has lost its disk stays a voucher, and never answers. */
    EMPTIED_HAS_NOT_ANSWERED,
    /** So does one that is written off. */
    WRITTEN_OFF_HAS_NOT_ANSWERED,
    /** A voucher's answer is never enough, even if it has not restarted. */
    VOUCHER_IS_NOT_ENOUGH,
    /** A takeover's log must contain the floor. */
    FLOOR,
    /** The floor is never before the opening entry. */
    FLOOR_AT_OPENING,
    /** A member that the managers drop becomes a voucher. */
    DROPPED_VOUCH,
    /** A member that a proposal leaves out becomes a voucher. */
    LEFT_OUT_VOUCH,
    /** A voucher keeps its log. */
    VOUCHER_KEEPS_LOG,
    /** Whoever a proposal names has synced through its floor. */
    SYNC_TO_FLOOR,
    /** While a proposal is pending, a commit needs the old members and the new. */
    JOINT_ACKS,
    /** The managers refuse a proposal made at an earlier version. */
    COMPARE_AND_SET,
    /** The managers refuse a proposal that names a boot that has ended. */
    REFUSE_ENDED_BOOT,
    /** A new primary waits out the grace of a member that it fenced. */
    GRACE,
    /** A new primary adds no member before that. */
    GRACE_BEFORE_ADDING,
    /** An obituary ends the grace only if the dead primary had committed. */
    DEAD_HAD_COMMITTED,
    /** And only if the member has followed no later term. */
    DEAD_WAS_LAST_FOLLOWED,
    /** A former keeps its copy until three members are sure and complete, and none vouches. */
    RETAIN,
    /** A node that starts a log at a base keeps its old copy. */
    BASE_KEEPS_COPY
  }

  /**
   * How far to search.
   *
   * @param faults how many wipes, rollbacks and write-offs there may be, or {@link Model#ANY}
   * @param fewest the fewest members that may commit: 1 allows the lone member
   * @param leases whether to follow leases and judge reads
   * @param bytes whether to follow who has which bytes, and let logs start at a base
   */
  record Bounds(int terms, int writes, int faults, int fewest, boolean leases, boolean bytes) {}

  private static final int REPLICAS = 3;

  private final Bounds bounds;
  private final Set<Rule> rules;

  PartitionRules(Bounds bounds, Set<Rule> rules) {
    this.bounds = bounds;
    this.rules = rules;
  }

  @Override
  public Partition initial() {
    Partition state = new Partition();
    Arrays.setAll(state.disks, node -> new Partition.Disk());
    Partition.Term first = new Partition.Term();
    state.terms = new Partition.Term[] {first};
    first.length = first.committed = 1;
    first.isPastGrace = true;
    first.members = state.members = state.sure = Sets.only(REPLICAS) - 1;
    state.floor = Entries.entry(0, 1);
    for (int node = 0; node < REPLICAS; node++) {
      follow(state, node, 0, state.floor);
    }
    return tidy(state);
  }

  @Override
  public void steps(Partition state, Steps<Partition> taken) {
    Steps<Partition> steps = (next, text, a, b) -> taken.take(tidy(next), text, a, b);
    managersDecide(state, steps);
    for (int node = 0; node < Partition.NODES; node++) {
      diskFails(state, node, steps);
      copyChanges(state, node, steps);
    }
    for (int term = 0; term <= state.latest(); term++) {
      waitOutGrace(state, term, steps);
      if (!state.terms[term].isOpen()) {
        hear(state, term, steps);
        open(state, term, steps);
      } else if (term + 1 < bounds.terms() || bounds.bytes()) {
        // Only a later term could lose what the last one does.
        replicate(state, term, steps);
        commit(state, term, steps);
        propose(state, term, steps);
      }
    }
  }

  private void managersDecide(Partition state, Steps<Partition> steps) {
    if (state.terms.length < bounds.terms()) {
      Partition next = state.copy();
      Partition.Term term = new Partition.Term();
      term.members = state.members;
      term.awaited = state.members | state.vouchers;
      term.silent = state.silent;
      term.floor = state.floor;
      term.isPastGrace = !bounds.leases() || !rules.contains(Rule.GRACE);
      next.terms = Arrays.copyOf(next.terms, state.terms.length + 1);
      next.terms[next.latest()] = term;
      next.proposed = 0;
      steps.take(next, "the managers appoint a primary for term T", next.latest());
    }
    for (int node = 0; node < Partition.NODES; node++) {
      if (Sets.has(state.members, node) && Sets.size(state.members) > 2) {
        Partition next = state.copy();
        expel(next, node);
        next.vouchers |= rules.contains(Rule.DROPPED_VOUCH) ? Sets.only(node) : 0;
        steps.take(next, "the managers drop N", node);
      }
    }
    if (state.proposed != 0) {
      steps.take(accept(state.copy()), "the managers accept the proposal");
      Partition refused = state.copy();
      refused.proposed = 0;
      steps.take(refused, "the managers refuse the proposal");
    }
    Partition told = state.copy();
    told.terms[told.latest()].members = state.members;
    told.terms[told.latest()].awaited &= state.members | state.vouchers;
    steps.take(told, "term T learns that the members are S", state.latest(), state.members);
  }

  private Partition accept(Partition state) {
    PartitionJudge.onAcceptance(state);
    state.vouchers = rules.contains(Rule.LEFT_OUT_VOUCH) ? state.members & ~state.proposed : 0;
    state.members = state.sure = state.proposed;
    state.silent = 0;
    state.floor = state.proposedFloor;
    // The primary goes on needing both sets until it learns the outcome.
    state.terms[state.latest()].members |= rules.contains(Rule.JOINT_ACKS) ? state.proposed : 0;
    state.proposed = 0;
    return state;
  }

  private void expel(Partition state, int node) {
    if (Sets.has(state.members | state.vouchers, node) && rules.contains(Rule.COMPARE_AND_SET)) {
      state.proposed = 0;
    }
    state.members = Sets.without(state.members, node);
    state.vouchers = Sets.without(state.vouchers, node);
  }

  private void lose(Partition state, int node, Rule staysAwaited) {
    boolean isWitness = Sets.has(state.members | state.vouchers, node);
    expel(state, node);
    if (isWitness && rules.contains(staysAwaited)) {
      state.vouchers |= Sets.only(node);
      state.silent |= Sets.only(node);
    }
  }

  private void diskFails(Partition state, int node, Steps<Partition> steps) {
    if (state.faults >= bounds.faults()
        || (!Sets.has(state.named(), node) && state.disks[node].bytes == 0)) {
      return;
    }
    Partition rolledBack = restart(fault(state, node), node);
    PartitionJudge.onRestored(rolledBack, node);
    steps.take(rolledBack, "N is restored from an old image", node);

    Partition wiped = restart(fault(state, node), node);
    lose(wiped, node, Rule.EMPTIED_HAS_NOT_ANSWERED);
    for (Partition.Term term : wiped.terms) {
      term.silent |= Sets.only(node);
    }
    steps.take(wiped, "N comes back with a new disk, and is expelled", node);

    Partition writtenOff = fault(state, node);
    lose(writtenOff, node, Rule.WRITTEN_OFF_HAS_NOT_ANSWERED);
    steps.take(writtenOff, "N is written off, but keeps running", node);
  }

  private Partition fault(Partition state, int node) {
    Partition next = state.copy();
    next.faults += bounds.faults() == ANY ? 0 : 1;
    if (Sets.has(next.proposed, node) && rules.contains(Rule.REFUSE_ENDED_BOOT)) {
      next.proposed = 0;
    }
    return next;
  }

  /** Empties the log. That stands for every image, since {@link #open} may take a longer log. */
  private Partition restart(Partition state, int node) {
    Partition.Disk disk = state.disks[node];
    disk.end = disk.bytes = 0;
    disk.fence = rules.contains(Rule.REGISTER) ? state.latest() : 0;
    state.sure = rules.contains(Rule.DOUBT) ? Sets.without(state.sure, node) : state.sure;
    return state;
  }

  private void hear(Partition state, int term, Steps<Partition> steps) {
    for (int node = 0; node < Partition.NODES; node++) {
      Partition.Disk disk = state.disks[node];
      if (!Sets.has(state.terms[term].awaited & ~state.terms[term].silent, node) || disk.fence > term) {
        continue;
      }
      Partition next = state.copy();
      Partition.Term takeover = next.terms[term];
      next.disks[node].fence = rules.contains(Rule.FENCE) ? term : disk.fence;
      takeover.awaited = Sets.without(takeover.awaited, node);
      takeover.best = Math.max(takeover.best, disk.end);
      if (Sets.has(takeover.members, node) || !rules.contains(Rule.VOUCHER_IS_NOT_ENOUGH)) {
        takeover.heardMember = true;
        takeover.heardSure |= Sets.has(state.sure, node) || !rules.contains(Rule.HEAR_ALL);
        takeover.fenced |= takeover.isPastGrace ? 0 : Sets.only(node);
      }
      takeover.awaited = takeover.heardSure ? 0 : takeover.awaited;
      steps.take(next, "N answers the takeover of term T", node, term);
    }
  }

  /** Takes the best log heard, or any better one: an image or another holder may supply it. */
  private void open(Partition state, int term, Steps<Partition> steps) {
    Partition.Term takeover = state.terms[term];
    if (!takeover.heardMember || takeover.awaited != 0) {
      return;
    }
    for (int end = takeover.best; end < Entries.entry(term, 0); end++) {
      int place = Entries.placeOf(end);
      boolean exists = end == 0 || (place > 0 && place <= state.terms[Entries.termOf(end)].length);
      if (exists && (Sets.has(state.log(end), takeover.floor) || !rules.contains(Rule.FLOOR))) {
        Partition next = state.copy();
        Partition.Term opened = next.terms[term];
        opened.parent = end;
        opened.length = 1;
        opened.best = opened.floor = 0;
        opened.heardMember = opened.heardSure = false;
        PartitionJudge.onOpening(next, term, takeover.floor);
        steps.take(next, "term T opens after E", term, end);
      }
    }
  }

  private void waitOutGrace(Partition state, int term, Steps<Partition> steps) {
    for (int node = 0; node < Partition.NODES; node++) {
      if (state.terms[term].isOpen() && Sets.has(state.terms[term].fenced, node)) {
        Partition next = state.copy();
        for (int earlier = 0; earlier < term; earlier++) {
          next.terms[earlier].leases = Sets.without(next.terms[earlier].leases, node);
        }
        next.terms[term].fenced = 0;
        next.terms[term].isPastGrace = true;
        steps.take(next, "term T has waited out the grace of N", term, node);
        hearOfDeath(state, term, node, steps);
      }
    }
  }

  /** A death, like a resignation, ends that primary's leases. Ending only this one is enough. */
  private void hearOfDeath(Partition state, int term, int node, Steps<Partition> steps) {
    for (int dead = term - 1; dead >= 0; dead--) {
      if (state.terms[dead].committed > 0 || !rules.contains(Rule.DEAD_HAD_COMMITTED)) {
        Partition next = state.copy();
        next.terms[dead].leases = Sets.without(next.terms[dead].leases, node);
        next.terms[term].fenced = 0;
        next.terms[term].isPastGrace = true;
        steps.take(next, "term T hears that the primary of term T has died", term, dead);
      }
      if (Sets.has(state.terms[dead].leases, node) && rules.contains(Rule.DEAD_WAS_LAST_FOLLOWED)) {
        return;
      }
    }
  }

  private void replicate(Partition state, int term, Steps<Partition> steps) {
    Partition.Term primary = state.terms[term];
    if (state.writes < bounds.writes() && primary.length < Entries.MOST_IN_A_TERM) {
      Partition next = state.copy();
      next.writes++;
      steps.take(next, "write E arrives", Entries.entry(term, ++next.terms[term].length));
    }
    int log = state.logOfTerm(term);
    int followers = state.named();
    for (int node = 0; node < Partition.NODES; node++) {
      if (!Sets.has(followers, node) || state.disks[node].fence > term) {
        continue;
      }
      int common = Sets.last(state.log(state.disks[node].end) & log);
      for (int end = common; end <= Sets.last(log); end++) {
        if (end == common || Sets.has(log, end)) {
          Partition next = follow(state.copy(), node, term, end);
          steps.take(next, "N syncs and acknowledges through E", node, end);
        }
      }
    }
  }

  /** Cuts the node's log where it differs from the term's, and extends it to the given end. */
  private Partition follow(Partition state, int node, int term, int end) {
    Partition.Disk disk = state.disks[node];
    Partition.Term primary = state.terms[term];
    int before = state.log(disk.end);
    int after = state.log(end);
    disk.bytes = bounds.bytes() ? disk.bytes & ~(before & ~after) | after & ~before : 0;
    disk.end = end;
    disk.fence = term;
    int ack = Entries.termOf(end) == term ? Entries.placeOf(end) : 0;
    if (ack >= primary.ack(node) || rules.contains(Rule.FORGET_ACKS)) {
      primary.setAck(node, ack);
      primary.spoiled = Sets.without(primary.spoiled, node);
    }
    primary.leases |= bounds.leases() ? Sets.only(node) : 0;
    return state;
  }

  private void commit(Partition state, int term, Steps<Partition> steps) {
    Partition.Term primary = state.terms[term];
    boolean isJoint = term == state.latest() && rules.contains(Rule.JOINT_ACKS);
    int needed = primary.members | (isJoint ? state.proposed : 0);
    int count = primary.length;
    for (int node = 0; node < Partition.NODES; node++) {
      count = Sets.has(needed, node) ? Math.min(count, primary.ack(node)) : count;
    }
    if (count > primary.committed
        && primary.isPastGrace
        && Sets.size(primary.members) >= bounds.fewest()) {
      Partition next = state.copy();
      next.terms[term].committed = count;
      int entries = Entries.first(term, count) & ~Entries.first(term, primary.committed);
      PartitionJudge.onCommit(next, term, entries);
      steps.take(next, "E is committed by S", Entries.entry(term, count), needed);
    }
  }

  /** A proposal at an old version is refused and only holds its primary back, so none is made. */
  private void propose(Partition state, int term, Steps<Partition> steps) {
    Partition.Term primary = state.terms[term];
    if (term != state.latest() || primary.members != state.members || state.proposed != 0) {
      return;
    }
    boolean mayAdd = primary.isPastGrace || !rules.contains(Rule.GRACE_BEFORE_ADDING);
    int floor =
        primary.committed > 0 || rules.contains(Rule.FLOOR_AT_OPENING)
            ? Entries.entry(term, Math.max(primary.committed, 1))
            : state.floor;
    for (int nodes = 1; nodes < Sets.only(Partition.NODES); nodes++) {
      if (Sets.size(nodes) < bounds.fewest() || (!mayAdd && !Sets.hasAll(state.members, nodes))) {
        continue;
      }
      steps.take(proposal(state, nodes, floor), "the primary proposes S, floor E", nodes, floor);
      int newcomers = nodes & ~state.members;
      if (bounds.bytes() && newcomers != 0 && primary.committed > 0) {
        Partition next = proposal(state, nodes, floor);
        for (int node = 0; node < Partition.NODES; node++) {
          if (Sets.has(newcomers, node)) {
            boolean keeps = rules.contains(Rule.BASE_KEEPS_COPY);
            next.disks[node].bytes &= keeps ? state.disks[node].bytes : 0;
          }
        }
        steps.take(next, "the primary proposes S, the new ones with a base at E", nodes, floor);
      }
    }
  }

  private Partition proposal(Partition state, int nodes, int floor) {
    Partition next = state.copy();
    next.proposed = nodes;
    next.proposedFloor = floor;
    int log = state.logOfTerm(state.latest());
    for (int node = 0; node < Partition.NODES; node++) {
      if (Sets.has(nodes, node)) {
        int common = Sets.last(state.log(state.disks[node].end) & log);
        int end = rules.contains(Rule.SYNC_TO_FLOOR) ? Math.max(common, floor) : common;
        follow(next, node, state.latest(), end);
      }
    }
    return next;
  }

  private void copyChanges(Partition state, int node, Steps<Partition> steps) {
    if (Sets.has(state.vouchers & ~state.proposed, node)
        && !rules.contains(Rule.VOUCHER_KEEPS_LOG)) {
      Partition next = state.copy();
      next.disks[node].end = 0;
      steps.take(next, "voucher N erases its log to take a copy", node);
    }
    if (!bounds.bytes()) {
      return;
    }
    int anywhere = 0;
    int complete = 0;
    for (int other = 0; other < Partition.NODES; other++) {
      Partition.Disk disk = state.disks[other];
      anywhere |= disk.bytes;
      complete |= Sets.hasAll(disk.bytes, state.log(disk.end)) ? Sets.only(other) : 0;
    }
    Partition filled = state.copy();
    filled.disks[node].bytes |= state.log(state.disks[node].end) & anywhere;
    steps.take(filled, "N fetches what its log starts after", node);

    boolean isWhole =
        Sets.size(state.members & state.sure & complete) >= REPLICAS && state.vouchers == 0;
    if (!Sets.has(state.members | state.vouchers | state.proposed, node)
        && (isWhole || !rules.contains(Rule.RETAIN))) {
      Partition next = state.copy();
      next.disks[node].end = next.disks[node].bytes = 0;
      next.disks[node].fence = state.latest();
      steps.take(next, "former N deletes its copy", node);
    }
  }

  /** Judges the state, and clears what no later step can read, so that like states are equal. */
  private Partition tidy(Partition state) {
    if (bounds.leases()) {
      PartitionJudge.judgeLeases(state);
    }
    if (bounds.bytes()) {
      PartitionJudge.judgeCopies(state);
    }
    PartitionTidying.tidy(state);
    return state;
  }

  @Override
  public String brokenPromise(Partition state) {
    return state.brokenPromise;
  }

  @Override
  public long fingerprint(Partition state) {
    return state.fingerprint();
  }
}
