package dev.understudy.state.runs.compaction;

import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Tier;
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
  private static final long GATHERING_NANOS = 100_000_000;
  private static final long NO_ROOM_NANOS = 500_000_000;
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

  /** Comes whenever a merge may have become due for a shard. */
  public void consider(Shard shard) {
    largestFirst.forEach(line -> line.consider(shard));
  }

  /** About what the merges under way write in all. */
  public long promisedBytes() {
    return largestFirst.stream().mapToLong(line -> line.promisedBytes).sum();
  }

  private final class Line {
    private final Set<Shard> waiting = new LinkedHashSet<>();
    private final RewriteWriter rewriteWriter =
        new RewriteWriter(env, engine.catalog, Lane.BULK, () -> !engine.hasManyRuns());
    private final long leastBytes;
    private final long limitBytes;
    private final List<Merge> merging = new ArrayList<>();
    private long promisedBytes;
    private boolean due;

    Line(long leastBytes, long limitBytes) {
      this.leastBytes = leastBytes;
      this.limitBytes = limitBytes;
    }

    private boolean sharesFiles() {
      return leastBytes == 0;
    }

    void consider(Shard shard) {
      if (!dueOf(shard).isEmpty()) {
        waiting.add(shard);
        startAfter(gatheringNanos());
      }
    }

    private List<Tier> dueOf(Shard shard) {
      if (shard.isClosed() || shard.isUnreadable()) {
        return List.of();
      }
      MergeRule.Conditions now = engine.spaceReclaimer.conditions();
      List<Tier> chosen =
          MergeRule.choose(
              limitBytes, shard.name, shard.runs().tiers, shard.tiersAboveFloors(), now);
      return Tier.bytesOf(chosen) < leastBytes ? List.of() : chosen;
    }

    private long gatheringNanos() {
      return !sharesFiles() || !merging.isEmpty() || engine.hasManyRuns() ? 0 : GATHERING_NANOS;
    }

    private void startAfter(long nanos) {
      if (!due && (!waiting.isEmpty() || !merging.isEmpty())) {
        due = true;
        env.schedule(nanos, this::start);
      }
    }

    private void start() {
      List<Merge.Step> steps = new ArrayList<>();
      dropEnded();
      // Its last merge may take half of what is free on top of this.
      long sharedBytes = Math.min(SHARED_FILE_BYTES, engine.spaceReclaimer.sharedFileBytes());
      if (sharesFiles() && engine.spaceReclaimer.conditions().isShortOfSpace()) {
        orderByFile();
      }
      long room = sharesFiles() ? sharedBytes : 1;
      for (Merge merge : merging) {
        // What its last steps have freed comes back only once the list is saved.
        if (room > 0 && merge.stepBytes() <= engine.spaceReclaimer.conditions().roomBytes()) {
          room -= take(merge, steps);
        }
      }
      for (Shard shard = next(); room > 0 && shard != null; shard = next()) {
        waiting.remove(shard);
        List<Tier> tiers = List.copyOf(dueOf(shard));
        if (!tiers.isEmpty()) {
          Merge merge = new Merge(engine, shard, tiers);
          merging.add(merge);
          room -= take(merge, steps);
        }
      }
      due = !steps.isEmpty();
      if (due) {
        rewriteWriter.write(steps, failure -> onEnded(steps, failure));
      } else if (!merging.isEmpty()) {
        engine.catalog.hurry();
        startAfter(NO_ROOM_NANOS);
      }
    }

    /** Returns about how much the step reads. */
    private long take(Merge merge, List<Merge.Step> steps) {
      Merge.Step step = merge.nextStep();
      steps.add(step);
      engine.catalog.hold(step.inputs);
      promisedBytes += merge.stepBytes();
      return Math.min(step.inputs.bytes, engine.pieceBytes());
    }

    private void dropEnded() {
      List<Merge> ended = merging.stream().filter(merge -> !merge.canGoOn()).toList();
      merging.removeAll(ended);
      ended.forEach(Merge::end);
      ended.forEach(merge -> Merger.this.consider(merge.shard));
    }

    /** No space comes back until all runs of a file have left it. */
    private void orderByFile() {
      List<Shard> ordered = new ArrayList<>(waiting);
      ordered.sort(Comparator.comparingLong(this::rankOf));
      waiting.clear();
      waiting.addAll(ordered);
    }

    private long rankOf(Shard shard) {
      if (shard.surplus() >= MergeRule.MANY_RUNS) {
        return 0;
      }
      return shard.runs().pieces().stream()
          .map(Piece::run)
          .filter(run -> run.file.isDoomed)
          .mapToLong(run -> run.file.number)
          .min()
          .orElse(Long.MAX_VALUE);
    }

    /**
     * One whose runs pile up goes first, as all writes will soon wait for it. Any keeps its place
     * until a smaller merge of it has ended.
     */
    private @Nullable Shard next() {
      Stream<Shard> candidates = waiting.stream();
      if (!sharesFiles()
          && waiting.stream().anyMatch(shard -> shard.surplus() >= MergeRule.MANY_RUNS)) {
        candidates = candidates.max(Comparator.comparingInt(Shard::surplus)).stream();
      }
      return candidates.filter(shard -> !isInASmallerMerge(shard)).findFirst().orElse(null);
    }

    private boolean isInASmallerMerge(Shard shard) {
      return largestFirst.stream()
          .filter(line -> line.leastBytes < leastBytes)
          .anyMatch(line -> line.merging.stream().anyMatch(merge -> merge.shard == shard));
    }

    private void onEnded(List<Merge.Step> steps, @Nullable IOException failure) {
      promisedBytes = 0;
      for (Merge.Step step : steps) {
        DiskStore.Failure unread = step.failure;
        if (unread != null) {
          step.merge().giveUp();
          step.shard.health.onFailed("a merge", unread);
        } else if (failure != null) {
          step.merge().giveUp();
        } else if (step.merge().canGoOn()) {
          env.reached("runs are merged");
          step.list();
        }
        engine.catalog.release(step.inputs);
      }
      dropEnded();
      largestFirst.forEach(line -> line.startAfter(line.gatheringNanos()));
      engine.spaceReclaimer.onMerged();
      if (failure != null) {
        engine.host.events().onNotStored();
      }
      due = false;
      startAfter(failure != null ? RETRY_NANOS : gatheringNanos());
    }
  }
}
