package dev.understudy.remote;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future that tells how the waits for it, and for its stages, end. */
final class Handout<T> extends CompletableFuture<T> {
  private final Waits waits;

  interface Waits {
    void onStage(Handout<?> stage);

    void onWaiting();

    void onReturned();

    void onGivenUp();

    /** As by {@link #orTimeout}, so what later stages return may be a stand-in. */
    void onCutShort();
  }

  Handout(Waits waits) {
    this.waits = waits;
  }

  void succeed(T value) {
    super.complete(value);
  }

  void fail(Throwable failure) {
    super.completeExceptionally(failure);
  }

  /** As {@link #isDone}, but it is no wait. */
  boolean hasEnded() {
    return super.isDone();
  }

  /** It is no wait. */
  @Nullable T value() {
    return hasEnded() && !isCompletedExceptionally() ? super.join() : null;
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    waits.onWaiting();
    try {
      return returned(super.get(timeout, unit));
    } catch (InterruptedException | TimeoutException missed) {
      waits.onGivenUp();
      throw missed;
    }
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    waits.onWaiting();
    try {
      return returned(super.get());
    } catch (InterruptedException missed) {
      waits.onGivenUp();
      throw missed;
    }
  }

  @Override
  public T join() {
    waits.onWaiting();
    return returned(super.join());
  }

  @Override
  public T getNow(T absent) {
    return isDone() ? join() : absent;
  }

  private T returned(T value) {
    waits.onReturned();
    return value;
  }

  @Override
  public boolean isDone() {
    boolean done = super.isDone();
    if (!done) {
      waits.onGivenUp();
    }
    return done;
  }

  @Override
  public boolean complete(T value) {
    cutShort();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    cutShort();
    return super.completeExceptionally(failure);
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    cutShort();
    return super.cancel(mayInterrupt);
  }

  private void cutShort() {
    if (!super.isDone()) {
      waits.onCutShort();
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    Handout<U> stage = new Handout<>(waits);
    waits.onStage(stage);
    return stage;
  }
}
