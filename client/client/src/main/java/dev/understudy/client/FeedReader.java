package dev.understudy.client;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.StoredEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the events of all keys, each key's in order. It holds at most a page of each partition,
 * and one that is down delays no other. Use it only on the client's loop.
 */
public final class FeedReader {
  public static final String CLOSED = "the feed is closed";

  /** About the most that it holds, unless there are many partitions. */
  private static final int HELD_EVENTS = 64_000;

  private static final int LEAST_PAGE_EVENTS = 16;
  private static final int ENOUGH_BYTES = 1 << 20;

  /**
   * While it starts, the oldest is whatever a partition still has when it answers. That is over
   * once none has given its first answer for so long. Many partitions take much longer in all.
   */
  private static final long STARTING_NANOS = 5_000_000_000L;

  private final Watches watches;
  private final Cursor outset;
  private final boolean waits;
  private final int limit;
  private long startingUntilNanos;
  private Cursors.Moving cursors;
  private Watches.Request[] requests = {};
  private final ArrayDeque<Ready> ready = new ArrayDeque<>();
  private @Nullable Reader waiting;
  private @Nullable Consumer<Reader> ending;
  private boolean isDeliveryDue;
  private int followed;

  /** Takes what {@link #next} brings, which is one of these. After the last two nothing follows. */
  public interface Reader {
    /** The cursor stands behind them. */
    void onEvents(List<StoredEvent> events, FeedCursor cursor);

    void onBadCursor(int partition, EventPage.Verdict verdict);

    void onFailed(String reason);
  }

  private record Ready(int partition, EventPage page) {}

  /**
   * Throws {@link IllegalArgumentException} unless a cursor is for so many partitions, or for a
   * fraction of them.
   */
  public static void requireFits(FeedCursor cursor, int partitions) {
    int count = cursor.partitions().size();
    if (count != 0 && partitions % count != 0) {
      throw new IllegalArgumentException(
          "the cursor is for %d partitions, but the cluster has %d".formatted(count, partitions));
    }
  }

  /** Unless it waits, it leaves each partition once it has caught up, and then brings no events. */
  public FeedReader(Watches watches, FeedCursor after, boolean waits) {
    int count = watches.partitions();
    requireFits(after, count);
    this.waits = waits;

    this.watches = watches;
    limit =
        watches.env.rarely("a feed reads in tiny pages")
            ? 2
            : Math.max(LEAST_PAGE_EVENTS, Math.min(EventQuery.MOST_EVENTS, HELD_EVENTS / count));
    outset = watches.outset();
    startingUntilNanos = watches.env.nanos() + STARTING_NANOS;
    cursors = new Cursors.Moving(after.withOldestAs(outset).partitions().toArray(Cursor[]::new));
    watches.feeds.add(this);
    followAll();
  }

  /** Drops all that its reader has not got yet. */
  void leave() {
    Arrays.stream(requests).forEach(Watches.Request::cancel);
    ready.clear();
  }

  void followAll() {
    int count = watches.partitions();
    Cursor[] divided = new Cursor[count];
    // A partition that was divided has left its whole feed to each of the new ones.
    Arrays.setAll(divided, at -> cursors.get(at / (count / cursors.size)));
    cursors = new Cursors.Moving(divided);
    followed = count;
    requests = new Watches.Request[count];
    for (int partition = 0; partition < count; partition++) {
      follow(partition);
    }
  }

  /** Waits for events. Only one reader may wait at a time. */
  public void next(Reader reader) {
    if (waiting != null) {
      throw new IllegalStateException("the feed's next events have been asked for already");
    }
    waiting = reader;
    deliverSoon();
  }

  public void close() {
    end(reader -> reader.onFailed(CLOSED));
  }

  private void follow(int partition) {
    follow(partition, cursors.get(partition));
  }

  /** Nodes of the first feature level know no outset, and say that it does not hold. */
  private boolean takesWhatIsLeft() {
    return isStarting() || watches.switchboard.heardLevel() < Levels.SECOND;
  }

  private boolean isStarting() {
    return watches.env.nanos() < startingUntilNanos;
  }

  private void onAnswerAfter(Cursor after) {
    if (after.equals(outset) && isStarting()) {
      startingUntilNanos = watches.env.nanos() + STARTING_NANOS;
    }
  }

  private void follow(int partition, Cursor after) {
    Watches.Reader reader =
        new Watches.Reader() {
          @Override
          public void onPage(EventPage page) {
            onAnswerAfter(after);
            if (page.verdict() != EventPage.Verdict.HOLDS
                && after.equals(outset)
                && takesWhatIsLeft()) {
              follow(partition, Cursor.OLDEST);
            } else {
              ready.add(new Ready(partition, page));
              deliverSoon();
            }
          }

          @Override
          public void onFailed(String reason) {
            end(told -> told.onFailed(reason));
          }
        };
    if (waits) {
      PageRequest wait = watches.awaitFeed(partition, after, limit, reader);
      requests[partition] = wait;
      // An event's cursor is better than the outset, which depends on how long events are kept.
      wait.onceLooked(
          () -> {
            onAnswerAfter(after);
            cursors.set(partition, wait.cursor());
          });
    } else {
      requests[partition] = watches.readFeed(partition, after, limit, reader);
    }
  }

  private void end(Consumer<Reader> how) {
    if (ending == null) {
      ending = how;
      watches.feeds.remove(this);
      leave();
      deliverSoon();
    }
  }

  private void deliverSoon() {
    if (waiting != null && !isDeliveryDue) {
      isDeliveryDue = true;
      watches.env.atEndOfTurn(this::deliver);
    }
  }

  private void deliver() {
    isDeliveryDue = false;
    Reader reader = waiting;
    if (reader == null) {
      return;
    }
    List<StoredEvent> events = new ArrayList<>();
    int bytes = 0;
    while (!ready.isEmpty() && bytes < ENOUGH_BYTES) {
      Ready next = ready.remove();
      EventPage.Verdict verdict = next.page.verdict();
      if (verdict != EventPage.Verdict.HOLDS) {
        end(told -> told.onBadCursor(next.partition, verdict));
        break;
      }
      events.addAll(next.page.events());
      bytes += next.page.events().stream().mapToInt(StoredEvent::weightBytes).sum();
      cursors.set(next.partition, next.page.end(cursors.get(next.partition)));
      if (waits || next.page.latest().isAfter(cursors.get(next.partition))) {
        follow(next.partition);
      } else if (--followed == 0) {
        watches.feeds.remove(this);
      }
    }
    if (!events.isEmpty() || followed == 0) {
      waiting = null;
      reader.onEvents(events, new FeedCursor(cursors.now()));
    } else if (ending != null) {
      waiting = null;
      ending.accept(reader);
    }
  }
}
