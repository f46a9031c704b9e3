package dev.understudy.remote;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A future that tells how the waits for it, and for its stages, end. */
final class Handout<T> extends CompletableFuture<T> {
  private final Waits waits;
  private final @Nullable Handout<?> source;
  private final AtomicInteger stages = new AtomicInteger();
  private volatile boolean isCutShort;

  interface Waits {
    void onStage(Handout<?> stage);

    void onWaiting();

    /** A wait has ended with what came of the value. */
    void onReturned();

    void onSeenDone();

    void onGivenUp();

    /** As by {@link #orTimeout}, so what later stages return may be a stand-in. */
    void onCutShort();
  }

  Handout(Waits waits, @Nullable Handout<?> source) {
    this.source = source;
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

  /** Whether something waits for it that is none of its stages, as {@link #anyOf} does. */
  boolean isAwaited() {
    return getNumberOfDependents() > stages.get();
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
    } catch (ExecutionException failed) {
      throw returned(failed);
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
    } catch (ExecutionException failed) {
      throw returned(failed);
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

  private <U> U returned(U outcome) {
    Handout<?> stage = this;
    while (stage != null && !stage.isCutShort) {
      stage = stage.source;
    }
    if (stage == null) {
      waits.onReturned();
    }
    return outcome;
  }

  @Override
  public boolean isDone() {
    boolean done = super.isDone();
    if (done) {
      waits.onSeenDone();
    } else {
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
      markCutShort();
    }
  }

  /** It ends without its source's value. */
  void markCutShort() {
    isCutShort = true;
    waits.onCutShort();
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    Handout<U> stage = new Handout<>(waits, this);
    stages.incrementAndGet();
    waits.onStage(stage);
    return stage;
  }
}
