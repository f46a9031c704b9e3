package dev.understudy.remote;

import dev.understudy.client.FeedCursor;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A feed's batches that nobody has looked at. The first look at one takes over the events of those
 * before it, so each event is in one batch, and no cursor passes an event that was never shown.
 */
final class Unread<E> {
  private final Deque<Share> shares = new ArrayDeque<>();

  synchronized Share add(FeedCursor after, List<Event<E>> events, FeedCursor end) {
    Share share = new Share(after, events, end);
    shares.add(share);
    return share;
  }

  synchronized boolean isEmpty() {
    return shares.isEmpty();
  }

  /** Leaves each batch its own events. */
  synchronized void forget() {
    shares.forEach(share -> share.isTaken = true);
    shares.clear();
  }

  /** The events of one batch. */
  final class Share extends AbstractList<Event<E>> implements RandomAccess {
    private FeedCursor after;
    private List<Event<E>> events;
    private FeedCursor end;
    private boolean isTaken;
    private volatile @Nullable Thread taker;

    private Share(FeedCursor after, List<Event<E>> events, FeedCursor end) {
      this.after = after;
      this.events = events;
      this.end = end;
    }

    boolean isTakenHere() {
      return Thread.currentThread().equals(taker);
    }

    boolean isTakenElsewhere() {
      return taker != null && !isTakenHere();
    }

    List<Event<E>> take() {
      synchronized (Unread.this) {
        if (!isTaken) {
          taker = Thread.currentThread();
          FeedCursor start = shares.element().after;
          List<Event<E>> all = new ArrayList<>();
          while (!isTaken) {
            Share first = shares.remove();
            all.addAll(first.events);
            first.after = start;
            first.isTaken = true;
            first.events = isTaken ? all : List.of();
            first.end = isTaken ? end : start;
          }
        }
        return events;
      }
    }

    FeedCursor cursor() {
      take();
      return end;
    }

    FeedCursor after() {
      take();
      return after;
    }

    /** Its events count as unread again. */
    void giveBack() {
      synchronized (Unread.this) {
        shares.addFirst(new Share(after(), events, end));
      }
    }

    @Override
    public Event<E> get(int index) {
      return take().get(index);
    }

    @Override
    public int size() {
      return take().size();
    }
  }
}
