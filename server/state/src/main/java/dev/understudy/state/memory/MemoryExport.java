package dev.understudy.state.memory;

import dev.understudy.env.Environment;
import dev.understudy.state.copy.Snapshots;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands a frozen state to a copy. The worker encodes it. */
final class MemoryExport implements Snapshots.Export {
  private final Environment env;
  private final Frozen frozen;
  private boolean closed;

  MemoryExport(Environment env, Frozen frozen) {
    this.env = env;
    this.frozen = frozen;
  }

  @Override
  public long index() {
    return frozen.snapshot().position().index();
  }

  @Override
  public long term() {
    return frozen.snapshot().position().term();
  }

  @Override
  public long estimatedBytes() {
    return frozen.estimatedBytes();
  }

  @Override
  public void next(Consumer<byte @Nullable []> then, Runnable failed) {
    env.offload(
        () -> Optional.ofNullable(frozen.snapshot().next()),
        block -> {
          if (!closed) {
            then.accept(block.orElse(null));
          }
        });
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      // The worker runs in order, so after this it reads the frozen pages no more.
      env.offload(() -> frozen, last -> last.release().run());
    }
  }
}
