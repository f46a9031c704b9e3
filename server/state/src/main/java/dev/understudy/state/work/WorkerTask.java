package dev.understudy.state.work;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The framework's own work on the worker, whose result goes to the loop. */
final class WorkerTask<T> implements WorkQueue.Task {
  private final @Nullable Track track;
  private final Supplier<T> work;
  private final Consumer<T> then;
  private @Nullable T result;

  WorkerTask(@Nullable Track track, Supplier<T> work, Consumer<T> then) {
    this.track = track;
    this.work = work;
    this.then = then;
  }

  @Override
  public @Nullable Track track() {
    return track;
  }

  @Override
  public @Nullable Invocation run() {
    result = work.get();
    return null;
  }

  @Override
  public void finish() {
    then.accept(Objects.requireNonNull(result));
  }

  @Override
  public int weightBytes() {
    return 0;
  }
}
