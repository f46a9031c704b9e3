package dev.understudy.remote;

import dev.understudy.client.FeedCursor;
import dev.understudy.remote.Feed.Batch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a feed's batch until its program asks for what follows that batch's cursor. */
final class CurrentBatch<E> {
  private final Supplier<CompletableFuture<Batch<E>>> reader;

  /** What the batch follows. */
  private FeedCursor after;

  private @Nullable Batch<E> batch;
  private @Nullable Throwable failure;
  private boolean isReading;

  /** The program may end it, as by a time-out, so the batch is kept apart from it. */
  private CompletableFuture<Batch<E>> given = new CompletableFuture<>();

  CurrentBatch(FeedCursor after, Supplier<CompletableFuture<Batch<E>>> reader) {
    this.after = after;
    this.reader = reader;
  }

  /** See {@link Feed#next}. */
  synchronized CompletableFuture<Batch<E>> behind(FeedCursor dealtWith) {
    if (batch != null && dealtWith.equals(batch.cursor())) {
      after = dealtWith;
      batch = null;
    } else if (!dealtWith.equals(after)) {
      throw new IllegalArgumentException(
          "the cursor is of neither of this feed's last two batches");
    }
    if (given.isCancelled()) {
      return given;
    } else if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    } else if (batch != null) {
      return CompletableFuture.completedFuture(batch);
    }
    // One for each wait would gather while a program polls a quiet feed.
    given = isReading && !given.isDone() ? given : new CompletableFuture<>();
    CompletableFuture<Batch<E>> awaited = given;
    if (!isReading) {
      isReading = true;
      var unused = reader.get().whenComplete(this::onRead);
    }
    return awaited;
  }

  private void onRead(@Nullable Batch<E> read, @Nullable Throwable failed) {
    CompletableFuture<Batch<E>> awaited;
    synchronized (this) {
      isReading = false;
      batch = read;
      failure = failed;
      awaited = given;
    }
    // This runs the program's stages, which must not hold the lock.
    if (failed == null) {
      awaited.complete(read);
    } else {
      awaited.completeExceptionally(failed);
    }
  }
}
