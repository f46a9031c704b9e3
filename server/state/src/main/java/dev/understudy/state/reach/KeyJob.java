package dev.understudy.state.reach;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.machine.JobProgress;
import dev.understudy.state.machine.ListJobFailures;
import dev.understudy.state.machine.MarkJob;
import dev.understudy.state.machine.ReadJob;
import dev.understudy.state.machine.Visit;
import dev.understudy.state.machine.VisitIfThere;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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

  /** A key that has moved its rows after so many listings in a row is called without a look. */
  private static final int MOST_LOOKS = 8;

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
  private final Set<Integer> withFailures = new TreeSet<>();

  /** The partitions in which a job has passed keys over. */
  private final Map<Long, List<Integer>> withDoubts = new TreeMap<>();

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
    /**
     * The run has been noted, so that an interruption no longer forgets it. Keys are needed next.
     */
    default void onBegun(Runnable keysAreReady) {
      keysAreReady.run();
    }

    /** In their natural order. */
    List<String> keysOf(int partition);

    /** For each of those keys, a group in which it had a row. Without any, all keys are called. */
    default List<byte[]> groupsOf(int partition) {
      return List.of();
    }

    /** Brings that partition's keys up to date. */
    default void listAgain(int partition, Runnable then) {
      then.run();
    }

    /** So many of the keys that were passed had been erased, and got no call. */
    default void onErased(long keys) {}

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
                plan.name,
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
      mark(plan.name, 0, false, this::begin);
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
    listener.onBegun(this::takeFirstPartitions);
  }

  private void takeFirstPartitions() {
    for (int i = 0; i < PARTITIONS_AT_ONCE; i++) {
      takeNextPartition();
    }
  }

  private void takeNextPartition() {
    if (nextPartition < plan.partitions) {
      int partition = nextPartition++;
      List<String> keys = listener.keysOf(partition);
      List<byte[]> groups =
          plan.featureLevel < Levels.SECOND ? List.of() : listener.groupsOf(partition);
      new Round(
              plan.name, partition, keys, groups, () -> settleDoubts(plan.name, 1, partition, keys))
          .findPlace(false);
    }
  }

  /** A key that was passed over may only have moved its rows. */
  private void settleDoubts(long job, int looks, int partition, List<String> listed) {
    Set<String> doubted = new TreeSet<>();
    Runnable listedAgain =
        () -> {
          List<String> keys = listener.keysOf(partition);
          List<byte[]> groups = looks < MOST_LOOKS ? listener.groupsOf(partition) : List.of();
          List<Integer> places =
              IntStream.range(0, keys.size())
                  .filter(at -> doubted.contains(keys.get(at)))
                  .boxed()
                  .toList();
          List<String> left = places.stream().map(keys::get).toList();
          long sequel = VisitIfThere.sequelOf(job);
          left.forEach(doubted::remove);
          listener.onErased(listed.stream().filter(doubted::contains).count());
          new Round(
                  sequel,
                  partition,
                  left,
                  groups.isEmpty() ? groups : places.stream().map(groups::get).toList(),
                  () -> settleDoubts(sequel, looks + 1, partition, left))
              .findPlace(false);
        };
    listFailures(
        partition,
        new ListJobFailures(VisitIfThere.doubtsOf(job), run, 0),
        each -> doubted.add(each.key()),
        () -> {
          if (doubted.isEmpty()) {
            onPartitionFinished();
          } else {
            withDoubts.computeIfAbsent(job, absent -> new ArrayList<>()).add(partition);
            listener.listAgain(partition, listedAgain);
          }
        });
  }

  /** None are kept below the second feature level. */
  private void listFailures(
      int partition, ListJobFailures from, Consumer<ListJobFailures.Failed> taker, Runnable then) {
    if (plan.featureLevel < Levels.SECOND) {
      then.run();
      return;
    }
    primaries.read(
        partition,
        from,
        bytes -> {
          List<ListJobFailures.Failed> found = ListJobFailures.ANSWER.fromBytes(bytes);
          found.forEach(taker);
          if (found.isEmpty()) {
            then.run();
          } else {
            long next = found.get(found.size() - 1).number() + 1;
            listFailures(partition, new ListJobFailures(from.job(), run, next), taker, then);
          }
        },
        this::stop);
  }

  private void onPartitionFinished() {
    if (++finishedPartitions == plan.partitions) {
      end();
    }
    takeNextPartition();
  }

  /** An end forgets the failures. Those come last, so that no later command reports none. */
  private void end() {
    List<Integer> others =
        IntStream.range(0, plan.partitions)
            .filter(each -> !withFailures.contains(each))
            .boxed()
            .toList();
    Runnable tidy = () -> endSequels(withDoubts.keySet().iterator());
    noteEnd(plan.name, others, () -> noteEnd(plan.name, List.copyOf(withFailures), tidy));
  }

  private void endSequels(Iterator<Long> jobs) {
    if (!jobs.hasNext()) {
      listener.onFinished(failedCalls);
      return;
    }
    long job = jobs.next();
    List<Integer> partitions = Objects.requireNonNull(withDoubts.get(job));
    noteEnd(
        VisitIfThere.doubtsOf(job),
        partitions,
        () -> noteEnd(VisitIfThere.sequelOf(job), partitions, () -> endSequels(jobs)));
  }

  private void noteEnd(long job, List<Integer> partitions, Runnable then) {
    inEach(partitions, (partition, done) -> mark(job, partition, true, done), then);
  }

  private void mark(long job, int partition, boolean ends, Runnable then) {
    primaries.write(partition, new MarkJob(job, run, ends), unused -> then.run(), this::stop);
  }

  private void readProgress(long job, int partition, Consumer<JobProgress> then) {
    primaries.read(
        partition,
        new ReadJob(job),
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
    private final long job;
    private final int partition;
    private final List<String> keys;
    private final List<byte[]> groups;
    private final Runnable then;
    private final Set<String> named = new TreeSet<>();
    private int passed;
    private int open;
    private boolean isInDoubt;

    Round(long job, int partition, List<String> keys, List<byte[]> groups, Runnable then) {
      this.job = job;
      this.partition = partition;
      this.keys = keys;
      this.groups = groups;
      this.then = then;
    }

    void findPlace(boolean hasCalled) {
      readProgress(
          job,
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
              onPartitionFinished();
            } else if (passed < keys.size()) {
              awaitTurn();
            } else {
              failedCalls += progress.failed();
              if (progress.failed() == 0) {
                then.run();
              } else {
                withFailures.add(partition);
                listFailures(partition, new ListJobFailures(job, run, 0), this::onListed, then);
              }
            }
          });
    }

    private void pass(int more, boolean now) {
      passed += more;
      listener.onPassed(job == plan.name ? more : 0, now);
    }

    private void onListed(ListJobFailures.Failed failed) {
      if (Partitioning.partitionOf(failed.key(), plan.partitions) == partition) {
        name(failed.key(), failed.reason());
      } else {
        // Each part of a partition that was divided has all of its failures.
        failedCalls--;
      }
    }

    private void name(String key, @Nullable String failure) {
      if (failure != null && named.add(key)) {
        listener.onFailed(key, failure);
      }
    }

    /** A batch has at most a hundredth of a second's calls. */
    private void awaitTurn() {
      int most = Math.max(1, Math.min(MOST_CALLS_AT_ONCE, plan.callsPerSecond / 100));
      List<Visit> batch = new ArrayList<>();
      for (int at = passed, bytes = 0;
          at < keys.size() && batch.size() < most && bytes < ENOUGH_BYTES;
          at++) {
        byte[] call = plan.callFor.apply(keys.get(at));
        batch.add(new Visit(job, run, at == passed ? null : keys.get(at - 1), keys.get(at), call));
        bytes += call.length;
      }
      long waitNanos = Math.max(0, nextCallNanos - env.nanos());
      nextCallNanos = env.nanos() + waitNanos + batch.size() * 1_000_000_000L / plan.callsPerSecond;
      env.schedule(waitNanos, () -> send(batch));
    }

    private void send(List<Visit> batch) {
      open = batch.size();
      isInDoubt = false;
      for (int at = 0; at < batch.size() && !hasStopped; at++) {
        Visit visit = batch.get(at);
        primaries.write(
            partition,
            groups.isEmpty() ? visit : new VisitIfThere(visit, groups.get(passed + at)),
            result -> onAnswer(visit, result, batch.size()),
            KeyJob.this::stop);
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
