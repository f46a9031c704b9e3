package dev.understudy.state.runs;

import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the merges that {@link MergeRule} asks for. Small ones share a file. Large ones each get
 * their own, and a turn of their own, so that no small one waits for them, not even of the same
 * partition. It is for the loop.
 */
final class Merger {
  private static final long LARGE_BYTES = 16 << 20;
  private static final long SHARED_FILE_BYTES = 32 << 20;
  private static final int FREE_SHARE = 8;
  private static final long GATHERING_NANOS = 100_000_000;
  private static final long RETRY_NANOS = 5_000_000_000L;

  private final RunEngine engine;
  private final Environment env;
  private final Line small;
  private final Line large;

  Merger(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
    small = new Line();
    large = new Line();
  }

  /** Comes whenever a merge may have become due for a state. */
  void consider(RunState state) {
    // A large merge includes the small one, so it comes first if its line is free.
    large.consider(state);
    small.consider(state);
  }

  private final class Line {
    private final Set<RunState> waiting = new LinkedHashSet<>();
    private final Scribe scribe =
        new Scribe(env, engine.catalog, Lane.BULK, () -> !engine.hasManyRuns());
    private boolean due;

    void consider(RunState state) {
      if (!dueOf(state).isEmpty()) {
        waiting.add(state);
        startAfter(gatheringNanos());
      }
    }

    private List<Run> dueOf(RunState state) {
      if (state.isClosed() || state.isUnreadable) {
        return List.of();
      }
      List<Run> runs = state.stored().runs();
      long limitBytes = this == large ? Long.MAX_VALUE : LARGE_BYTES;
      List<Run> first =
          runs.subList(
              0,
              MergeRule.dueBelow(limitBytes, state.partition, runs, engine.sweeper.conditions()));
      return this == large && Run.bytesOf(first) < LARGE_BYTES ? List.of() : first;
    }

    private long gatheringNanos() {
      return this == large || engine.hasManyRuns() ? 0 : GATHERING_NANOS;
    }

    private void startAfter(long nanos) {
      if (!due && !waiting.isEmpty()) {
        due = true;
        env.schedule(nanos, this::start);
      }
    }

    private void start() {
      List<Rewrite> rewrites = new ArrayList<>();
      // Its last merge may take half of what is free on top of this.
      long sharedBytes = Math.min(SHARED_FILE_BYTES, 1 + engine.sweeper.freeBytes() / FREE_SHARE);
      long room = this == large ? 1 : sharedBytes;
      for (Iterator<RunState> next = waiting.iterator(); room > 0 && next.hasNext(); ) {
        RunState state = next.next();
        if (this == large && state.stored().runs().stream().anyMatch(run -> run.isMerging)) {
          // It keeps its place until its small merge has ended.
          continue;
        }
        next.remove();
        List<Run> runs = List.copyOf(dueOf(state));
        if (!runs.isEmpty()) {
          boolean isLowest = runs.size() == state.stored().runs().size();
          rewrites.add(new Rewrite(state, List.of(), runs, isLowest, engine.hour()));
          runs.forEach(run -> run.isMerging = true);
          engine.catalog.hold(runs);
          room -= Run.bytesOf(runs);
        }
      }
      due = !rewrites.isEmpty();
      if (due) {
        scribe.write(rewrites, failure -> onEnded(rewrites, failure));
      }
    }

    private void onEnded(List<Rewrite> rewrites, @Nullable IOException failure) {

      for (Rewrite rewrite : rewrites) {
        rewrite.runs.forEach(run -> run.isMerging = false);
        DiskStore.Failure unread = rewrite.failure;
        if (unread != null) {
          rewrite.state.health.onFailed("a merge", unread);
        } else if (failure == null && rewrite.made != null && !rewrite.state.isClosed()) {
          env.reached("runs are merged");
          rewrite.state.onMerged(rewrite.runs, rewrite.made);
        }

        engine.catalog.release(rewrite.runs);
        consider(rewrite.state);
      }
      if (failure != null) {
        engine.host.events().onNotStored();
      }
      due = false;
      startAfter(failure != null ? RETRY_NANOS : gatheringNanos());
    }
  }
}
