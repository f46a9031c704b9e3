package dev.understudy.remote;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future that knows whether its holder got the value. One that has stopped waiting did not,
 * though the future completes a moment later.
 */
final class Handout<T> extends CompletableFuture<T> {
  private final CompletableFuture<T> source;
  private volatile boolean lastLookMissed;

  private Handout(CompletableFuture<T> source) {
    this.source = source;
  }

  static <T> Handout<T> of(CompletableFuture<T> source) {
    Handout<T> handout = new Handout<>(source);
    var unused =
        source.handle(
            (value, failure) ->
                failure == null ? handout.complete(value) : handout.completeExceptionally(failure));
    return handout;
  }

  boolean wasTaken() {
    return hasSucceeded() && !hasStandIn() && !lastLookMissed;
  }

  /** A future of the same value. */
  Handout<T> again() {
    return hasSucceeded() && hasStandIn() ? of(source) : this;
  }

  private boolean hasSucceeded() {
    return super.isDone() && !isCompletedExceptionally();
  }

  /** Whether its holder has completed it, as with {@link #completeOnTimeout}. */
  private boolean hasStandIn() {
    return !source.isDone() || source.isCompletedExceptionally() || source.join() != super.join();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    lastLookMissed = true;
    return taken(super.get(timeout, unit));
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    lastLookMissed = true;
    return taken(super.get());
  }

  @Override
  public T join() {
    return taken(super.join());
  }

  @Override
  public T getNow(T absent) {
    return isDone() ? join() : absent;
  }

  @Override
  public boolean isDone() {
    boolean done = super.isDone();
    lastLookMissed = !done;
    return done;
  }

  /** A stage that depends on this one is sure to get the value. */
  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    lastLookMissed = false;
    return new CompletableFuture<>();
  }

  private T taken(T value) {
    lastLookMissed = false;
    return value;
  }
}
