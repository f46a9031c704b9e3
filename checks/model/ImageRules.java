import java.util.Set;

/**
 * One partition on three nodes, under managers that are all restored from an image. A node may be
 * emptied before they hear it. Nodes learn each version in their own time, and a search ends where one of them accuses
 * the managers, since {@link RebuildRules} goes on from there.
 */
final class ImageRules implements Model<ImageRules.Cluster> {
  private static final int NODES = 3;
  private static final int EVERYONE = (1 << NODES) - 1;

  /** The rules that a search can go without, to show that each is needed. */
  enum Rule {
    /** Restored managers change nothing about a partition until each member has been heard. */
    HEAR_EVERY_MEMBER,
    /** Nor until each learner has, since the primary may have proposed it. */
    HEAR_EVERY_LEARNER,
    /** A node that has been emptied knows nothing, so its word does not count. */
    EMPTIED_IS_NOT_HEARD,
    /** Their versions leap, so that a forgotten one is never taken for one of theirs. */
    LEAP,
    /** A node remembers the highest version that it has heard of, also without a copy. */
    REMEMBER_WITHOUT_A_COPY
  }

  /** What the managers store. The first version is that of their log, the second the members'. */
  record Managers(int version, int membersVersion, int members, int learners) {}

  /** One state. */
  static final class Cluster {
    Managers managers = new Managers(1, 1, EVERYONE, 0);
    Managers image;
    boolean isRestored;
    int leapFrom;
    int leapTo;
    int unheard;

    /** These accuse nobody and acknowledge nothing, whatever they knew. */
    int emptied;

    int decisions;
    boolean isAccused;
    boolean hasLostAWrite;
    int committed;
    int[] known = {1, 1, 1};

    /** The writes that each node holds. */
    int[] ends = new int[NODES];

    Cluster copy() {
      Cluster copy = new Cluster();
      copy.managers = managers;
      copy.image = image;
      copy.isRestored = isRestored;
      copy.leapFrom = leapFrom;
      copy.leapTo = leapTo;
      copy.unheard = unheard;
      copy.emptied = emptied;
      copy.decisions = decisions;
      copy.committed = committed;
      copy.known = known.clone();
      copy.ends = ends.clone();
      return copy;
    }
  }

  private final int decisions;
  private final int writes;
  private final Set<Rule> rules;

  ImageRules(int decisions, int writes, Set<Rule> rules) {
    this.decisions = decisions;
    this.writes = writes;
    this.rules = rules;
  }

  @Override
  public Cluster initial() {
    return new Cluster();
  }

  @Override
  public void steps(Cluster now, Steps<Cluster> steps) {
    if (now.isAccused) {
      return;
    }
    if (now.image == null) {
      Cluster next = now.copy();
      next.image = now.managers;
      steps.take(next, "an image of the managers is taken");
    } else if (!now.isRestored) {
      steps.take(restored(now), "the managers are restored");
    }
    if (now.decisions < decisions) {
      decide(now, steps);
    }
    for (int node = 0; node < NODES; node++) {
      if (Sets.has(now.emptied, node)) {
        continue;
      } else if (Sets.has(now.unheard, node)) {
        steps.take(heard(now, node), "the managers hear N", node);
        steps.take(emptied(now, node), "N is emptied", node);
      } else if (now.known[node] < now.managers.membersVersion) {
        steps.take(told(now, node), "N learns the members", node);
      }
    }
    if (haveAllStored(now)) {
      steps.take(served(now), "the members S serve", now.managers.members);
    }
  }

  private Cluster restored(Cluster now) {
    Cluster next = now.copy();
    next.isRestored = true;
    next.unheard = EVERYONE;
    next.leapFrom = now.image.version;
    next.leapTo = now.image.version + (rules.contains(Rule.LEAP) ? decisions + 1 : 0);
    next.managers = new Managers(next.leapTo, now.image.membersVersion, now.image.members, now.image.learners);
    return next;
  }

  private void decide(Cluster now, Steps<Cluster> steps) {
    Managers managers = now.managers;
    int version = managers.version + 1;
    Cluster elsewhere = now.copy();
    elsewhere.decisions++;
    elsewhere.managers = new Managers(version, managers.membersVersion, managers.members, managers.learners);
    steps.take(elsewhere, "the managers decide about another partition");
    int awaited =
        (rules.contains(Rule.HEAR_EVERY_MEMBER) ? managers.members : 0)
            | (rules.contains(Rule.HEAR_EVERY_LEARNER) ? managers.learners : 0);
    if ((awaited & now.unheard) != 0) {
      return;
    }
    for (int node = 0; node < NODES; node++) {
      int members = Sets.without(managers.members, node);
      int learners = Sets.without(managers.learners, node);
      if (Sets.has(managers.members | managers.learners, node)) {
        if (members != 0) {
          steps.take(changed(now, members, learners), "N is dropped", node);
        }
      } else if (!Sets.has(now.unheard, node)) {
        steps.take(changed(now, members, learners | Sets.only(node)), "N becomes a learner", node);
      }
      if (Sets.has(managers.learners, node) && haveAllStored(now)) {
        Cluster next = changed(now, members | Sets.only(node), learners);
        next.ends[node] = bestEnd(now);
        steps.take(next, "N catches up and is admitted", node);
      }
    }
  }

  private static Cluster changed(Cluster now, int members, int learners) {
    Cluster next = now.copy();
    int version = now.managers.version + 1;
    next.decisions++;
    next.managers = new Managers(version, version, members, learners);
    return next;
  }

  private Cluster emptied(Cluster now, int node) {
    Cluster next = now.copy();
    next.emptied |= Sets.only(node);
    if (!rules.contains(Rule.EMPTIED_IS_NOT_HEARD)) {
      next.unheard = Sets.without(now.unheard, node);
    }
    next.ends[node] = 0;
    return next;
  }

  private Cluster heard(Cluster now, int node) {
    Cluster next = now.copy();
    int known = now.known[node];
    next.unheard = Sets.without(now.unheard, node);
    next.isAccused = known > now.managers.version || (now.leapFrom < known && known < now.leapTo);
    return next;
  }

  /** One that is no member deletes its copy, and with it the configuration that it stored. */
  private Cluster told(Cluster now, int node) {
    Cluster next = now.copy();
    boolean member = Sets.has(now.managers.members, node);
    boolean remembers = member || rules.contains(Rule.REMEMBER_WITHOUT_A_COPY);
    next.known[node] = remembers ? now.managers.membersVersion : 0;
    next.ends[node] = member ? now.ends[node] : 0;
    return next;
  }

  private Cluster served(Cluster now) {
    Cluster next = now.copy();
    next.hasLostAWrite = bestEnd(now) < now.committed;
    next.committed = Math.min(writes, now.committed + 1);
    for (int node = 0; node < NODES; node++) {
      next.ends[node] = Sets.has(now.managers.members, node) ? next.committed : now.ends[node];
    }
    return next;
  }

  /**
   * A member acknowledges nothing under another version than the one that it stores. Nor does a learner that has been admitted, whose ack its primary still awaits.
   */
  private static boolean haveAllStored(Cluster now) {
    for (int node = 0; node < NODES; node++) {
      int ahead = now.known[node] - now.managers.membersVersion;
if (Sets.has(now.managers.members, node) ? ahead != 0 : Sets.has(now.managers.learners, node) && ahead > 0) {
        return false;
      }
    }
    return (now.managers.members & now.emptied) == 0;
  }

  private static int bestEnd(Cluster now) {
    int best = 0;
    for (int node = 0; node < NODES; node++) {
      best = Sets.has(now.managers.members, node) ? Math.max(best, now.ends[node]) : best;
    }
    return best;
  }

  @Override
  public String brokenPromise(Cluster state) {
    return state.hasLostAWrite ? "members serve without a committed write" : "";
  }

  @Override
  public long fingerprint(Cluster state) {
    int flags = (state.isRestored ? 1 : 0) | (state.isAccused ? 2 : 0) | (state.hasLostAWrite ? 4 : 0);
    long hash = Model.hash(0, flags, state.leapTo, state.unheard, state.decisions);
    for (Managers each : new Managers[] {state.managers, state.image}) {
      hash = each == null ? hash : Model.hash(hash, each.version, each.membersVersion, each.members, each.learners);
    }
    for (int node = 0; node < NODES; node++) {
      hash = Model.hash(hash, state.known[node], state.ends[node], state.committed, state.emptied);
    }
    return hash;
  }
}
