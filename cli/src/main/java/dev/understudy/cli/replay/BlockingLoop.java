package dev.understudy.cli.replay;

import dev.understudy.cli.support.Failure;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A loop that a command's thread waits for. It has no time-out, so a debugger may stop it. */
public final class BlockingLoop implements AutoCloseable {
  private static final long SLOW_SECONDS = 5;

  final RealEnvironment env;
  private volatile CompletableFuture<?> pending = new CompletableFuture<>();
  private volatile @Nullable Throwable fatal;

  BlockingLoop(Path directory) {
    env =
        RealEnvironment.start(
            new RuntimeOptions("replay", null, directory, Security.LOOPBACK, 0, this::fail));
  }

  <T> T get(Supplier<T> value) {
    return await(then -> then.accept(value.get()));
  }

  <T> T await(Consumer<Consumer<T>> work) {
    return await(work, () -> {});
  }

  /** Says so once if the work takes long. */
  <T> T await(Consumer<Consumer<T>> work, Runnable onSlow) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pending = result;
    if (fatal != null) {
      result.completeExceptionally(fatal);
    } else {
      env.execute(() -> work.accept(result::complete));
    }
    if (!result
        .thenApply(any -> true)
        .completeOnTimeout(false, SLOW_SECONDS, TimeUnit.SECONDS)
        .join()) {
      onSlow.run();
    }
    return result.join();
  }

  /** Ends the present wait, and every later one. */
  void fail(Throwable cause) {
    fatal = cause instanceof Halt ? new Failure(String.valueOf(cause.getMessage())) : cause;
    pending.completeExceptionally(fatal);
  }

  @Override
  public void close() {
    env.close();
  }
}
