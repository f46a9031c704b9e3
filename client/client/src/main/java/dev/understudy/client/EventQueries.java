package dev.understudy.client;

import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One partition's reads of events. They go in batches, one at a time, so that any number of
 * watchers who catch up take one place in the primary's queue.
 */
final class EventQueries {
  private static final long PAUSE_NANOS = 100_000_000;
  private static final int ENOUGH_KEY_CHARS = 32 << 10;

  private final Watches all;
  private final int partition;
  private final ArrayDeque<Wait> queued = new ArrayDeque<>();

  /** What waits for an answer from the primary, whichever node that is. */
  private List<Runnable> probes = new ArrayList<>(0);

  private boolean isAtWork;

  EventQueries(Watches all, int partition) {
    this.all = all;
    this.partition = partition;
  }

  boolean isIdle() {
    return !isAtWork;
  }

  void add(Wait wait) {
    if (!wait.isReading && !wait.isOver()) {
      wait.isReading = true;
      queued.add(wait);
      sendSoon();
    }
  }

  /** Runs a task when a read has ended, by when the route is as good as it can be. */
  void probe(Runnable then) {
    probes.add(then);
    sendSoon();
  }

  private void sendSoon() {
    if (!isAtWork) {
      isAtWork = true;
      all.env.atEndOfTurn(this::send);
    }
  }

  private void send() {
    List<Wait> batch = new ArrayList<>();
    int keyChars = 0;
    while (!queued.isEmpty()
        && batch.size() < EventQuery.MOST_PARTS
        && keyChars < ENOUGH_KEY_CHARS) {
      Wait next = queued.remove();
      if (!next.isOver()) {
        batch.add(next);
        keyChars += next.key == null ? 0 : next.key.length();
      }
    }
    List<Runnable> probing = probes;
    probes = new ArrayList<>(0);
    isAtWork = !batch.isEmpty() || !probing.isEmpty();
    if (isAtWork) {
      all.reads.start(
          partition,
          new EventQuery(batch.stream().map(Wait::beginRead).toList()).encode(),
          (outcome, body) -> {
            if (outcome == Outcome.OK) {
              onAnswer(batch, EventPage.ANSWER.fromBytes(body));
            } else {
              onFailure(batch, new String(body, StandardCharsets.UTF_8));
            }
            probing.forEach(Runnable::run);
          });
    }
  }

  /** Those that found no room in the answer go first in the next. */
  private void onAnswer(List<Wait> batch, List<EventPage> pages) {
    for (int i = batch.size() - 1; i >= pages.size(); i--) {
      queued.addFirst(batch.get(i));
    }
    for (int i = 0; i < pages.size(); i++) {
      batch.get(i).onRead(pages.get(i));
    }
    all.env.atEndOfTurn(this::send);
  }

  /** Those behind the batch would have had no better luck. */
  private void onFailure(List<Wait> batch, String reason) {
    List<Wait> failed = new ArrayList<>(batch);
    failed.addAll(queued);
    queued.clear();
    for (Wait wait : failed) {
      if (wait.topic == null) {
        wait.fail(reason);
      } else {
        queued.add(wait);
      }
    }
    all.env.schedule(PAUSE_NANOS, this::send);
  }

  void close(String reason) {
    probes.clear();
    List.copyOf(queued).forEach(wait -> wait.fail(reason));
  }
}
