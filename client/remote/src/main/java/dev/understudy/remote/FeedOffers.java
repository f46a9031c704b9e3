package dev.understudy.remote;

import dev.understudy.client.FeedCursor;
import dev.understudy.remote.Feed.Batch;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which batch a feed offers next. A wrong decision about a batch that nobody has looked at
 * costs no event, since {@link Unread} passes its events on.
 */
final class FeedOffers<E> {
  private final Supplier<CompletableFuture<Batch<E>>> reader;
  private final Unread<E> unread = new Unread<>();

  /** The reader's latest batch, and what that follows. */
  private Batch<E> latest;

  private FeedCursor beforeLatest;
  private boolean isLatestOffered = true;
  private boolean isReading;
  private @Nullable Throwable failure;
  private @Nullable Offer open;

  /** Whether the program has given up a wait for a stage where no handout could see it. */
  private boolean hidesTimeOuts;

  /**
   * What the first batch follows that a stage has read, for a result that nobody was seen to get.
   */
  private @Nullable FeedCursor beforeDoubt;

  FeedOffers(FeedCursor after, Supplier<CompletableFuture<Batch<E>>> reader) {
    this.reader = reader;
    latest = new Batch<>(List.of(), after);
    beforeLatest = after;
  }

  synchronized CompletableFuture<Batch<E>> next(FeedCursor dealtWith) {
    boolean movesOn = dealtWith.equals(latest.cursor());
    if (!movesOn && (isReading || !dealtWith.equals(beforeLatest))) {
      throw new IllegalArgumentException(
          "the cursor is of neither of this feed's last two batches");
    }
    if (open != null && open.stands()) {
      return open.future;
    }
    unread.forget();
    if (!movesOn) {
      unread.add(beforeLatest, latest.events(), latest.cursor());
    }
    return offer(!movesOn);
  }

  CompletableFuture<Batch<E>> next() {
    Offer standing;
    synchronized (this) {
      if (open == null || !open.stands()) {
        return offer(open != null && open.close());
      }
      hidesTimeOuts |= open.isAwaitedUnseen();
      if (mayHaveLost()) {
        return offer(false);
      }
      standing = open;
      standing.wasGivenUp = false;
    }
    // The program has stopped waiting, and may have missed an earlier batch that way.
    standing.onWaiting();
    return standing.future;
  }

  private boolean mayHaveLost() {
    return hidesTimeOuts && beforeDoubt != null;
  }

  private CompletableFuture<Batch<E>> offer(boolean unreadFirst) {
    Offer next = new Offer();
    open = next;
    if (failure == null && mayHaveLost()) {
      failure =
          new IllegalStateException(
              "next() cannot tell whether a stage that reads events is still awaited, as through anyOf. Use next(cursor), on a new feed after "
                  + beforeDoubt);
    }
    if (failure != null) {
      next.future.fail(failure);
    } else if ((unreadFirst || !isLatestOffered) && !unread.isEmpty()) {
      next.fillWithUnread().run();
    } else if (!isReading) {
      isReading = true;
      var unused = reader.get().whenComplete((batch, failed) -> onRead(batch, failed).run());
    }
    return next.future;
  }

  /** Returns what runs the program's stages, which must not hold the lock. */
  private synchronized Runnable onRead(Batch<E> batch, @Nullable Throwable failed) {
    Offer waiting = Objects.requireNonNull(open);
    isReading = false;
    if (failed != null) {
      failure = failed;
      return () -> waiting.future.fail(failed);
    }
    beforeLatest = latest.cursor();
    latest = batch;
    isLatestOffered = false;
    Unread<E>.Share share = unread.add(beforeLatest, batch.events(), batch.cursor());
    return waiting.stands() ? waiting.fill(share) : () -> {};
  }

  /** One future with its stages, and what is known of the waits for them. */
  private final class Offer implements Handout.Waits {
    final Handout<Batch<E>> future = new Handout<>(this, null);
    private final Deque<Handout<?>> stages = new ConcurrentLinkedDeque<>();

    /** Those that something else waited for when the batch came. */
    private List<Handout<?>> awaited = List.of();

    private volatile Unread<E>.@Nullable Share share;
    private volatile @Nullable Thread runningStages;
    private volatile boolean wasReadByStage;
    private volatile boolean wasReturned;
    private volatile boolean wasGivenUp;
    private volatile boolean wasCutShort;

    boolean stands() {
      return future.hasEnded() ? future.isCancelled() : share == null;
    }

    boolean isAwaitedUnseen() {
      return !wasGivenUp && !wasCutShort && !stages.isEmpty();
    }

    Runnable fillWithUnread() {
      return fill(unread.add(latest.cursor(), List.of(), latest.cursor()));
    }

    Runnable fill(Unread<E>.Share given) {
      share = given;
      isLatestOffered = true;
      awaited =
          Stream.concat(Stream.of(future), stages.stream()).filter(Handout::isAwaited).toList();
      Handout<?> lastStage = stages.peekLast();
      // Another future has ended it, as in applyToEither.
      if (lastStage != null && lastStage.hasEnded()) {
        lastStage.markCutShort();
      }
      Batch<E> batch = new Batch<>(given, latest.cursor());
      return () -> {
        runningStages = Thread.currentThread();
        future.succeed(batch);
        wasReadByStage = given.isTakenHere();
        runningStages = null;
      };
    }

    /** Returns whether the program is known to have missed the batch. */
    boolean close() {
      Unread<E>.Share given = share;
      Handout<?> stage = stages.peekLast();
      if (given == null) {
        return true;
      }
      if (wasReturned || (!wasCutShort && Thread.currentThread().equals(runningStages))) {
        given.take();
      } else if (wasCutShort || wasGivenUp) {
        if (stage != null) {
          given.giveBack();
        }
        return true;
      } else if (beforeDoubt == null
          && stage != null
          && Stream.concat(awaited.stream(), Stream.of(stage))
              .anyMatch(each -> holdsReadEvents(each, given))) {
        beforeDoubt = given.after();
      }
      return false;
    }

    private boolean holdsReadEvents(Handout<?> stage, Unread<E>.Share given) {
      Object result = stage.value();
      boolean isConverted = !(result instanceof Batch || result instanceof Unread<?>.Share);
      return result != null && (wasReadByStage || (isConverted && given.isTakenElsewhere()));
    }

    @Override
    public void onStage(Handout<?> stage) {
      stages.add(stage);
      wasGivenUp = false;
    }

    @Override
    public void onWaiting() {
      offerUnread().run();
    }

    private Runnable offerUnread() {
      synchronized (FeedOffers.this) {
        return equals(open) && stands() && !unread.isEmpty() ? fillWithUnread() : () -> {};
      }
    }

    @Override
    public void onReturned() {
      if (share == null) {
        onCutShort();
      } else {
        wasReturned = true;
      }
    }

    @Override
    public void onSeenDone() {
      wasGivenUp = false;
    }

    @Override
    public void onGivenUp() {
      wasGivenUp = true;
    }

    @Override
    public void onCutShort() {
      wasCutShort = true;
    }
  }
}
