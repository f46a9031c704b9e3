package dev.understudy.state.work;

import dev.understudy.env.Environment;
import dev.understudy.env.Warmer;
import dev.understudy.env.Work;
import dev.understudy.state.rows.Miss;
import dev.understudy.state.work.WorkQueue.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of a {@link WorkQueue}. When a call is set aside, this passes to the next
 * thread in the middle of a batch.
 */
final class WorkerSide {
  private static final int WARMED_TOGETHER = 64;

  private final Environment env;
  private final Warmer warmer = new Warmer();
  private final WorkQueue.Batches batches;
  private final List<Task> tasks = new ArrayList<>();
  private List<Task> done = new ArrayList<>();
  private List<Missed> missed = new ArrayList<>(0);
  private int next;
  private final AtomicReference<@Nullable Running> kept = new AtomicReference<>();

  /** The call that the worker is in, for the watchdog. */
  final AtomicReference<@Nullable Running> running = new AtomicReference<>();

  /** The methods whose calls are sent back, since there is no room to set one more aside. */
  volatile Set<Integer> barredMethods = Set.of();

  final LaterPace laterPace;

  record Running(Task task, Invocation call) {
    /** Holds back the partition's later tasks. */
    void park() {
      Objects.requireNonNull(task.track()).parked = new ArrayList<>();
    }

    void cancelParking() {
      Objects.requireNonNull(task.track()).parked = null;
    }
  }

  /** A track that is parked, with the task that is to run again at its front. */
  record Missed(Track track, Miss miss) {}

  /** How a batch ended for the thread that began it. */
  sealed interface Outcome {}

  /** Every task has run, or is parked. The calls are those that reached the service. */
  record Ended(
      List<Task> done, List<Running> delayed, List<Missed> missed, int calls, Runnable report)
      implements Outcome {}

  /** This call was set aside and has now returned. Another thread took over the batch. */
  record Late(Running returned) implements Outcome {}

  WorkerSide(Environment env, WorkQueue.Batches batches) {
    this.env = env;
    this.batches = batches;
    laterPace = new LaterPace(env);
  }

  /**
   * Runs what is left, and then a new batch.
   *
   * @param delaying whether to treat its first call as if it had been slow
   */
  Outcome run(List<Task> batch, long nanos, boolean delaying) {
    // A call that was set aside has had the worker until now.
    laterPace.stop();
    batches.begin(nanos);
    tasks.addAll(batch);
    List<Running> delayed = List.of();
    int calls = 0;
    for (int warmed = next; next < tasks.size(); ) {
      // An engine looks ahead too, through the partitions' objects.
      while (warmed < Math.min(tasks.size(), next + WARMED_TOGETHER)) {
        int from = warmed;
        warmed = Math.min(tasks.size(), from + WARMED_TOGETHER);
        warm(tasks.subList(from, warmed));
      }
      batches.lookAhead(tasks, next);
      Task task = tasks.get(next++);
      Track track = task.track();
      if (track != null && track.parked != null) {
        track.parked.add(task);
        continue;
      }
      if ((task.deadlineNanos() != Long.MAX_VALUE && env.workerNanos() > task.deadlineNanos())
          || (!barredMethods.isEmpty() && barredMethods.contains(task.method()))) {
        task.onLate();
      }
      Invocation call = task.run();
      if (call != null) {
        if (task.isLater()) {
          laterPace.start();
        }
        env.did(Work.CALL);
        Running watched = new Running(task, call);
        if (!runWatched(watched)) {
          return new Late(watched);
        } else if (delaying && delayed.isEmpty()) {
          watched.park();
          laterPace.stop();
          delayed = List.of(watched);
          calls++;
          continue;
        }
        conclude(task);
        laterPace.stop();
        calls += Objects.requireNonNull(track).isAside() ? 0 : 1;
      } else {
        endOrPark(task);
      }
    }
    Ended ended = new Ended(done, delayed, missed, calls, batches.end());
    missed = new ArrayList<>(0);
    done = new ArrayList<>();
    tasks.clear();
    next = 0;
    return ended;
  }

  private void warm(List<Task> coming) {
    warmer.touch(coming);
    Track[] tracks = new Track[coming.size()];
    int count = 0;
    for (int i = 0; i < tracks.length; i++) {
      Track track = coming.get(i).track();
      if (track != null && (count == 0 || tracks[count - 1] != track)) {
        tracks[count++] = track;
      }
    }
    warmer.warm(tracks, count);
  }

  /** Returns whether this thread is still the worker. */
  private boolean runWatched(Running watched) {
    running.lazySet(watched);
    watched.call.run();
    if (!watched.call.trySettle()) {
      // The watchdog holds this lock until it has replaced the thread, or has failed to.
      synchronized (watched) {
        if (!takeBack(watched)) {
          return false;
        }
      }
    }
    running.lazySet(null);
    return true;
  }

  /** The watchdog has settled this call, and could not set it aside. */
  void keep(Running slow) {
    slow.cancelParking();
    kept.set(slow);
    running.set(slow);
  }

  /** Settles a call that was kept anew. It succeeds for whichever thread comes first. */
  boolean takeBack(Running slow) {
    return kept.compareAndSet(slow, null);
  }

  /** Goes on with a partition whose call has returned or been revoked. */
  void resume(Running ended) {
    unpark(Objects.requireNonNull(ended.task.track()));
    conclude(ended.task);
  }

  void unpark(Track track) {
    tasks.addAll(next, Objects.requireNonNull(track.parked));
    track.parked = null;
  }

  private void conclude(Task call) {
    call.conclude();
    endOrPark(call);
  }

  private void endOrPark(Task call) {
    Miss miss = call.takeMiss();
    if (miss == null) {
      done.add(call);
    } else {
      Track track = Objects.requireNonNull(call.track());
      track.parked = new ArrayList<>(List.of(call));
      missed.add(new Missed(track, miss));
    }
  }
}
