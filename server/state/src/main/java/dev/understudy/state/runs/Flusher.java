package dev.understudy.state.runs;

import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns frozen memtables into runs, in the order in which they were frozen. It is for the loop. */
final class Flusher {
  /** Checkpoints are asked for in bursts, and should share a file. */
  private static final long GATHERING_NANOS = 10_000_000;

  private static final long RETRY_NANOS = 1_000_000_000;

  private final RunEngine engine;
  private final Environment env;
  private final Scribe scribe;
  private List<Freeze> waiting = new ArrayList<>();
  private boolean due;

  Flusher(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
    scribe = new Scribe(env, engine.catalog, () -> false);
  }

  void add(List<Freeze> frozen) {
    waiting.addAll(frozen);
    startAfter(GATHERING_NANOS);
  }

  private void startAfter(long nanos) {
    if (!due && !waiting.isEmpty()) {
      due = true;
      env.schedule(nanos, this::start);
    }
  }

  private void start() {
    List<Freeze> taken = waiting.stream().filter(each -> !each.state().isClosed()).toList();
    waiting = new ArrayList<>();
    List<Rewrite> rewrites = new ArrayList<>();
    for (Freeze frozen : taken) {
      rewrites.add(new Rewrite(frozen.state(), frozen, List.of(), frozen.isFirst(), engine.hour()));
    }
    if (taken.isEmpty()) {
      onEnded(taken, rewrites, null);
    } else {
      scribe.write(rewrites, failure -> onEnded(taken, rewrites, failure));
    }
  }

  private void onEnded(List<Freeze> taken, List<Rewrite> rewrites, @Nullable IOException failure) {
    due = false;
    engine.trouble.onWritten(this, failure);
    if (failure != null) {
      waiting.addAll(0, taken);
      startAfter(RETRY_NANOS);
      return;
    }
    for (int i = 0; i < taken.size(); i++) {
      Freeze frozen = taken.get(i);
      if (!frozen.state().isClosed()) {
        frozen.state().onFlushed(frozen, Objects.requireNonNull(rewrites.get(i).made));
      }
    }
    startAfter(GATHERING_NANOS);
  }
}
