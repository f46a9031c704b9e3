package dev.understudy.state.disk;

import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Flushes the store, which is the checkpoint of every partition that was written back before.
 * Requests share flushes, as each makes a file that the store has to merge later.
 */
final class Flusher {
  private static final long GAP_NANOS = 250_000_000;
  private static final long LONGEST_FILLING_NANOS = 10_000_000_000L;

  private final DiskEngine engine;
  private final Environment env;

  /** They stay here until a flush has succeeded. */
  private final Map<DiskState, Position> positions = new LinkedHashMap<>();

  private List<Completion> waiting = new ArrayList<>();
  private boolean wanted;
  private boolean running;
  private long filledNanos = -LONGEST_FILLING_NANOS;
  private long patientUntilNanos;
  private @Nullable Timer patience;

  Flusher(DiskEngine engine) {
    this.engine = engine;
    env = engine.host.env();
  }

  boolean isRunning() {
    return running;
  }

  /** Flushes what the work given so far writes. */
  void flush() {
    wanted = true;
    if (!running) {
      start();
    }
  }

  /** Enough has been written for a file of the usual size. */
  void onFilled() {
    long now = env.nanos();
    long tookNanos = now - filledNanos;
    filledNanos = now;
    patientUntilNanos = tookNanos > LONGEST_FILLING_NANOS ? now : now + tookNanos + tookNanos / 4;
    flush();
  }

  /** As {@link #flush()}, but under load it waits for the flush that is about to come anyway. */
  void flushSoon() {
    long leftNanos = patientUntilNanos - env.nanos();
    if (leftNanos <= 0) {
      flush();
    } else if (patience == null) {
      patience = env.schedule(leftNanos, this::flush);
    }
  }

  void flush(Completion done) {
    waiting.add(done);
    flush();
  }

  private void start() {
    if (patience != null) {
      patience.cancel();
      patience = null;
    }
    running = true;
    wanted = false;
    List<Completion> served = waiting;
    waiting = new ArrayList<>();
    engine.queue.add(
        engine.writeBack::takeUnflushed,
        written -> {
          positions.putAll(written);
          engine.store.flush(failure -> onFlushed(served, failure));
        });
  }

  private void onFlushed(List<Completion> served, @Nullable IOException failure) {
    if (failure == null) {
      positions.forEach(DiskState::onDurable);
      positions.clear();
    } else {
      wanted = true;
      engine.queue.add(engine.writeBack::retry);
    }
    engine.onFlushEnded(failure);
    served.forEach(done -> done.onComplete(failure));
    env.schedule(
        failure == null ? GAP_NANOS : 4 * GAP_NANOS,
        () -> {
          running = false;
          if (wanted) {
            start();
          }
        });
  }
}
