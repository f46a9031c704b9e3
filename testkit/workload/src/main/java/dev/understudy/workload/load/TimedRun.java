package dev.understudy.workload.load;

import dev.understudy.client.Outcome;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One client's warm-up, measured time and drain: an open loop, a closed loop, or both at once. */
final class TimedRun {
  /** So that answers are read between the sends of a client that has fallen behind. */
  private static final int MAX_SENDS_PER_TURN = 128;

  /** Beyond this, due requests wait unsent. Their waits still count from when they were due. */
  private static final int MAX_OPEN = 1 << 16;

  private static final long PAUSE_NANOS = 1_000_000;

  private final Environment env;
  private final Caller caller;
  private final LongSupplier clock;
  private final List<Arrivals> streams;
  private final long end;
  private final Runnable done;
  private int inFlight;
  private boolean limited = true;
  private LongConsumer sendAnother = now -> {};
  private @Nullable Timer timer;

  TimedRun(
      Environment env,
      Caller caller,
      LongSupplier clock,
      List<Arrivals> streams,
      long end,
      Runnable done) {
    this.env = env;
    this.caller = caller;
    this.clock = clock;
    this.streams = streams;
    this.end = end;
    this.done = done;
  }

  /** Sends another request whenever fewer than so many are open. */
  void keepOpen(int requests, LongConsumer send) {
    inFlight = requests;
    sendAnother = send;
  }

  /** Sends every request when it is due, to a client that refuses what is too much. */
  void leaveLimitsToClient() {
    limited = false;
  }

  void start(long at) {
    caller.listen(this::onEnded);
    wakeIn(at - clock.getAsLong());
  }

  private void onEnded(Outcome outcome, long now) {
    if (inFlight == 0 && caller.open() > 0) {
      return;
    }
    if (now >= end) {
      if (caller.open() == 0) {
        wakeIn(0);
      }
    } else if (inFlight > 0 && outcome != Outcome.OK) {
      // A refusal may take no time at all, so answering it at once could spin.
      wakeIn(PAUSE_NANOS);
    } else if (caller.open() < inFlight && caller.openBytes() < LoadDriver.MAX_OPEN_BYTES) {
      sendAnother.accept(now);
    }
  }

  private void onWake() {
    long now = clock.getAsLong();
    boolean outOfTime = now >= end + LoadDriver.PATIENCE_NANOS;
    if (outOfTime || (now >= end && caller.open() == 0 && earliest() == null)) {
      finish(now);
      return;
    }
    for (int sent = 0; sent < MAX_SENDS_PER_TURN; sent++) {
      Arrivals stream = earliest();
      if (limited
          && (caller.open() >= Math.max(MAX_OPEN, inFlight)
              || caller.openBytes() >= LoadDriver.MAX_OPEN_BYTES)) {
        wakeIn(PAUSE_NANOS);
        return;
      } else if (stream != null && stream.next() <= now) {
        caller.send(stream.operation.get(), stream.user.getAsInt(), stream.next());
        stream.advance();
      } else if (now < end && caller.open() < inFlight) {
        sendAnother.accept(now);
      } else {
        long idleUntil = now < end ? end : end + LoadDriver.PATIENCE_NANOS;
        wakeIn((stream != null ? stream.nextSend(now) : idleUntil) - now);
        return;
      }
    }
    wakeIn(0);
  }

  private @Nullable Arrivals earliest() {
    Arrivals earliest = null;
    for (Arrivals stream : streams) {
      earliest =
          stream.next() < (earliest == null ? Arrivals.NO_MORE : earliest.next())
              ? stream
              : earliest;
    }
    return earliest;
  }

  private void wakeIn(long nanos) {
    if (timer != null) {
      timer.cancel();
    }
    timer =
        env.schedule(
            Math.max(0, nanos),
            () -> {
              timer = null;
              onWake();
            });
  }

  private void finish(long now) {
    caller.giveUp(now);
    for (Arrivals stream : streams) {
      for (; stream.next() != Arrivals.NO_MORE; stream.advance()) {
        caller.skip(stream.operation.get(), stream.user.getAsInt(), stream.next(), now);
      }
    }
    done.run();
  }
}
