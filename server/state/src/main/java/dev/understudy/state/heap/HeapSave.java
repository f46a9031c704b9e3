package dev.understudy.state.heap;

import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Saves the state for a checkpoint or a copy, free of the limits on a call. */
final class HeapSave<T> extends HeapJob {
  private final Supplier<T> saving;
  private final Consumer<T> then;
  private final Consumer<IOException> failed;
  private @Nullable T saved;

  HeapSave(
      HeapCalls calls,
      Pass pass,
      Supplier<T> saving,
      Consumer<T> then,
      Consumer<IOException> failed) {
    super(calls, pass);
    this.saving = saving;
    this.then = then;
    this.failed = failed;
  }

  @Override
  protected void body() {
    pass.prepareToSave();
    saved = saving.get();
  }

  @Override
  protected boolean isLimited() {
    return false;
  }

  @Override
  String call() {
    return "save";
  }

  @Override
  public void finish() {
    Throwable failure = failure();
    if (!isCurrent()) {
      failed.accept(new IOException("the state has stopped"));
    } else if (failure != null) {
      failed.accept(new IOException("the service cannot save: " + textOf(failure), failure));
    } else {
      then.accept(Objects.requireNonNull(saved));
    }
  }
}
