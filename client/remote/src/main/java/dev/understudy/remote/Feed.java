package dev.understudy.remote;

import dev.understudy.client.FeedCursor;
import dev.understudy.client.FeedReader;
import dev.understudy.client.Outcome;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.StoredEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The events of all keys, as for a search index. Each key's come in order, and none is left out.
 * Save a batch's cursor once it has been dealt with, and a new feed goes on from there.
 */
public final class Feed<E> implements AutoCloseable {
  private final RemoteEvents<E> events;
  private final FeedReader reader;
  private final CurrentBatch<E> current;
  private final boolean waits;

  /** The last that the reader has served. Its events may still wait to be decoded. */
  private @Nullable Delivery served;

  /**
   * At least one event, until a feed that does not wait has ended.
   *
   * @param cursor stands behind these and all earlier batches
   */
  public record Batch<E>(List<Event<E>> events, FeedCursor cursor) {}

  Feed(RemoteEvents<E> events, FeedCursor after, boolean waits) {
    this.events = events;
    this.waits = waits;
    Connection cluster = events.cluster;
    requireFits(after, events);
    reader = cluster.onLoop(() -> new FeedReader(cluster.client().watches(), after, waits));
    current = new CurrentBatch<>(after, this::read);
  }

  /**
   * The cursor may be from a successor with more partitions, to which the client has yet to move.
   */
  private static void requireFits(FeedCursor cursor, RemoteEvents<?> events) {
    Connection cluster = events.cluster;
    for (int known = 0; known != cluster.partitions() && !cluster.environment().inLoop(); ) {
      known = cluster.partitions();
      if (cursor.partitions().size() > known) {
        events.feedEndOf(0).handle((end, failure) -> true).join();
      }
    }
    FeedReader.requireFits(cursor, cluster.partitions());
  }

  /**
   * Waits for the events behind a cursor, through any outage. It gives the same batch until it is
   * called with that batch's cursor, so no way of waiting can lose one. If the feed fails or a
   * future is cancelled, so is every later one. A time-out fails only its own future.
   *
   * @param dealtWith the cursor of the last batch that has been dealt with, or at first the feed's
   */
  public CompletableFuture<Batch<E>> next(FeedCursor dealtWith) {
    return current.behind(dealtWith);
  }

  private CompletableFuture<Batch<E>> read() {
    Delivery next = new Delivery();
    events.cluster.startFor(next.future, () -> reader.next(next));
    return next.future;
  }

  /** Fails the batch that is awaited, and all later ones. */
  @Override
  public void close() {
    events.cluster.runOnLoop(
        () -> {
          reader.close();
          if (served != null) {
            served.onFailed(FeedReader.CLOSED);
          }
        });
  }

  private final class Delivery implements FeedReader.Reader {
    private final CompletableFuture<Batch<E>> future = new CompletableFuture<>();

    @Override
    public void onEvents(List<StoredEvent> found, FeedCursor cursor) {
      served = this;
      if (events.decoder.passesOver(found)) {
        events.cluster.startLaterFor(future, () -> reader.next(this));
        return;
      }
      events.decoder.settle(future, found, waits, decoded -> new Batch<>(decoded, cursor));
    }

    @Override
    public void onBadCursor(int partition, EventPage.Verdict verdict) {
      future.completeExceptionally(
          new CursorException("the feed's cursor for partition " + partition, verdict));
    }

    @Override
    public void onFailed(String reason) {
      future.completeExceptionally(new CallFailedException(Outcome.REFUSED, reason, false));
    }
  }
}
