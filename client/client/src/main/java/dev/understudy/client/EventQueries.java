package dev.understudy.client;

import dev.understudy.api.Cursor;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's reads of events. They go in batches, one at a time, so that any number of
 * watchers who catch up take one place in the primary's queue.
 */
final class EventQueries {
  private static final long PAUSE_NANOS = 100_000_000;
  private static final int ENOUGH_KEY_CHARS = 32 << 10;

  private final Watches all;
  private final int partition;
  private final ArrayDeque<PageRequest> queued = new ArrayDeque<>();
  private final Set<PageRequest> known = new LinkedHashSet<>();

  /** What waits for an answer from the primary, whichever node that is. */
  private List<Consumer<Outcome>> probes = new ArrayList<>(0);

  private boolean isAtWork;
  private boolean awaitsTurn;
  private @Nullable QueryTurns turns;
  private List<PageRequest> sent = List.of();
  private boolean hasLeft;

  EventQueries(Watches all, int partition) {
    this.all = all;
    this.partition = partition;
  }

  boolean isIdle() {
    return !isAtWork;
  }

  void add(PageRequest wait) {
    if (!wait.isQueued && wait.mayQueue()) {
      wait.isQueued = true;
      queued.add(wait);
      sendSoon(wait.key != null);
    }
  }

  /** For one that is known to have events, which passes those that only look after a failover. */
  void addKnown(PageRequest wait) {
    if (wait.mayQueue() && known.add(wait)) {
      wait.isQueued = true;
      sendSoon(true);
    }
  }

  /**
   * The two kinds take turns. A wait may be among both, and is then passed over the second time.
   */
  private @Nullable PageRequest next(int taken) {
    if (known.isEmpty() || (taken % 2 == 1 && !queued.isEmpty())) {
      return queued.poll();
    }
    PageRequest first = known.iterator().next();
    known.remove(first);
    return first;
  }

  /** Runs a task when a read has ended, by when the route is as good as it can be. */
  void probe(Consumer<Outcome> then) {
    probes.add(then);
    sendSoon(false);
  }

  private void sendSoon(boolean isUrgent) {
    if (!isAtWork || (awaitsTurn && isUrgent)) {
      isAtWork = true;
      awaitsTurn = false;
      all.env.atEndOfTurn(this::goOn);
    }
  }

  /** Only what a feed asks of every partition waits for a turn. */
  private void goOn() {
    if (known.isEmpty()
        && !(queued.isEmpty() && probes.isEmpty())
        && queued.stream().allMatch(wait -> wait.key == null)) {
      awaitsTurn = true;
      turns = all.turnsOf(partition);
      turns.add(this);
    } else {
      send();
    }
  }

  /** Returns whether it has begun a read. */
  boolean sendInItsTurn(QueryTurns given) {
    if (!awaitsTurn || given != turns) {
      return false;
    }
    awaitsTurn = false;
    send();
    return isAtWork;
  }

  private void send() {
    List<PageRequest> batch = new ArrayList<>();
    int keyChars = 0;
    while (batch.size() < EventQuery.MOST_PARTS && keyChars < ENOUGH_KEY_CHARS) {
      PageRequest next = next(batch.size());
      if (next == null) {
        break;
      } else if (next.isQueued && !next.isOver()) {
        next.isQueued = false;
        batch.add(next);
        keyChars += next.key == null ? 0 : next.key.length();
      }
    }
    List<Consumer<Outcome>> probing = probes;
    probes = new ArrayList<>(0);
    isAtWork = !batch.isEmpty() || !probing.isEmpty();
    if (isAtWork) {
      sent = batch;
      all.reads.start(
          partition,
          new EventQuery(batch.stream().map(PageRequest::beginRead).toList(), true).encode(),
          (outcome, body) -> {
            sent = List.of();
            if (turns != null) {
              turns.onEnded(this);
            }
            if (hasLeft) {
              return;
            } else if (outcome == Outcome.OK) {
              onAnswer(batch, EventPage.ANSWER.fromBytes(body));
            } else {
              onFailure(batch, new String(body, StandardCharsets.UTF_8));
            }
            probing.forEach(then -> then.accept(outcome));
          });
    }
  }

  /** Those that found no room in the answer go first in the next. */
  private void onAnswer(List<PageRequest> batch, List<EventPage> pages) {
    for (int i = batch.size() - 1; i >= pages.size(); i--) {
      putBack(batch.get(i));
    }
    for (int i = 0; i < pages.size(); i++) {
      Cursor passed = pages.get(i).unfinishedAt();
      if (passed == null) {
        batch.get(i).onRead(pages.get(i));
      } else {
        batch.get(i).onPassed(passed);
        putBack(batch.get(i));
      }
    }
    all.env.atEndOfTurn(this::goOn);
  }

  private void putBack(PageRequest wait) {
    wait.onUnread();
    wait.isQueued = true;
    queued.addFirst(wait);
  }

  /** Those behind the batch would have had no better luck. */
  private void onFailure(List<PageRequest> batch, String reason) {
    batch.forEach(this::putBack);
    List<PageRequest> failed = queued.stream().filter(wait -> wait.topic == null).toList();
    queued.removeIf(wait -> wait.topic == null || wait.isOver());
    failed.forEach(wait -> wait.fail(reason));
    all.env.schedule(PAUSE_NANOS, this::goOn);
  }

  /** Reads nothing more, and gives the waits that it has. */
  Set<PageRequest> leave() {
    Set<PageRequest> open = new LinkedHashSet<>(sent);
    open.addAll(queued);
    hasLeft = true;
    queued.clear();
    known.clear();
    probes.clear();
    return open;
  }

  void close(String reason) {
    probes.clear();
    List.copyOf(queued).forEach(wait -> wait.fail(reason));
  }
}
