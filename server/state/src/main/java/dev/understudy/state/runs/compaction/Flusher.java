package dev.understudy.state.runs.compaction;

import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns frozen memtables into runs, in the order in which they were frozen. It is for the loop. */
public final class Flusher {
  /** Checkpoints are asked for in bursts, and should share a file. */
  private static final long GATHERING_NANOS = 10_000_000;

  private static final long RETRY_NANOS = 1_000_000_000;
  private static final long USUAL_BYTES = 20 << 20;

  private final RunEngine engine;
  private final Environment env;
  private final RewriteWriter rewriteWriter;

  /** Newest first. All of a partition's become one run, so a slow disk does not multiply runs. */
  private final Map<RunState, List<FrozenMemtable>> waiting = new LinkedHashMap<>();

  private boolean due;

  /** Whether the flush under way is of the usual size, and nothing has been frozen since. */
  private boolean isAtEase;

  public Flusher(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
    rewriteWriter = new RewriteWriter(env, engine.catalog, Lane.FLUSH, () -> isAtEase);
  }

  public void add(List<FrozenMemtable> frozen) {
    for (FrozenMemtable each : frozen) {
      waiting.computeIfAbsent(each.state(), none -> new ArrayList<>(1)).add(0, each);
      isAtEase = false;
    }
    startAfter(GATHERING_NANOS);
  }

  private void startAfter(long nanos) {
    if (!due && !waiting.isEmpty()) {
      due = true;
      env.schedule(nanos, this::start);
    }
  }

  private void start() {
    waiting.keySet().removeIf(RunState::isClosed);
    long hour = engine.hour();
    List<Rewrite> rewrites = new ArrayList<>();
    waiting.forEach(
        (state, frozen) -> {
          boolean isLowest = frozen.get(frozen.size() - 1).isFirst();
          rewrites.add(new Rewrite(state, List.copyOf(frozen), List.of(), isLowest, hour));
        });
    if (rewrites.isEmpty()) {
      onEnded(rewrites, null);
    } else {
      isAtEase =
          waiting.values().stream().flatMap(List::stream).mapToLong(FrozenMemtable::bytes).sum()
              <= USUAL_BYTES;
      rewriteWriter.write(rewrites, failure -> onEnded(rewrites, failure));
    }
  }

  private void onEnded(List<Rewrite> rewrites, @Nullable IOException failure) {
    due = false;
    engine.writeFailures.onWritten(this, failure);
    if (failure != null) {
      startAfter(RETRY_NANOS);
      return;
    }
    for (Rewrite rewrite : rewrites) {
      List<FrozenMemtable> left = Objects.requireNonNull(waiting.get(rewrite.state));
      left.subList(left.size() - rewrite.frozen.size(), left.size()).clear();
      if (left.isEmpty()) {
        waiting.remove(rewrite.state);
      }
      if (!rewrite.state.isClosed()) {
        rewrite.state.onFlushed(rewrite.frozen, Objects.requireNonNull(rewrite.made));
      }
    }
    startAfter(GATHERING_NANOS);
  }
}
