package dev.understudy.state.disk;

import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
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

  private final DiskEngine engine;
  private final Environment env;

  /** They stay here until a flush has succeeded. */
  private final Map<DiskState, Position> positions = new LinkedHashMap<>();

  private List<Completion> waiting = new ArrayList<>();

  /** Those that the flush in progress will answer. */
  private List<Completion> served = new ArrayList<>();

  /** The last erasure in the flush in progress, or 0. */
  private long flushingErasure;

  private long flushedErasure;
  private boolean wanted;
  private boolean running;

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

  void flush(Completion done) {
    waiting.add(done);
    flush();
  }

  /** Any flush that has the erasure will do, since on a slow disk another one takes seconds. */
  void flushThroughErasure(long erasure, Completion done) {
    if (erasure <= flushedErasure) {
      done.onComplete(null);
    } else if (erasure <= flushingErasure) {
      served.add(done);
    } else {
      flush(done);
    }
  }

  private void start() {
    running = true;
    wanted = false;
    served = waiting;
    waiting = new ArrayList<>();
    engine.queue.add(
        engine.writeBack::takeUnflushed,
        written -> {
          positions.putAll(written.positions());
          flushingErasure = written.erasure();
          engine.store.flush(this::onFlushed);
        });
  }

  private void onFlushed(@Nullable IOException failure) {
    if (failure == null) {
      flushedErasure = flushingErasure;
      positions.forEach(DiskState::onDurable);
      positions.clear();
    } else {
      wanted = true;
      engine.queue.add(engine.writeBack::retry);
    }
    flushingErasure = 0;
    engine.onFlushEnded(failure);
    served.forEach(done -> done.onComplete(failure));
    served.clear();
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
