package dev.understudy.state.runs.compaction;

import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.file.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the merges that {@link MergeRule} asks for. Small ones share a file. Large ones each get
 * their own. Each class of size has its own line, so that no merge waits for a far larger one. It
 * is for the loop.
 */
public final class Merger {
  /** Where the classes begin and end. */
  private static final long[] CLASS_BYTES = {Long.MAX_VALUE, 4L << 30, 256 << 20, 16 << 20, 0};

  private static final long SHARED_FILE_BYTES = 32 << 20;
  private static final int FREE_SHARE = 8;
  private static final long GATHERING_NANOS = 100_000_000;
  private static final long RETRY_NANOS = 5_000_000_000L;

  private final RunEngine engine;
  private final Environment env;

  /** A large merge includes the small one, so it comes first if its line is free. */
  private final List<Line> largestFirst = new ArrayList<>();

  public Merger(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
    for (int i = 1; i < CLASS_BYTES.length; i++) {
      largestFirst.add(new Line(CLASS_BYTES[i], CLASS_BYTES[i - 1]));
    }
  }

  /** Comes whenever a merge may have become due for a state. */
  public void consider(RunState state) {
    largestFirst.forEach(line -> line.consider(state));
  }

  /** About what the merges under way write in all. */
  long promisedBytes() {
    return largestFirst.stream().mapToLong(line -> line.promisedBytes).sum();
  }

  private final class Line {
    private final Set<RunState> waiting = new LinkedHashSet<>();
    private final RewriteWriter rewriteWriter =
        new RewriteWriter(env, engine.catalog, Lane.BULK, () -> !engine.hasManyRuns());
    private final long leastBytes;
    private final long limitBytes;
    private final Set<RunState> merging = new LinkedHashSet<>();
    private long promisedBytes;
    private boolean due;

    Line(long leastBytes, long limitBytes) {
      this.leastBytes = leastBytes;
      this.limitBytes = limitBytes;
    }

    private boolean sharesFiles() {
      return leastBytes == 0;
    }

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

      List<Run> first =
          runs.subList(
              0,
              MergeRule.dueBelow(
                  limitBytes, state.partition, runs, engine.spaceReclaimer.conditions()));
      return Run.bytesOf(first) < leastBytes ? List.of() : first;
    }

    private long gatheringNanos() {
      return !sharesFiles() || engine.hasManyRuns() ? 0 : GATHERING_NANOS;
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
      long sharedBytes =
          Math.min(SHARED_FILE_BYTES, 1 + engine.spaceReclaimer.freeBytes() / FREE_SHARE);
      if (sharesFiles() && engine.spaceReclaimer.conditions().isShortOfSpace()) {
        orderByFile();
      }
      long room = sharesFiles() ? sharedBytes : 1;
      for (RunState state = next(); room > 0 && state != null; state = next()) {
        waiting.remove(state);
        List<Run> runs = List.copyOf(dueOf(state));
        if (!runs.isEmpty()) {
          boolean isLowest = runs.size() == state.stored().runs().size();
          rewrites.add(new Rewrite(state, List.of(), runs, isLowest, engine.hour()));
          runs.forEach(run -> run.isMerging = true);
          engine.catalog.hold(runs);
          room -= Run.bytesOf(runs);
          merging.add(state);
          promisedBytes += MergeRule.mergedBytes(runs);
        }
      }
      due = !rewrites.isEmpty();
      if (due) {
        rewriteWriter.write(rewrites, failure -> onEnded(rewrites, failure));
      }
    }

    /** No space comes back until all runs of a file have left it. */
    private void orderByFile() {
      List<RunState> ordered = new ArrayList<>(waiting);
      ordered.sort(Comparator.comparingLong(this::rankOf));
      waiting.clear();
      waiting.addAll(ordered);
    }

    private long rankOf(RunState state) {
      if (state.surplus() >= MergeRule.MANY_RUNS) {
        return 0;
      }
      return state.stored().runs().stream()
          .filter(run -> run.file.isDoomed)
          .mapToLong(run -> run.file.number)
          .min()
          .orElse(Long.MAX_VALUE);
    }

    /**
     * One whose runs pile up goes first, as all writes will soon wait for it. Any keeps its place
     * until a smaller merge of it has ended.
     */
    private @Nullable RunState next() {
      Stream<RunState> candidates = waiting.stream();
      if (!sharesFiles()
          && waiting.stream().anyMatch(state -> state.surplus() >= MergeRule.MANY_RUNS)) {
        candidates = candidates.max(Comparator.comparingInt(RunState::surplus)).stream();
      }
      return candidates.filter(state -> !isInASmallerMerge(state)).findFirst().orElse(null);
    }

    private boolean isInASmallerMerge(RunState state) {
      return largestFirst.stream()
          .anyMatch(line -> line.leastBytes < leastBytes && line.merging.contains(state));
    }

    private void onEnded(List<Rewrite> rewrites, @Nullable IOException failure) {
      merging.clear();
      promisedBytes = 0;
      largestFirst.forEach(line -> line.startAfter(line.gatheringNanos()));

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
      engine.spaceReclaimer.onMerged();
      if (failure != null) {
        engine.host.events().onNotStored();
      }
      due = false;
      startAfter(failure != null ? RETRY_NANOS : gatheringNanos());
    }
  }
}
