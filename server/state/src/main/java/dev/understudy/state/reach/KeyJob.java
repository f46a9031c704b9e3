package dev.understudy.state.reach;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.machine.JobProgress;
import dev.understudy.state.machine.ListJobFailures;
import dev.understudy.state.machine.MarkJob;
import dev.understudy.state.machine.ReadJob;
import dev.understudy.state.machine.Visit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write once for each of the keys that it is given. The partitions remember how far it has
 * come, so it keeps nothing of its own, and a later one with the same name goes on from there.
 */
public final class KeyJob {
  private static final int PARTITIONS_AT_ONCE = 32;

  /** Callers' writes wait behind so many. */
  private static final int MOST_CALLS_AT_ONCE = 64;

  private static final int ENOUGH_BYTES = 256 << 10;

  private final Environment env;
  private final Primaries primaries;
  private final Plan plan;
  private final Listener listener;
  private long run;
  private int nextPartition;
  private int finishedPartitions;
  private long failedCalls;
  private long nextCallNanos;
  private boolean hasStopped;
  private boolean hasBegun;
  private final List<Integer> withFailures = new ArrayList<>();
  private final List<Integer> withoutFailures = new ArrayList<>();

  /**
   * What to do.
   *
   * @param name tells this job from others
   * @param startsOver whether to begin with the first keys, whatever an earlier run has done
   * @param featureLevel the cluster's
   */
  public record Plan(
      long name,
      int partitions,
      int callsPerSecond,
      boolean startsOver,
      int featureLevel,
      Function<String, byte[]> callFor) {}

  /** Gives the keys, and hears what becomes of them. */
  public interface Listener {
    /** In their natural order. */
    List<String> keysOf(int partition);

    /** So many more keys are done with: now, or else before this job started. */
    void onPassed(int keys, boolean now);

    /** It comes once for each failed call of the run, also from before an interruption. */
    void onFailed(String key, String reason);

    /** The count is of the whole run, also before any interruption. */
    void onFinished(long failedCalls);

    void onStopped(String reason);
  }

  public KeyJob(Environment env, Primaries primaries, Plan plan, Listener listener) {
    this.env = env;
    this.primaries = primaries;
    this.plan = plan;
    this.listener = listener;
  }

  public void start() {
    nextCallNanos = env.nanos();
    List<Integer> all = IntStream.range(0, plan.partitions).boxed().toList();
    List<JobProgress> found = new ArrayList<>();
    inEach(
        all,
        (partition, done) ->
            readProgress(
                partition,
                progress -> {
                  found.add(progress);
                  done.run();
                }),
        () -> chooseRun(found));
  }

  /** No partition can speak for another, since a restore or a recovery may set back any of them. */
  private void chooseRun(List<JobProgress> found) {
    run = found.stream().mapToLong(JobProgress::run).max().orElseThrow();
    List<JobProgress> ended = found.stream().filter(each -> each.asOf(run).hasEnded()).toList();
    if (plan.startsOver) {
      run++;
      mark(0, false, this::begin);
    } else if (ended.size() == found.size() || !ended.stream().allMatch(JobProgress::isEndOwn)) {
      // The command that ended it may not have learned so.
      stop(
          "this command has already run for every key, so nothing was written. Add --start-over to run it for every key once more.");
    } else {
      begin();
    }
  }

  /** Does some work in each of those partitions, a few at a time. */
  private static void inEach(
      List<Integer> partitions, BiConsumer<Integer, Runnable> work, Runnable then) {
    int now = Math.min(PARTITIONS_AT_ONCE, partitions.size());
    int[] open = {now};
    Runnable done =
        () -> {
          if (--open[0] == 0) {
            inEach(partitions.subList(now, partitions.size()), work, then);
          }
        };
    partitions.subList(0, now).forEach(partition -> work.accept(partition, done));
    if (now == 0) {
      then.run();
    }
  }

  private void begin() {
    hasBegun = true;
    for (int i = 0; i < PARTITIONS_AT_ONCE; i++) {
      takeNextPartition();
    }
  }

  private void takeNextPartition() {
    if (nextPartition < plan.partitions) {
      new Round(nextPartition++).findPlace(false);
    }
  }

  /** An end forgets the failures. Those come last, so that no later command reports none. */
  private void end() {
    BiConsumer<Integer, Runnable> noteEnd = (partition, done) -> mark(partition, true, done);
    inEach(
        withoutFailures,
        noteEnd,
        () -> inEach(withFailures, noteEnd, () -> listener.onFinished(failedCalls)));
  }

  private void mark(int partition, boolean ends, Runnable then) {
    primaries.write(partition, new MarkJob(plan.name, run, ends), unused -> then.run(), this::stop);
  }

  private void readProgress(int partition, Consumer<JobProgress> then) {
    primaries.read(
        partition,
        new ReadJob(plan.name),
        bytes -> then.accept(JobProgress.CODEC.fromBytes(bytes)),
        this::stop);
  }

  private void stop(String reason) {
    if (!hasStopped) {
      hasStopped = true;
      listener.onStopped(
          plan.startsOver && hasBegun ? reason + " To go on, leave out --start-over." : reason);
    }
  }

  /** The keys of one partition. */
  private final class Round {
    private final int partition;
    private final List<String> keys;
    private final Set<String> named = new TreeSet<>();
    private int passed;
    private int open;
    private boolean isInDoubt;

    Round(int partition) {
      this.partition = partition;
      keys = listener.keysOf(partition);
    }

    void findPlace(boolean hasCalled) {
      readProgress(
          partition,
          found -> {
            JobProgress progress = found.asOf(run);
            int place = passed;
            while (place < keys.size() && progress.hasPassed(keys.get(place))) {
              place++;
            }
            pass(place - passed, hasCalled);
            if (progress.run() != run) {
              stop("another command has ended this run of the job");
            } else if (progress.hasEnded()) {
              finish();
            } else if (passed < keys.size()) {
              awaitTurn();
            } else {
              failedCalls += progress.failed();
              (progress.failed() > 0 ? withFailures : withoutFailures).add(partition);
              if (progress.failed() > named.size() && plan.featureLevel >= Levels.SECOND) {
                nameFailures(0);
              } else {
                finish();
              }
            }
          });
    }

    private void pass(int more, boolean now) {
      passed += more;
      listener.onPassed(more, now);
    }

    private void nameFailures(long from) {
      primaries.read(
          partition,
          new ListJobFailures(plan.name, run, from),
          bytes -> onListed(ListJobFailures.ANSWER.fromBytes(bytes)),
          KeyJob.this::stop);
    }

    private void onListed(List<ListJobFailures.Failed> found) {
      for (ListJobFailures.Failed failed : found) {
        if (Partitioning.partitionOf(failed.key(), plan.partitions) == partition) {
          name(failed.key(), failed.reason());
        } else {
          // Each part of a partition that was divided has all of its failures.
          failedCalls--;
        }
      }
      if (found.isEmpty()) {
        finish();
      } else {
        nameFailures(found.get(found.size() - 1).number() + 1);
      }
    }

    private void name(String key, @Nullable String failure) {
      if (failure != null && named.add(key)) {
        listener.onFailed(key, failure);
      }
    }

    private void finish() {
      if (++finishedPartitions == plan.partitions) {
        end();
      }
      takeNextPartition();
    }

    /** A batch has at most a hundredth of a second's calls. */
    private void awaitTurn() {
      int most = Math.max(1, Math.min(MOST_CALLS_AT_ONCE, plan.callsPerSecond / 100));
      List<Visit> batch = new ArrayList<>();
      for (int at = passed, bytes = 0;
          at < keys.size() && batch.size() < most && bytes < ENOUGH_BYTES;
          at++) {
        byte[] call = plan.callFor.apply(keys.get(at));
        batch.add(
            new Visit(plan.name, run, at == passed ? null : keys.get(at - 1), keys.get(at), call));
        bytes += call.length;
      }
      long waitNanos = Math.max(0, nextCallNanos - env.nanos());
      nextCallNanos = env.nanos() + waitNanos + batch.size() * 1_000_000_000L / plan.callsPerSecond;
      env.schedule(waitNanos, () -> send(batch));
    }

    private void send(List<Visit> batch) {
      open = batch.size();
      isInDoubt = false;
      for (Visit visit : hasStopped ? List.<Visit>of() : batch) {
        primaries.write(
            partition, visit, result -> onAnswer(visit, result, batch.size()), KeyJob.this::stop);
      }
    }

    private void onAnswer(Visit visit, byte[] result, int ofCalls) {
      // It has run before, or has overtaken another.
      isInDoubt |= result.length == 0;
      if (result.length > 0) {
        name(visit.key(), Visit.failureIn(result));
      }
      if (--open == 0) {
        pass(isInDoubt ? 0 : ofCalls, true);
        if (isInDoubt || passed == keys.size()) {
          findPlace(true);
        } else {
          awaitTurn();
        }
      }
    }
  }
}
