package dev.understudy.node.replica.membership;

import dev.understudy.env.Environment;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.replica.Caller;
import dev.understudy.node.replica.admission.Admission;
import dev.understudy.node.replica.admission.ClientBacklogs;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.CallMessage.ReadRequest;
import dev.understudy.protocol.CallMessage.Request;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.CallMessage.WriteRequest;
import dev.understudy.protocol.Config;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;

/**
 * The work that a failure has left: configurations to take, writes to commit, and the calls that
 * clients bring from the failed node. It is done oldest first, and new calls queue behind it until
 * it is gone. So no call waits much longer than the outage itself, however many partitions have to
 * change.
 *
 * <p>Under overload, clients that had a backlog before the failure would always bring older calls.
 * So the work then goes by {@link Rank}. See journal/death-under-overload.md.
 */
public final class FailoverBacklog {
  /**
   * A commit takes several turns, and the oldest calls need two commits, so the first turns are
   * short. Each does more than the last, until they outpace any load.
   */
  private static final int FIRST_TURN_CALLS = 48;

  private static final int MORE_CALLS_PER_TURN = 8;

  /**
   * Turns double while the oldest work is this much older than at the beginning. Where each is long
   * for other reasons, a few more calls in each would take a second to outpace the load.
   */
  private static final long LOSING_NANOS = 100_000_000;

  /**
   * Work is ripe at the pace at which it came, and then ever sooner: after this time it has gained
   * as much. Begun at once, younger calls would fill the worker's queue and the peers' turns while
   * the oldest wait for their takeovers.
   */
  private static final long GAINING_NANOS = 50_000_000;

  /** So that one very old call holds new ones back for under 200 ms. */
  private static final long LONGEST_LAG_NANOS = 600_000_000;

  /** So many go after each pause in any case, and small arrears hold up nothing. */
  private static final int UNRIPE_CALLS = 24;

  private static final long PAUSE_NANOS = 1_000_000;
  private static final int CALLS_PER_CONFIG = 4;
  private static final int STRETCH_ENTRIES = 16;
  private static final int WARMED_TOGETHER = 64;

  /** An id may have any date. */
  private static final long OLDEST_MILLIS = 10_000;

  private static final long MOST_BYTES = 16 << 20;

  private final Environment env;
  private final ReplicaHost node;
  private final BiPredicate<Caller, Request> offer;
  private final PriorityQueue<Item> items = new PriorityQueue<>();
  private final ClientBacklogs backlogs = new ClientBacklogs();
  private final Runnable workOff = this::workOff;
  private long serial;
  private long bytes;
  private long beganNanos;

  /** How old the oldest work was then. */
  private long lagNanos;

  /** When the last write was made, by its id. Clients send in order, so a read is about as old. */
  private long madeNanos;

  /** Whether clients had backlogs already when the work began. */
  private boolean goesByRank;

  private int turnCalls = FIRST_TURN_CALLS;
  private boolean isDue;

  private enum Rank {
    /** A light caller waits for it. */
    LIGHT,
    CONFIG,
    BY_AGE
  }

  private interface Job {
    int partition();

    default Rank rank(ReplicaHost node) {
      return Rank.BY_AGE;
    }

    /** Counted in calls. */
    int cost();

    void run(ReplicaHost node);
  }

  private record Item(Rank rank, long sinceNanos, long serial, Job job)
      implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      if (rank != other.rank) {
        return rank.compareTo(other.rank);
      }
      return sinceNanos == other.sinceNanos
          ? Long.compare(serial, other.serial)
          : Long.compare(sinceNanos, other.sinceNanos);
    }
  }

  /** A call that has its turn is offered to its partition, which may be led elsewhere by then. */
  public FailoverBacklog(ReplicaHost node, BiPredicate<Caller, Request> offer) {
    this.offer = offer;
    this.env = node.parts.env();
    this.node = node;
  }

  public boolean isEmpty() {
    return items.isEmpty();
  }

  /** The place in the queue of work that bears that date. */
  long nanosOf(long wallMillis) {
    NodeClock clock = node.parts.clock();
    long ageMillis = Math.min(OLDEST_MILLIS, clock.wallMillis() - wallMillis);
    return clock.turnNanos() - Math.max(0, ageMillis) * 1_000_000;
  }

  /** A failure's configurations have come. */
  public void begin() {
    if (!isDue) {
      turnCalls = FIRST_TURN_CALLS;
      beganNanos = node.parts.clock().turnNanos();
      madeNanos = beganNanos;
      lagNanos = 0;
      goesByRank = backlogs.areLong();
    }
  }

  /** How long ago the work began. On an overloaded node it can last for seconds. */
  public long ageNanos() {
    return node.parts.clock().turnNanos() - beganNanos;
  }

  /** Has the partition's configuration taken in the turn of a call that was made at that time. */
  public void addConfig(int partition, long sinceNanos) {
    add(sinceNanos, new TakeConfig(partition));
  }

  /**
   * Has a primary that can commit again do so in stretches, each in the turn of its age. A busy
   * partition's youngest writes would otherwise go ahead of other partitions' oldest.
   */
  public void addCommits(Primary primary) {
    long committed = primary.replica.commitIndex();
    long waiting = primary.replica.log.lastIndex() - committed;
    long oldestNanos = primary.partitions.oldestWriteNanos();
    if (waiting <= STRETCH_ENTRIES || oldestNanos == 0) {
      return;
    }
    begin();
    long gapNanos = (node.parts.clock().turnNanos() - oldestNanos) / waiting;
    primary.commitLimit = committed + STRETCH_ENTRIES;
    for (long done = STRETCH_ENTRIES; done < waiting; done += STRETCH_ENTRIES) {
      long next = done + STRETCH_ENTRIES;
      long limit = next < waiting ? committed + next : Long.MAX_VALUE;
      add(oldestNanos + done * gapNanos, new Commit(primary, limit));
    }
  }

  private void add(long sinceNanos, Job job) {
    lagNanos = Math.max(lagNanos, Math.min(LONGEST_LAG_NANOS, beganNanos - sinceNanos));
    Rank rank = goesByRank ? job.rank(node) : Rank.BY_AGE;
    items.add(new Item(rank, sinceNanos, serial++, job));
    if (!isDue) {
      isDue = true;
      env.atEndOfTurn(workOff);
    }
  }

  /** Keeps a call for its turn, unless it can begin at once or belongs elsewhere. */
  public boolean keeps(Caller caller, Request request) {
    if (items.isEmpty()) {
      backlogs.onCall(request, node.parts.clock());
    }
    return (!items.isEmpty() || node.pushedConfigs.hasTakeover(node.numberOf(request.partition())))
        && keepIfLedHere(caller, request);
  }

  /** Apart from the path of every call, whose compiled code its first run would cost. */
  private boolean keepIfLedHere(Caller caller, Request request) {
    Config config = node.configOf(node.numberOf(request.partition()));
    if (config == null || config.primary().node() != node.self.node()) {
      return false;
    }
    if (request instanceof WriteRequest sent) {
      madeNanos = nanosOf(sent.write().issuedMillis());
    }
    add(madeNanos, new Call(caller, request));
    bytes += weightOf(request);
    while (bytes > MOST_BYTES) {
      removeOldest().run(node);
    }
    return true;
  }

  private void workOff() {
    long now = env.nanos();
    long passedNanos = Math.min(now - beganNanos, LONGEST_LAG_NANOS);
    long ripeNanos = now - lagNanos + passedNanos * passedNanos / GAINING_NANOS;
    int done = 0;
    List<Job> jobs = new ArrayList<>();
    while (!items.isEmpty()
        && done < (items.element().sinceNanos <= ripeNanos ? turnCalls : UNRIPE_CALLS)) {
      Job job = removeOldest();
      jobs.add(job);
      done += job.cost();
    }
    for (int from = 0; from < jobs.size(); from += WARMED_TOGETHER) {
      runWarm(jobs.subList(from, Math.min(jobs.size(), from + WARMED_TOGETHER)));
    }
    boolean isBehind = done >= turnCalls;
    if (isBehind) {
      turnCalls += isLosingGround(now) ? turnCalls : MORE_CALLS_PER_TURN;
    }
    isDue = !items.isEmpty();
    if (isDue) {
      env.schedule(isBehind ? 0 : PAUSE_NANOS, workOff);
    }
    node.pushedConfigs.announceIfEmpty();
  }

  private boolean isLosingGround(long now) {
    return !items.isEmpty() && now - items.element().sinceNanos > lagNanos + LOSING_NANOS;
  }

  private Job removeOldest() {
    Job job = items.remove().job;
    bytes -= job instanceof Call call ? weightOf(call.request) : 0;
    return job;
  }

  /** What was fetched into the processor's cache when the calls came has left it since. */
  private void runWarm(List<Job> jobs) {
    int[] partitions = new int[jobs.size()];
    for (int i = 0; i < partitions.length; i++) {
      partitions[i] = jobs.get(i).partition();
    }
    node.readAhead.expect(partitions, partitions.length);
    for (Job job : jobs) {
      job.run(node);
    }
  }

  private record TakeConfig(int partition) implements Job {
    @Override
    public Rank rank(ReplicaHost node) {
      Primary primary = node.primaryOf(partition);
      return primary != null && primary.partitions.hasLightCaller() ? Rank.LIGHT : Rank.CONFIG;
    }

    @Override
    public int cost() {
      return CALLS_PER_CONFIG;
    }

    @Override
    public void run(ReplicaHost node) {
      node.pushedConfigs.take(partition);
    }
  }

  private record Commit(Primary primary, long limit) implements Job {
    @Override
    public int partition() {
      return primary.replica.partition;
    }

    @Override
    public int cost() {
      return STRETCH_ENTRIES / 2;
    }

    @Override
    public void run(ReplicaHost node) {
      primary.commitLimit = Math.max(primary.commitLimit, limit);
      primary.advance();
    }
  }

  private record Call(Caller caller, Request request) implements Job {
    @Override
    public int partition() {
      return request.partition();
    }

    @Override
    public Rank rank(ReplicaHost node) {
      return caller.isLight() ? Rank.LIGHT : Rank.BY_AGE;
    }

    @Override
    public int cost() {
      return 1;
    }

    @Override
    public void run(ReplicaHost node) {
      if (!node.failoverBacklog.offer.test(caller, request)) {
        caller.redirect(request.tag(), request.partition(), Status.NOT_PRIMARY);
      }
    }
  }

  private static int weightOf(Request request) {
    return Admission.weightOf(
        request instanceof WriteRequest sent
            ? sent.write().command()
            : ((ReadRequest) request).command());
  }
}
