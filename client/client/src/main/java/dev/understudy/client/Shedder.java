package dev.understudy.client;

import dev.understudy.protocol.routes.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decides how long calls may wait, and which of them are refused in an {@link Overload}. */
final class Shedder {
  static final String REASON = "overloaded: calls come faster than they are answered";

  private static final long MOST_MARGIN_NANOS = 250_000_000;
  private static final long ENDLESS_NANOS = Long.MAX_VALUE / 4;

  /** Answers must get their turn while a long backlog is given up. */
  private static final int MOST_SHED_IN_A_TICK = 32_768;

  private final ClientSettings settings;
  private final Routes routes;
  private final NodeConnections links;
  private final IntFunction<@Nullable Lane> lanes;
  private final Consumer<Call> drop;
  private final List<Lane> overlong = new ArrayList<>();
  private Overload overload;
  private long timeoutNanos;
  private boolean stopped;
  private boolean anyHeldBack;
  private long longestWaitNanos;

  Shedder(
      ClientSettings settings,
      Routes routes,
      NodeConnections links,
      IntFunction<@Nullable Lane> lanes,
      Consumer<Call> drop) {
    this.settings = settings;
    this.routes = routes;
    this.links = links;
    this.lanes = lanes;
    this.drop = drop;
    timeoutNanos = settings.timeoutNanos();
    overload = new Overload(timeoutNanos);
  }

  long timeoutNanos() {
    return timeoutNanos;
  }

  void setTimeoutNanos(long nanos) {
    timeoutNanos = nanos;
    overload = new Overload(nanos);
  }

  void takeRulesOf(Shedder earlier) {
    setTimeoutNanos(earlier.timeoutNanos);
    stopped = earlier.stopped;
  }

  /** From now on a call ends only when its time is up. */
  void stop() {
    stopped = true;
  }

  long patienceNanos(long now) {
    return overload.patienceNanos(now);
  }

  /** It leaves time for an answer, so that a call which a node drops is known to be refused. */
  long deadlineOf(long madeNanos) {
    return timeoutNanos >= ENDLESS_NANOS
        ? Long.MAX_VALUE
        : madeNanos + timeoutNanos - Math.min(MOST_MARGIN_NANOS, timeoutNanos / 8);
  }

  /** Judges a new call. Only so many may wait as will soon be sent. */
  boolean refuses(int partition, int keyHash, long now) {
    if (!sheds(now)) {
      return false;
    }
    Lane lane = lanes.apply(partition);
    NodeConnection link = lane == null ? links.existing(routes.primary(partition)) : lane.target;
    boolean full =
        (lane != null && lane.hasTooManyWaiting(patienceNanos(now), now) && !lane.letsPass(keyHash))
            || (link != null && link.outbox.hasTooManyWaiting(patienceNanos(now), now));
    if (full) {
      overload.onRefused(now);
    }
    return full;
  }

  /**
   * When the lane's oldest call will be out of time, or one will have waited too long to be sent.
   */
  long patientUntilNanos(Lane lane, long now) {
    long endNanos = lane.oldest().madeNanos + Math.min(timeoutNanos, ENDLESS_NANOS);
    long longNanos =
        lane.hasUnsent() ? lane.firstUnsent().startedNanos + overload.longWaitNanos() : endNanos;
    return longNanos < now && !sheds(now) ? endNanos : Math.min(endNanos, longNanos);
  }

  boolean sheds(long now) {
    return !stopped && overload.holds(now);
  }

  /**
   * Comes before each {@link #onTick}, for the lanes that are due and the first of each backlog.
   */
  void look(Lane lane, long now) {
    anyHeldBack |= lane.isHeldBack(now);
    if (lane.waitsForTurn(now)) {
      long waitNanos = now - lane.firstUnsent().startedNanos;
      longestWaitNanos = Math.max(longestWaitNanos, waitNanos);
      if (waitNanos > overload.longWaitNanos()) {
        overlong.add(lane);
      }
    }
  }

  void onTick(int openCalls, long openBytes, long now) {
    boolean full =
        isNear(openCalls, settings.maxOpenCalls()) || isNear(openBytes, settings.maxOpenBytes());
    overload.onTick(!anyHeldBack, longestWaitNanos, openCalls, full, now);
    if (sheds(now)) {
      shedOverlong(now);
    }
    overlong.clear();
    anyHeldBack = false;
    longestWaitNanos = 0;
  }

  private static boolean isNear(long value, long limit) {
    return value > limit - limit / 16;
  }

  /** The newest go first, so what stays begins each key's calls. One that may have run stays. */
  private void shedOverlong(long now) {
    int left = MOST_SHED_IN_A_TICK;
    for (Lane lane : overlong) {
      for (Call call = lane.newest(); call != null && left > 0 && lane.hasUnsent(); left--) {
        Call older = call.older;
        if (call.link == null && call.doubts == 0) {
          shed(call, now);
        }
        call = older;
      }
    }
  }

  /** Gives up a call that has waited too long for its turn. */
  void shed(Call call, long now) {
    overload.onRefused(now);
    drop.accept(call);
  }
}
