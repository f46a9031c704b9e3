package dev.understudy.remote;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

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

    /** Without a stage, only code that has waited for the value can use it. */
    private final List<CompletableFuture<?>> stages = new ArrayList<>();

    /** Those callbacks that pass the value on, perhaps to a wait that has been given up. */
    private int observers;

    /** Threads within a stage's function. One that asks for more has not only converted. */
    private final Set<Thread> converting = ConcurrentHashMap.newKeySet();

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

    synchronized <U> CompletableFuture<U> onStage(CompletableFuture<U> stage) {
      onInterest();
      callbacks++;
      stages.add(stage);
      return stage;
    }

    synchronized void onObserver() {
      observers++;
    }

    synchronized void onArrival(CompletableFuture<?> first) {
      hasArrived = true;
      int dependents =
          first.getNumberOfDependents()
              + stages.stream().mapToInt(CompletableFuture::getNumberOfDependents).sum();
      // A dependent that is no stage is a wait, as by anyOf.
      if (dependents > stages.size()) {
        callbacks -= observers;
      }
    }

    synchronized boolean isGiven(boolean wasUsed) {
      return switch (latest) {
        case GOT_A_STAGE, GOT_THE_VALUE -> true;
        case CUT_SHORT -> false;
        case GIVEN_UP -> wasUsed && stages.isEmpty();
        case NONE -> wasUsed || callbacks > 0 || converting.contains(Thread.currentThread());
      };
    }

    synchronized void clear() {
      latest = Wait.NONE;
      callbacks = 0;
      observers = 0;
    }
  }

  private Handout(Receipt receipt, boolean isStage) {
    this.isStage = isStage;
    this.receipt = receipt;
  }

  static <T> Handout<T> of(CompletableFuture<T> source) {
    Handout<T> handout = new Handout<>(new Receipt(), false);
    // Through anyOf, a quiet source lets go of each handout that has timed out.
    var unused =
        anyOf(source, handout)
            .whenComplete(
                (value, failure) -> {
                  if (source.isDone()) {
                    var unusedToo = source.handle(handout::settle);
                  }
                });
    return handout;
  }

  private boolean settle(T value, Throwable failure) {
    receipt.onArrival(this);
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
    return super.isDone() && !isCancelled() ? of(source) : this;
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
    return receipt.onStage(new Handout<>(receipt, true));
  }

  @Override
  public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> convert) {
    return noCallback(super.thenApply(noting(convert)));
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> convert) {
    return noCallback(super.thenApplyAsync(noting(convert)));
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(
      Function<? super T, ? extends U> convert, Executor executor) {
    return noCallback(super.thenApplyAsync(noting(convert), executor));
  }

  @Override
  public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> instead) {
    return noCallback(super.exceptionally(instead));
  }

  @Override
  public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
    return super.whenComplete(observing(action));
  }

  @Override
  public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action) {
    return super.whenCompleteAsync(observing(action));
  }

  @Override
  public CompletableFuture<T> whenCompleteAsync(
      BiConsumer<? super T, ? super Throwable> action, Executor executor) {
    return super.whenCompleteAsync(observing(action), executor);
  }

  @Override
  public CompletableFuture<T> copy() {
    return noCallback(super.copy());
  }

  private <U> Function<T, U> noting(Function<? super T, ? extends U> convert) {
    return value -> withinStage(() -> convert.apply(value));
  }

  private BiConsumer<T, Throwable> observing(BiConsumer<? super T, ? super Throwable> action) {
    receipt.onObserver();
    return (value, failure) ->
        withinStage(
            () -> {
              action.accept(value, failure);
              return true;
            });
  }

  private <U> U withinStage(Supplier<U> code) {
    receipt.converting.add(Thread.currentThread());
    try {
      return code.get();
    } finally {
      receipt.converting.remove(Thread.currentThread());
    }
  }

  private <U> CompletableFuture<U> noCallback(CompletableFuture<U> stage) {
    // No wait can miss a result that is there already.
    receipt.countCallbacks(((Handout<U>) stage).hasSucceeded() ? 0 : -1);
    return stage;
  }
}
