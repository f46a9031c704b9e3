package dev.understudy.state.runs.compaction;

import dev.understudy.env.Environment;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.RunList;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes an {@link GarbageEstimate} of each shard that has changed, one at a time. It is for the
 * loop.
 */
public final class GarbageEstimator {
  private static final long GATHERING_NANOS = 10_000_000_000L;

  /** It rests so many times as long as it has read. */
  private static final int REST_FACTOR = 9;

  /** With space to spare it adds this, as under load it would never run out of work. */
  private static final int LEISURE_FACTOR = 90;

  private static final long LEAST_BYTES = 64 << 10;

  private final RunEngine engine;
  private final Environment env;
  private final Set<Shard> changed = new LinkedHashSet<>();
  private final ArrayDeque<Shard> round = new ArrayDeque<>();
  private boolean due;

  public GarbageEstimator(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
  }

  public void consider(Shard shard) {
    if (isWorthIt(shard)) {
      changed.add(shard);
      startLater();
    }
  }

  private static boolean isWorthIt(Shard shard) {
    return !shard.isClosed()
        && !shard.isUnreadable()
        && shard.health.stop() == null
        && shard.runs().tiers.size() > 1
        && shard.runs().bytes >= LEAST_BYTES;
  }

  private void startLater() {
    if (!due && !changed.isEmpty()) {
      due = true;
      env.schedule(
          GATHERING_NANOS,
          () -> {
            round.addAll(changed);
            changed.clear();
            appraiseNext();
          });
    }
  }

  private void appraiseNext() {
    while (!round.isEmpty() && !isWorthIt(round.element())) {
      round.remove();
    }
    Shard shard = round.poll();
    if (shard == null) {
      due = false;
      startLater();
      return;
    }
    RunList runs = shard.runs();
    long startNanos = env.nanos();
    engine.catalog.hold(runs);
    env.offloadRead(
        new GarbageEstimate(runs, env.disk().blockingReads())::make,
        made -> {
          onMade(shard, made);
          env.schedule(restAfter(env.nanos() - startNanos), this::appraiseNext);
        });
  }

  /** The disk may become short of space during a rest, so its leisure is bounded. */
  private long restAfter(long tookNanos) {
    boolean isHurried = engine.spaceReclaimer.conditions().isShortOfSpace();
    long leisureNanos = isHurried ? 0 : Math.min(GATHERING_NANOS, LEISURE_FACTOR * tookNanos);
    return REST_FACTOR * tookNanos + leisureNanos;
  }

  private void onMade(Shard shard, GarbageEstimate made) {
    engine.catalog.release(made.runs);
    if (made.failure != null) {
      shard.health.onFailed("a count of deleted rows", made.failure);
    }
    List<Piece> pieces = made.runs.pieces();
    for (int i = 0; i < pieces.size(); i++) {
      pieces.get(i).run().deadBytes = made.deadBytes[i];
    }
    engine.merger.consider(shard);
  }
}
