package dev.understudy.remote;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future that knows whether its holder got the value, from itself or from any of its stages. One
 * that has stopped waiting did not, though the future completes a moment later.
 */
final class Handout<T> extends CompletableFuture<T> {
  private final Receipt receipt;
  private final boolean isStage;

  private static final class Receipt {
    /** Whether the holder has had the value itself, whatever becomes of its stages. */
    volatile boolean wasReturned;

    volatile boolean wasAskedFor;
    volatile boolean lastLookMissed;

    /** Whether the holder has ended a stage itself, as with {@link #orTimeout}. */
    volatile boolean wasCutShort;
  }

  private Handout(Receipt receipt, boolean isStage) {
    this.isStage = isStage;
    this.receipt = receipt;
  }

  static <T> Handout<T> of(CompletableFuture<T> source) {
    Handout<T> handout = new Handout<>(new Receipt(), false);
    var unused = source.handle(handout::settle);
    return handout;
  }

  private boolean settle(T value, Throwable failure) {
    return failure == null ? super.complete(value) : super.completeExceptionally(failure);
  }

  /**
   * Whether its holder has got the value.
   *
   * @param wasUsed whether the value itself says so. Nothing else tells of {@link #anyOf}.
   */
  boolean wasTaken(boolean wasUsed) {
    return hasSucceeded()
        && (receipt.wasReturned
            || ((wasUsed || receipt.wasAskedFor)
                && !receipt.lastLookMissed
                && !receipt.wasCutShort));
  }

  /** A future of the same value. */
  Handout<T> again(CompletableFuture<T> source) {
    receipt.wasAskedFor = false;
    receipt.lastLookMissed = false;
    receipt.wasCutShort = false;
    return hasSucceeded() ? of(source) : this;
  }

  private boolean hasSucceeded() {
    return super.isDone() && !isCompletedExceptionally();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return taken(super.get(timeout, unit));
    } catch (InterruptedException | TimeoutException missed) {
      receipt.lastLookMissed = true;
      throw missed;
    }
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return taken(super.get());
    } catch (InterruptedException missed) {
      receipt.lastLookMissed = true;
      throw missed;
    }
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
    receipt.lastLookMissed = !done;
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
      receipt.wasCutShort = true;
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return askedFor(new Handout<>(receipt, true));
  }

  private T taken(T value) {
    if (!isStage && !receipt.wasCutShort) {
      receipt.wasReturned = true;
    }
    return askedFor(value);
  }

  private <V> V askedFor(V value) {
    receipt.wasAskedFor = true;
    receipt.lastLookMissed = false;
    return value;
  }
}
