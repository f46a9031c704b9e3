package dev.understudy.state.runs.compaction;

import dev.understudy.env.Environment;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.file.Run;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes an {@link GarbageEstimate} of each partition that has changed, one at a time. It is for the
 * loop.
 */
public final class GarbageEstimator {
  private static final long GATHERING_NANOS = 10_000_000_000L;

  /** It rests so many times as long as it has read. */
  private static final int REST_FACTOR = 9;

  private static final long LEAST_BYTES = 64 << 10;

  private final RunEngine engine;
  private final Environment env;
  private final Set<RunState> changed = new LinkedHashSet<>();
  private final ArrayDeque<RunState> round = new ArrayDeque<>();
  private boolean due;

  public GarbageEstimator(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
  }

  public void consider(RunState state) {
    if (isWorthIt(state)) {
      changed.add(state);
      startLater();
    }
  }

  private static boolean isWorthIt(RunState state) {
    return !state.isClosed()
        && !state.isUnreadable
        && state.stop() == null
        && state.stored().runs().size() > 1
        && state.stored().bytes() >= LEAST_BYTES;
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
    RunState state = round.poll();
    if (state == null) {
      due = false;
      startLater();
      return;
    }
    List<Run> runs = state.stored().runs();
    long startNanos = env.nanos();
    engine.catalog.hold(runs);
    env.offloadRead(
        new GarbageEstimate(runs, env.disk().blockingReads())::make,
        made -> {
          onMade(state, made);
          env.schedule(REST_FACTOR * (env.nanos() - startNanos), this::appraiseNext);
        });
  }

  private void onMade(RunState state, GarbageEstimate made) {
    engine.catalog.release(made.runs);
    if (made.failure != null) {
      state.health.onFailed("a count of deleted rows", made.failure);
    }
    for (int i = 0; i < made.runs.size(); i++) {
      made.runs.get(i).deadBytes = Math.min(made.runs.get(i).treeBytes, made.deadBytes[i]);
    }
    engine.merger.consider(state);
  }
}
