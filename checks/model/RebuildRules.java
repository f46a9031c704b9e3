import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * What the nodes' disks tell managers that have lost their own. One primary, on node A, takes a
 * partition through its versions, and every state is judged as if the managers were rebuilt then.
 */
final class RebuildRules implements Model<RebuildRules.Cluster> {
  /** The rules that a search can go without, to show that each is needed. */
  enum Rule {
    /** A node stores the primary's configuration before it acknowledges anything under it. */
    STORE_BEFORE_ACK,
    /** Every node is asked. Those of an old configuration need not know of a later one. */
    ASK_EVERY_NODE,
    /** The learners of the highest version become vouchers, proposal or no proposal. */
    LEARNERS_VOUCH,
    /** The vouchers of the highest version stay vouchers. */
    VOUCHERS_STAY,
    /** The floor of the highest version stays. */
    FLOOR_STAYS,
    /** Every member is doubted. */
    DOUBT_ALL,
    /** A partition goes on only if no member or voucher of the highest version has lost its disk. */
    EVERY_MEMBER_ANSWERS,
    /** Nor any of its learners, since the primary may have proposed them. */
    EVERY_LEARNER_ANSWERS,
    /** The primary stores a version before it proposes a learner of it. */
    STORE_BEFORE_PROPOSAL
  }

  /** How far to search. */
  record Bounds(int versions, int writes, int faults) {}

  /** One version. The floor, like every position here, is a number of writes. */
  record Config(int members, int learners, int vouchers, int floor) {}

  /** One state. Versions count from 1, and a node that stores none has version 0. */
  static final class Cluster {
    List<Config> versions;
    int primaryVersion = 1;
    boolean isPrimaryUp = true;
    boolean isSucceeded;

    /** The pending proposal, made at the primary's version. */
    int proposed;

    int proposedFloor;
    boolean isAcceptable;

    /** The nodes that have acknowledged something in their present boot. */
    int attached;

    int committed;
    int faults;

    /** The disks that were emptied, which shows. Any other fault does not. */
    int wiped;

    boolean anyRestored;
    int[] stored = new int[NODES];
    int[] ends = new int[NODES];
    int[] acks = new int[NODES];

    /** For the judge: the last write that each disk acknowledged as a member, and still owes. */
    int[] owed = new int[NODES];

    Config version(int version) {
      return versions.get(version - 1);
    }

    Cluster copy() {
      Cluster copy = new Cluster();
      copy.versions = versions;
      copy.primaryVersion = primaryVersion;
      copy.isPrimaryUp = isPrimaryUp;
      copy.isSucceeded = isSucceeded;
      copy.proposed = proposed;
      copy.proposedFloor = proposedFloor;
      copy.isAcceptable = isAcceptable;
      copy.attached = attached;
      copy.committed = committed;
      copy.faults = faults;
      copy.wiped = wiped;
      copy.anyRestored = anyRestored;
      copy.stored = stored.clone();
      copy.ends = ends.clone();
      copy.acks = acks.clone();
      copy.owed = owed.clone();
      return copy;
    }

    Cluster with(Config config) {
      Cluster next = copy();
      next.versions = new ArrayList<>(versions);
      next.versions.add(config);
      return next;
    }
  }

  private static final int NODES = 4;
  private static final int PRIMARY = 0;

  private final Bounds bounds;
  private final Set<Rule> rules;

  RebuildRules(Bounds bounds, Set<Rule> rules) {
    this.bounds = bounds;
    this.rules = rules;
  }

  @Override
  public Cluster initial() {
    Cluster state = new Cluster();
    state.versions = List.of(new Config(0b0111, 0, 0, 0));
    Arrays.fill(state.stored, 0, 3, 1);
    return state;
  }

  @Override
  public void steps(Cluster state, Steps<Cluster> steps) {
    for (int node = 0; node < NODES; node++) {
      diskFails(state, node, steps);
    }
    if (state.versions.size() < bounds.versions() && !state.isSucceeded) {
      managersDecide(state, steps);
    }
    for (int node = 0; node < NODES; node++) {
      Cluster next = state.copy();
      next.stored[node] = state.versions.size();
      steps.take(next, "N stores version T", node, state.versions.size() - 1);
    }
    if (state.isPrimaryUp) {
      lead(state, steps);
    }
    for (int node = 1; node < NODES && !state.isSucceeded; node++) {
      succeed(state, node, steps);
    }
  }

  /** The least that a successor leaves behind: a version and a write, both on its own disk. */
  private void succeed(Cluster state, int node, Steps<Cluster> steps) {
    int latest = state.versions.size();
    if (Sets.has(state.version(latest).members() & state.attached, node)
        && state.ends[node] >= state.committed) {
      Cluster next = state.copy();
      next.isPrimaryUp = next.isAcceptable = false;
      next.isSucceeded = true;
      next.stored[node] = latest;
      next.owed[node] = next.ends[node] = next.committed = bounds.writes() + 1;
      steps.take(next, "N takes over, and commits a write alone", node);
    }
  }

  /** Version 0 with an empty log stands for a new disk too. */
  private void diskFails(Cluster state, int node, Steps<Cluster> steps) {
    for (int version = 0; version <= state.stored[node]; version++) {
      for (int end = 0; end <= state.ends[node] && state.faults < bounds.faults(); end++) {
        Cluster next = state.copy();
        next.faults += bounds.faults() == Model.ANY ? 0 : 1;
        next.stored[node] = version;
        next.ends[node] = end;
        next.owed[node] = 0;
        next.anyRestored |= version + end > 0;
        next.wiped = next.anyRestored ? 0 : next.wiped | Sets.only(node);
        next.attached = Sets.without(next.attached, node);
        next.isAcceptable &= !Sets.has(next.proposed, node);
        next.isPrimaryUp &= node != PRIMARY;
        steps.take(next, "N is wiped or restored from an old image", node);
      }
    }
  }

  private void managersDecide(Cluster state, Steps<Cluster> steps) {
    Config now = state.version(state.versions.size());
    for (int node = 1; node < NODES; node++) {
      int it = Sets.only(node);
      if (!Sets.has(now.members(), node)) {
        Config next = new Config(now.members(), now.learners() ^ it, now.vouchers(), now.floor());
        steps.take(state.with(next), "the managers make the learners S", next.learners());
      } else if (Sets.size(now.members()) > 2) {
        Config next =
            new Config(now.members() & ~it, now.learners(), now.vouchers() | it, now.floor());
        steps.take(state.with(next), "the managers drop N", node);
      }
    }
    if (state.isAcceptable && state.primaryVersion == state.versions.size()) {
      int others = ~state.proposed;
      Config next =
          new Config(
              state.proposed, now.learners() & others, now.members() & others, state.proposedFloor);
      steps.take(state.with(next), "the managers accept the proposal");
    }
  }

  private void lead(Cluster state, Steps<Cluster> steps) {
    if (state.primaryVersion < state.versions.size()) {
      Cluster next = state.copy();
      next.primaryVersion = state.versions.size();
      next.proposed = next.proposedFloor = 0;
      next.isAcceptable = false;
      steps.take(next, "the primary learns version T", next.primaryVersion - 1);
    }
    Config config = state.version(state.primaryVersion);
    int synced = 0;
    int ahead = 0;
    for (int node = 0; node < NODES; node++) {
      if (Sets.has(config.members() | config.learners(), node)) {
        steps.take(acknowledge(state, node), "N syncs and acknowledges one more write", node);
        synced |= state.ends[node] >= state.committed ? Sets.only(node) & state.attached : 0;
        ahead |= state.acks[node] > state.committed ? Sets.only(node) : 0;
      }
    }
    if (Sets.hasAll(ahead, config.members() | state.proposed)) {
      Cluster next = state.copy();
      next.committed++;
      for (int node = 0; node < NODES; node++) {
        if (Sets.has(config.members() & state.attached, node)) {
          next.owed[node] = next.committed;
        }
      }
      steps.take(next, "a write is committed by S", config.members() | state.proposed);
    }
    boolean mayPropose =
        state.proposed == 0
            && state.primaryVersion == state.versions.size()
            && state.primaryVersion < bounds.versions();
    for (int nodes = 0; nodes < Sets.only(NODES) && mayPropose; nodes++) {
      if (Sets.has(nodes, PRIMARY) && Sets.size(nodes) >= 2 && Sets.hasAll(synced, nodes)) {
        Cluster next = state.copy();
        if (rules.contains(Rule.STORE_BEFORE_PROPOSAL) && !Sets.hasAll(config.members(), nodes)) {
          next.stored[PRIMARY] = Math.max(state.stored[PRIMARY], state.primaryVersion);
        }
        next.proposed = nodes;
        next.proposedFloor = state.committed;
        next.isAcceptable = true;
        steps.take(next, "the primary proposes S", nodes);
      }
    }
  }

  private Cluster acknowledge(Cluster state, int node) {
    Cluster next = state.copy();
    next.attached |= Sets.only(node);
    next.acks[node] = next.ends[node] = Math.min(state.ends[node] + 1, bounds.writes());
    if (rules.contains(Rule.STORE_BEFORE_ACK)) {
      next.stored[node] = Math.max(state.stored[node], state.primaryVersion);
    }
    return next;
  }

  @Override
  public String brokenPromise(Cluster state) {
    for (Config old : state.versions) {
      int asked = rules.contains(Rule.ASK_EVERY_NODE) ? Sets.only(NODES) - 1 : old.members();
      int highest = highestVersion(state, asked);
      int kept = highest == 0 ? Model.ANY : keptWrites(state, state.version(highest));
      if (Arrays.stream(state.owed).anyMatch(write -> write > kept)) {
        return "a rebuild loses a write though a member that acknowledged it is intact";
      } else if (!state.anyRestored && state.committed > kept && goesOn(state, highest)) {
        return "a rebuild serves an old copy though no disk was restored";
      }
    }
    return "";
  }

  private boolean goesOn(Cluster state, int version) {
    Config config = state.version(version);
    int needed = rules.contains(Rule.EVERY_MEMBER_ANSWERS) ? config.members() | config.vouchers() : 0;
    needed |= rules.contains(Rule.EVERY_LEARNER_ANSWERS) ? config.learners() : 0;
    return (needed & state.wiped) == 0;
  }

  private static int highestVersion(Cluster state, int asked) {
    int highest = 0;
    for (int node = 0; node < NODES; node++) {
      highest = Sets.has(asked, node) ? Math.max(highest, state.stored[node]) : highest;
    }
    return highest;
  }

  /** Any number, if no term opens. */
  private int keptWrites(Cluster state, Config config) {
    int heard = config.members();
    heard |= rules.contains(Rule.VOUCHERS_STAY) ? config.vouchers() : 0;
    if (rules.contains(Rule.LEARNERS_VOUCH)) {
      heard |= config.learners();
    } else if (state.isPrimaryUp) {
      heard |= state.proposed;
    }
    int best = 0;
    int worstMember = Model.ANY;
    for (int node = 0; node < NODES; node++) {
      best = Sets.has(heard, node) ? Math.max(best, state.ends[node]) : best;
      if (Sets.has(config.members(), node)) {
        worstMember = Math.min(worstMember, state.ends[node]);
      }
    }
    int taken = rules.contains(Rule.DOUBT_ALL) ? best : worstMember;
    boolean opens = taken >= config.floor() || !rules.contains(Rule.FLOOR_STAYS);
    return opens ? taken : Model.ANY;
  }

  @Override
  public long fingerprint(Cluster state) {
    int flags = (state.isPrimaryUp ? 2 : 0) + (state.isAcceptable ? 1 : 0);
    flags += state.isSucceeded ? 4 : 0;
    long hash = Model.hash(0, state.primaryVersion, flags, state.proposed, state.proposedFloor);
    hash = Model.hash(hash, state.committed, state.faults, state.attached, state.anyRestored ? -1 : state.wiped);
    for (Config c : state.versions) {
      hash = Model.hash(hash, c.members(), c.learners(), c.vouchers(), c.floor());
    }
    for (int n = 0; n < NODES; n++) {
      hash = Model.hash(hash, state.stored[n], state.ends[n], state.acks[n], state.owed[n]);
    }
    return hash;
  }
}
