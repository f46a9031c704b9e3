package dev.understudy.state.engine;

import dev.understudy.env.Environment;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries the result of work on another thread, or the exception that ended it. */
public record WorkResult<T>(@Nullable T value, @Nullable RuntimeException failure) {
  /** Runs work on the worker, and hands the loop its result or its exception. */
  public static <T> void offload(
      Environment env, Supplier<T> work, Consumer<T> then, Consumer<RuntimeException> failed) {
    env.offload(
        () -> of(work),
        attempt -> {
          RuntimeException failure = attempt.failure;
          if (failure != null) {
            failed.accept(failure);
          } else {
            then.accept(Objects.requireNonNull(attempt.value));
          }
        });
  }

  private static <T> WorkResult<T> of(Supplier<T> work) {
    try {
      return new WorkResult<>(work.get(), null);
    } catch (RuntimeException e) {
      return new WorkResult<>(null, e);
    }
  }
}
