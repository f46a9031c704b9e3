import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** One core with its queues. Work is in ms, and a write on three warm nodes costs 1 in all. */
final class Node {
  static final double RUN = 0.5;
  static final double LOG = 0.08;
  static final double APPLY = 0.17;

  /** Reading an old write from the log and sending it. */
  private static final double FEED = 0.12;

  private static final double MOST_UNAPPLIED_MS = 300;
  private static final double COMPILERS_SHARE = 0.3;
  private static final int COMPILING_MS = 40_000;

  /** Code starts three times as slow, and so much work of its kind takes off 63% of the excess. */
  private static final double WARMING_WORK_MS = 1500;

  record Queued(Slice.Batch batch, int attempt, int since, int doneAt) {}

  final int id;
  final List<Slice> slices = new ArrayList<>();
  final BitSet stops = new BitSet();
  final ArrayDeque<Queued> calls = new ArrayDeque<>();
  final ArrayDeque<Queued> entries = new ArrayDeque<>();
  final ArrayDeque<Queued> syncing = new ArrayDeque<>();
  int led;
  int syncMs = 1;
  double speed = 1;
  boolean dead;
  boolean leaving;

  /** When its peers will know of its death. */
  int knownDeadAt;

  /** For how long it has been stopped or dead. */
  int silentMs;

  /** Work that has come since the rule last looked, and the time that it had for it. */
  double demandSinceTick;

  double timeSinceTick;

  double unapplied;

  /** What is left of this millisecond. Work that overruns it is taken from the next. */
  double budget;

  int startedAt = -COMPILING_MS;
  private double leadWork = 1e9;
  private double backupWork = 1e9;
  private double leadColdness = 1;
  private double backupColdness = 1;

  Node(int id) {
    this.id = id;
  }

  void die(int knownAt) {
    dead = true;
    knownDeadAt = knownAt;
    entries.clear();
    syncing.clear();
    calls.clear();
    unapplied = 0;
  }

  void start(int now) {
    dead = false;
    leaving = false;
    startedAt = now;
    leadWork = 0;
    backupWork = 0;
  }

  boolean runs() {
    return silentMs == 0 && !dead;
  }

  int callDelay(int now) {
    return calls.isEmpty() ? 0 : now - calls.peek().since;
  }

  /** For how long its primaries have waited for its oldest acknowledgement. */
  int ackDelay(int now) {
    Queued oldest = syncing.isEmpty() ? entries.peek() : syncing.peek();
    return Math.max(silentMs, oldest == null ? 0 : now - oldest.since);
  }

  void onCall(Slice.Batch batch, int now) {
    calls.add(new Queued(batch, batch.attempt, now, 0));
  }

  /** Returns what running the batch will take here. */
  double runCost(Slice slice, double unit) {
    return unit * RUN * slice.weight * leadColdness;
  }

  /** One millisecond, in which a batch stands for {@code unit} ms of work on all its nodes. */
  void step(int now, double unit, boolean feedsEagerly) {
    silentMs = dead || stops.get(now) ? silentMs + 1 : 0;
    if (silentMs > 0) {
      return;
    }
    if (now % 16 == 0 || now == startedAt) {
      leadColdness = 1 + 2 * Math.exp(-leadWork / WARMING_WORK_MS);
      backupColdness = 1 + 2 * Math.exp(-backupWork / WARMING_WORK_MS);
    }
    double time = speed * (now - startedAt < COMPILING_MS ? 1 - COMPILERS_SHARE : 1);
    timeSinceTick += time;
    budget = time + Math.min(0, budget);
    while (!syncing.isEmpty() && syncing.peek().doneAt <= now) {
      Queued done = syncing.remove();
      if (done.attempt == done.batch.attempt) {
        done.batch.synced |= 1 << done.batch.slice.placeOf(this);
      }
    }
    logEntries(now, unit);
    apply(unapplied - MOST_UNAPPLIED_MS);
    if (feedsEagerly) {
      feed(unit, time / 3);
    }
    runCalls(now, unit);
    apply(unapplied);
    feed(unit, budget);
  }

  private void logEntries(int now, double unit) {
    while (budget > 0 && !entries.isEmpty() && entries.peek().since < now) {
      sync(entries.remove(), now);
      budget -= unit * LOG * backupColdness;
      takeForApplying(unit);
      demandSinceTick += unit * (LOG + APPLY) * backupColdness;
    }
  }

  private void takeForApplying(double work) {
    unapplied += work * APPLY * backupColdness;
    backupWork += work * (LOG + APPLY);
  }

  /** An entry waits for the sync that is under way, and then for its own. */
  private void sync(Queued entry, int now) {
    int doneAt = (now + 2 * syncMs - 1) / syncMs * syncMs;
    syncing.add(new Queued(entry.batch, entry.attempt, entry.since, doneAt));
  }

  private void apply(double wanted) {
    double done = Math.max(0, Math.min(budget, wanted));
    unapplied -= done;
    budget -= done;
  }

  private void runCalls(int now, double unit) {
    while (budget > 0 && !calls.isEmpty()) {
      Queued call = calls.remove();
      Slice slice = call.batch.slice;
      if (call.attempt != call.batch.attempt) {
        budget -= unit * RUN / 5; // It is read, and sent on.
        continue;
      }
      budget -= runCost(slice, unit);
      leadWork += unit * RUN;
      Queued entry = new Queued(call.batch, call.attempt, now, 0);
      sync(entry, now);
      for (int place = 0; place < 3; place++) {
        Node holder = slice.holders[place];
        if (holder.dead || slice.missed[place] > 0) {
          slice.missed[place]++;
        } else if (holder != this) {
          holder.entries.add(entry);
        }
      }
    }
  }

  /** Sends what returned holders have missed, one slice after the other, as fast as they apply. */
  private void feed(double unit, double allowed) {
    for (int i = 0; i < slices.size() && allowed > 0 && budget > 0; i++) {
      Slice slice = slices.get(i);
      for (int place = 0;
          place < 3 && slice.primary == this && slice.members != Slice.ALL;
          place++) {
        Node holder = slice.holders[place];
        if (slice.missed[place] > 0 && holder.runs() && holder.unapplied < 20) {
          double batches = Math.min(slice.missed[place], allowed / (unit * FEED));
          slice.missed[place] -= batches;
          budget -= batches * unit * FEED;
          allowed -= batches * unit * FEED;
          holder.takeForApplying(batches * unit);
        }
      }
    }
  }
}
