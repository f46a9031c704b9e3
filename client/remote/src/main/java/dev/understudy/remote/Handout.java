package dev.understudy.remote;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * A future that knows whether its value has left it and its stages, and reached the program. That
 * takes a wait that returns, or code that uses the value while no wait has been given up. A stage
 * that only converts the value is no such use, since its result may lie there unseen too.
 */
final class Handout<T> extends CompletableFuture<T> {
  private final Receipt receipt;
  private final boolean isStage;

  /** How the program's latest wait has ended. */
  private enum Wait {
    NONE,
    GIVEN_UP,
    /** As by {@link #orTimeout}, so what a stage returns may be a stand-in. */
    CUT_SHORT,
    GOT_A_STAGE,
    GOT_THE_VALUE
  }

  /** Shared by a future and its stages. */
  private static final class Receipt {
    private Wait latest = Wait.NONE;
    private int callbacks;
    private volatile boolean hasArrived;

    synchronized void onWait(Wait ended) {
      if (latest != Wait.CUT_SHORT && latest != Wait.GOT_THE_VALUE) {
        latest = ended;
      }
    }

    synchronized void onInterest() {
      latest = latest == Wait.GIVEN_UP ? Wait.NONE : latest;
    }

    synchronized void countCallbacks(int more) {
      callbacks += more;
    }

    synchronized boolean isGiven(boolean wasUsed) {
      return switch (latest) {
        case GOT_A_STAGE, GOT_THE_VALUE -> true;
        case GIVEN_UP, CUT_SHORT -> false;
        case NONE -> wasUsed || callbacks > 0;
      };
    }

    synchronized void clear() {
      latest = Wait.NONE;
      callbacks = 0;
    }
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
    receipt.hasArrived = true;
    return failure == null ? super.complete(value) : super.completeExceptionally(failure);
  }

  /**
   * Whether the value has reached the program.
   *
   * @param wasUsed whether the value itself says so. Nothing else tells of {@link #anyOf}.
   */
  boolean wasTaken(boolean wasUsed) {
    return hasSucceeded() && receipt.isGiven(wasUsed);
  }

  /** A future of the same value. */
  Handout<T> again(CompletableFuture<T> source) {
    receipt.clear();
    return hasSucceeded() ? of(source) : this;
  }

  private boolean hasSucceeded() {
    return super.isDone() && !isCompletedExceptionally();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return returned(super.get(timeout, unit));
    } catch (InterruptedException | TimeoutException missed) {
      receipt.onWait(Wait.GIVEN_UP);
      throw missed;
    }
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return returned(super.get());
    } catch (InterruptedException missed) {
      receipt.onWait(Wait.GIVEN_UP);
      throw missed;
    }
  }

  @Override
  public T join() {
    return returned(super.join());
  }

  @Override
  public T getNow(T absent) {
    return isDone() ? join() : absent;
  }

  private T returned(T value) {
    // A stage of either of two futures may have been ended by the other.
    Wait ofStage = receipt.hasArrived ? Wait.GOT_A_STAGE : Wait.GIVEN_UP;
    receipt.onWait(isStage ? ofStage : Wait.GOT_THE_VALUE);
    return value;
  }

  @Override
  public boolean isDone() {
    boolean done = super.isDone();
    if (done) {
      receipt.onInterest();
    } else {
      receipt.onWait(Wait.GIVEN_UP);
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
      receipt.onWait(Wait.CUT_SHORT);
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    receipt.onInterest();
    receipt.countCallbacks(1);
    return new Handout<>(receipt, true);
  }

  @Override
  public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> convert) {
    return noCallback(super.thenApply(convert));
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> convert) {
    return noCallback(super.thenApplyAsync(convert));
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(
      Function<? super T, ? extends U> convert, Executor executor) {
    return noCallback(super.thenApplyAsync(convert, executor));
  }

  @Override
  public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> instead) {
    return noCallback(super.exceptionally(instead));
  }

  @Override
  public CompletableFuture<T> copy() {
    return noCallback(super.copy());
  }

  private <U> CompletableFuture<U> noCallback(CompletableFuture<U> stage) {
    // No wait can miss a result that is there already.
    receipt.countCallbacks(((Handout<U>) stage).hasSucceeded() ? 0 : -1);
    return stage;
  }
}
