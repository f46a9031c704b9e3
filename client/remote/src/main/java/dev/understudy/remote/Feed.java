package dev.understudy.remote;

import dev.understudy.client.FeedCursor;
import dev.understudy.client.FeedReader;
import dev.understudy.client.Outcome;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.StoredEvent;
import java.util.AbstractList;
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
  private @Nullable Delivery open;

  /** What the open batch follows. */
  private FeedCursor position;

  /**
   * At least one event, until a feed that does not wait has ended.
   *
   * @param cursor stands behind these and all earlier batches
   */
  public record Batch<E>(List<Event<E>> events, FeedCursor cursor) {}

  Feed(RemoteEvents<E> events, FeedCursor after, boolean waits) {
    this.events = events;
    position = after;
    Connection cluster = events.cluster;
    requireFits(after, events);
    reader = cluster.onLoop(() -> new FeedReader(cluster.client().watches(), after, waits));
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
  public synchronized CompletableFuture<Batch<E>> next(FeedCursor dealtWith) {
    boolean movesOn = open != null && open.endsAt(dealtWith);
    if (!movesOn && !dealtWith.equals(position)) {
      throw new IllegalArgumentException(
          "the cursor is of neither of this feed's last two batches");
    }
    return handOut(movesOn);
  }

  /**
   * As {@link #next(FeedCursor)} behind the last batch that has reached the program: a wait has
   * returned it, or a callback has got it or its events were read while no wait had timed out.
   */
  public synchronized CompletableFuture<Batch<E>> next() {
    return handOut(open != null && open.handout.wasTaken(open.wasRead));
  }

  private CompletableFuture<Batch<E>> handOut(boolean movesOn) {
    if (open == null || movesOn) {
      position = open == null ? position : open.future.join().cursor();
      Delivery next = new Delivery();
      open = next;
      events.cluster.startFor(next.future, () -> reader.next(next));
    } else {
      open.handout = open.handout.again(open.future);
    }
    return open.handout;
  }

  /** Fails the batch that is awaited, and all later ones. */
  @Override
  public void close() {
    events.cluster.runOnLoop(reader::close);
  }

  private final class Delivery implements FeedReader.Reader {
    private final CompletableFuture<Batch<E>> future = new CompletableFuture<>();
    private Handout<Batch<E>> handout = Handout.of(future);
    private volatile boolean wasRead;

    boolean endsAt(FeedCursor cursor) {
      return future.isDone()
          && !future.isCompletedExceptionally()
          && future.join().cursor().equals(cursor);
    }

    private List<Event<E>> notingReads(List<Event<E>> decoded) {
      return new AbstractList<>() {
        @Override
        public Event<E> get(int index) {
          wasRead = true;
          return decoded.get(index);
        }

        @Override
        public int size() {
          wasRead = true;
          return decoded.size();
        }
      };
    }

    @Override
    public void onEvents(List<StoredEvent> found, FeedCursor cursor) {
      RemoteEvents.settle(future, () -> new Batch<>(notingReads(events.decode(found)), cursor));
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
