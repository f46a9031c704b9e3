import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Finds two runs for a wait, after which every process that answers holds the same. In one they
 * have every write, and in the other they lack one. No rule can go on in the first alone.
 */
final class LookAlikes implements Model<LookAlikes.Cluster> {
  /**
   * What three nodes and three managers show. One has run on or has been booted, with the first
   * configuration and no write. Or it is empty, or away.
   */
  enum Wait {
    MEMBER_AWAY("bb-rrr"),
    MEMBER_EMPTY("bberrr"),
    MANAGER_AWAY("-rrbb-"),
    MANAGERS_REBOOTED("rr-bbb"),
    MOST_MANAGERS_REBOOTED("rr-bbr"),
    REBUILT_WITHOUT_A_MEMBER("rreeer"),
    NEW_CLUSTER("e--eee");

    private final String view;

    Wait(String view) {
      this.view = view;
    }
  }

  /** Version 0 is an empty disk. */
  record Process(int version, boolean hasWrite, boolean isBooted, boolean isAway) {
    String view() {
      if (isAway || version == 0) {
        return isAway ? "-" : "e";
      }
      return version > 1 || hasWrite ? "+" : isBooted ? "b" : "r";
    }
  }

  /** The version and the members are the latest that were decided. */
  record Cluster(List<Process> processes, int version, int members, boolean hasWrite) {
    Cluster with(int process, Process next) {
      List<Process> all = new ArrayList<>(processes);
      all.set(process, next);
      return new Cluster(all, version, members, hasWrite);
    }
  }

  private static final int NODES = 3;
  private static final int PROCESSES = 6;
  private static final int MANAGERS = 0b111000;
  private static final Process EMPTY = new Process(0, false, true, false);

  private final Wait wait;
  private final boolean harmful;

  private LookAlikes(Wait wait, boolean harmful) {
    this.wait = wait;
    this.harmful = harmful;
  }

  /** Prints both runs, and says whether there are two. */
  static boolean show(Wait wait) {
    boolean both = true;
    for (boolean harmful : List.of(false, true)) {
      Search.Result run = new Search<>(new LookAlikes(wait, harmful), 22).breadthFirst();
      String steps = run.holds() ? "NONE" : String.join("; ", run.trace());
      System.out.printf("%s, %s: %s%n", wait, harmful ? "harmful" : "harmless", steps);
      both &= !run.holds();
    }
    return both;
  }

  @Override
  public Cluster initial() {
    return new Cluster(Collections.nCopies(PROCESSES, EMPTY), 0, 0, false);
  }

  @Override
  public void steps(Cluster now, Steps<Cluster> steps) {
    if (now.equals(initial())) {
      List<Process> all = Collections.nCopies(PROCESSES, new Process(1, false, false, false));
      steps.take(new Cluster(all, 1, Sets.only(NODES) - 1, false), "the cluster is created");
    }
    for (int node = 0; node < NODES; node++) {
      int rest = Sets.without(now.members, node);
      for (int lagging = NODES; lagging < PROCESSES && rest != 0 && rest != now.members; lagging++) {
        int majority = Sets.without(MANAGERS, lagging);
        if (haveRunOn(now, majority)) {
          Cluster decided = new Cluster(now.processes, now.version + 1, rest, now.hasWrite);
          steps.take(stored(decided, majority, false), "the managers S drop N", majority, node);
        }
      }
    }
    if (now.members != 0 && haveRunOn(now, now.members)) {
      Cluster written = new Cluster(now.processes, now.version, now.members, true);
      steps.take(stored(written, now.members, true), "the members S save a write", now.members);
    }
    for (int each = 0; each < PROCESSES; each++) {
      fail(now, each, steps);
    }
  }

  private static void fail(Cluster now, int each, Steps<Cluster> steps) {
    Process it = now.processes.get(each);
    if (!it.isAway) {
      steps.take(now.with(each, new Process(0, false, true, true)), "N is away", each);
    }
    if (it.version > 0) {
      steps.take(now.with(each, new Process(it.version, it.hasWrite, true, false)), "N reboots", each);
      steps.take(now.with(each, new Process(1, false, true, false)), "N boots from an image", each);
      steps.take(now.with(each, EMPTY), "N is emptied", each);
    }
  }

  /** Only processes without any fault act, so that every rule of the other models allows it. */
  private static boolean haveRunOn(Cluster now, int processes) {
    for (int each = 0; each < PROCESSES; each++) {
      if (Sets.has(processes, each) && now.processes.get(each).isBooted) {
        return false;
      }
    }
    return true;
  }

  private static Cluster stored(Cluster now, int processes, boolean hasWrite) {
    Cluster next = now;
    for (int each = 0; each < PROCESSES; each++) {
      if (Sets.has(processes, each)) {
        next = next.with(each, new Process(now.version, hasWrite, false, false));
      }
    }
    return next;
  }

  /** The search ends at the run that is sought. */
  @Override
  public String brokenPromise(Cluster state) {
    String view = state.processes.stream().map(Process::view).collect(Collectors.joining());
    return state.hasWrite == harmful && view.equals(wait.view) ? view : "";
  }

  @Override
  public long fingerprint(Cluster state) {
    long hash = Model.hash(0, state.version, state.members, state.hasWrite ? 1 : 0, 0);
    for (Process it : state.processes) {
      hash = Model.hash(hash, it.version, it.hasWrite ? 1 : 0, it.isBooted ? 1 : 0, it.isAway ? 1 : 0);
    }
    return hash;
  }
}
