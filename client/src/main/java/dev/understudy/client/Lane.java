package dev.understudy.client;

import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The open calls to one partition, oldest first. A partition with none has no lane. */
final class Lane {
  private static final long FIRST_PAUSE_NANOS = 4_000_000;
  private static final long LONGEST_PAUSE_NANOS = 128_000_000;
  private static final int SMALLEST_WINDOW = 4;

  final int partition;

  /** Where the calls that have been sent are waiting: at the primary, or at a relay. */
  @Nullable Link target;

  /** The node that they are meant for. */
  int primary;

  boolean relayed;
  int relayChoice;

  /** Whether something other than delay has suggested that the route is old. */
  boolean doubtsRoute;

  long lastLocateNanos;
  long nextLocateNanos;
  long lastLookupNanos;

  /** How many replicas have said, since they were last asked, that they know nothing of it. */
  int cluelessReplicas;

  /** Why the last attempt failed, for the caller if time runs out. */
  String trouble = "no answer came";

  private @Nullable Call oldest;
  private @Nullable Call newest;
  private @Nullable PriorityQueue<Call> unsent;
  private int inFlight;
  private int window = Integer.MAX_VALUE;
  private long pauseNanos;
  private long resumeNanos;

  Lane(int partition) {
    this.partition = partition;
  }

  boolean isEmpty() {
    return oldest == null;
  }

  Call oldest() {
    return Objects.requireNonNull(oldest);
  }

  void add(Call call) {
    call.older = newest;
    if (newest == null) {
      oldest = call;
    } else {
      newest.newer = call;
    }
    newest = call;
  }

  void remove(Call call) {
    detach(call);
    call.finished = true;
    if (call.older == null) {
      oldest = call.newer;
    } else {
      call.older.newer = call.newer;
    }
    if (call.newer == null) {
      newest = call.older;
    } else {
      call.newer.older = call.older;
    }
    call.older = null;
    call.newer = null;
    dropFinished();
  }

  /** Makes an attempt. */
  void send(Call call, Link link, long now) {
    call.attempts++;
    call.doubts++;
    call.sentNanos = now;
    call.link = link;
    inFlight++;
    link.openCalls++;
    link.send(call.request(relayed));
  }

  /** Lets a call wait to be sent, and stops waiting for any attempt that it has made. */
  void hold(Call call) {
    detach(call);
    if (unsent == null) {
      unsent = new PriorityQueue<>(Comparator.comparingLong(each -> each.serial));
    }
    unsent.add(call);
  }

  /**
   * Takes back every call that awaits an answer.
   *
   * @param undelivered whether their attempts are known not to have arrived
   */
  void recall(boolean undelivered) {
    for (Call call = oldest; call != null && inFlight > 0; call = call.newer) {
      if (call.link != null) {
        call.doubts -= undelivered ? 1 : 0;
        hold(call);
      }
    }
  }

  private void detach(Call call) {
    if (call.link != null) {
      call.link.openCalls--;
      call.link = null;
      inFlight--;
    }
  }

  boolean hasUnsent() {
    return unsent != null && !unsent.isEmpty();
  }

  boolean maySend(long now) {
    return now >= resumeNanos && inFlight < window;
  }

  /** Sends the calls that wait, oldest first, as far as the pause and the window allow. */
  void sendUnsent(Link link, long now) {
    while (unsent != null && !unsent.isEmpty() && maySend(now)) {
      send(unsent.remove(), link, now);
      dropFinished();
    }
  }

  private void dropFinished() {
    while (unsent != null && !unsent.isEmpty() && unsent.element().finished) {
      unsent.remove();
    }
  }

  /**
   * Waits longer after a refusal, and shrinks the window to what the primary took. One pause covers
   * all the calls that were sent together.
   */
  void backOff(long now, Pace pace, RandomGenerator random) {
    if (now >= resumeNanos) {
      pauseNanos =
          Math.min(pace.stretch(LONGEST_PAUSE_NANOS), Math.max(FIRST_PAUSE_NANOS, 2 * pauseNanos));
      resumeNanos = now + pauseNanos / 2 + (random.nextLong() >>> 1) % pauseNanos;
      window = inFlight;
    }
    window = Math.max(SMALLEST_WINDOW, window - 1);
  }

  /** Each success makes room for two calls, so the window doubles with each round trip. */
  void onSuccess() {
    doubtsRoute = false;
    pauseNanos = 0;
    if (window < Integer.MAX_VALUE) {
      window++;
    }
  }

  /** Forgets what an earlier primary's refusals taught. */
  void resume() {
    pauseNanos = 0;
    resumeNanos = 0;
    window = Integer.MAX_VALUE;
  }
}
