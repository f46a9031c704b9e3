package dev.understudy.client;

import dev.understudy.api.Cursor;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.events.WatchMessage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request for one page of events, until its reader has that. */
public final class PageRequest implements Watches.Request {
  final @Nullable String key;

  /** Null if it takes an empty page too. */
  @Nullable Topic topic;

  /** Its place among the topic's waits. */
  int place;

  /** Whether it waits for its turn to be read. */
  boolean isQueued;

  private boolean isReading;

  private final int limit;

  /** Null once it has ended. */
  private Watches.@Nullable Reader reader;

  /** Null until it is known where the events ended when it began. */
  private @Nullable Cursor after;

  private boolean hasLooked;
  private @Nullable Runnable whenLooked;

  /** Whether events have been pushed without a break since before the read began. */
  private boolean isCovered;

  /** The latest event that has been pushed since then. */
  private Cursor announced = Cursor.OLDEST;

  PageRequest(EventQuery.Part part, Watches.Reader reader) {
    key = part.key();
    after = part.after();
    limit = part.limit();
    this.reader = reader;
  }

  /**
   * Runs a task, perhaps at once, when it has found nothing yet. It does not if it ends first. A
   * look from before its pushes last broke does not count, nor any while its primary is in doubt.
   */
  public void onceLooked(Runnable task) {
    if (hasLooked()) {
      task.run();
      return;
    }
    whenLooked = task;
    if (hasLooked && topic != null) {
      topic.partition.awaitingProbe.add(this);
    }
  }

  /** The doubt is over. If it was right, the pushes have been broken off. */
  void onConfirmed() {
    if (hasLooked) {
      onLooked();
    }
  }

  /** Whether {@link #onceLooked} would run its task at once. */
  public boolean hasLooked() {
    return hasLooked && (topic == null || !topic.partition.isInDoubt());
  }

  /** Once it has looked: that behind which it waits. */
  public Cursor cursor() {
    return Objects.requireNonNull(after);
  }

  /** If so it must read soon, since it passes over whatever commits until then. */
  boolean isForLatest() {
    return after == null;
  }

  boolean isOver() {
    return reader == null;
  }

  @Override
  public void cancel() {
    if (reader != null) {
      reader = null;
      whenLooked = null;
      if (topic != null) {
        topic.remove(this);
      }
    }
  }

  private void answer(EventPage page) {
    Watches.Reader waiting = Objects.requireNonNull(reader);
    cancel();
    waiting.onPage(page);
  }

  void fail(String reason) {
    Watches.Reader waiting = reader;
    cancel();
    if (waiting != null) {
      waiting.onFailed(reason);
    }
  }

  /** Reads, unless it is known what follows its cursor. */
  void look(Topic own) {
    if (own.endsAt(key, after)) {
      after = Cursor.OLDEST.equals(after) ? EventRows.START : after;
      onLooked();
      return;
    }
    own.onBehind();
    Watches all = own.partition.all;
    List<StoredEvent> missed = all.recent.after(key, after, limit);
    if (missed.isEmpty()) {
      own.partition.queries.add(this);
      return;
    }
    Cursor last = missed.get(missed.size() - 1).cursor();
    all.env.atEndOfTurn(
        () -> {
          if (!isOver()) {
            answer(new EventPage(EventPage.Verdict.HOLDS, missed, last));
          }
        });
  }

  private void onLooked() {
    Runnable task = whenLooked;
    hasLooked = true;
    whenLooked = null;
    if (task != null) {
      task.run();
    }
  }

  /** A read that is under way is repeated if it comes too early. */
  boolean mayQueue() {
    return !isReading && !isOver();
  }

  /** Forgets its partition, and returns whether it had a topic there. */
  boolean leave() {
    boolean hadTopic = topic != null;
    topic = null;
    onPushesBroken();
    isQueued = false;
    isReading = false;
    return hadTopic;
  }

  /** Its read has ended without a page for it. */
  void onUnread() {
    isReading = false;
  }

  /** Its read has found no event of this partition through that cursor. */
  void onPassed(Cursor passed) {
    after = passed;
  }

  EventQuery.Part beginRead() {
    isReading = true;
    isCovered = topic != null && topic.isWatched;
    announced = Cursor.OLDEST;
    return new EventQuery.Part(key, after, limit);
  }

  void onPushesBroken() {
    hasLooked = false;
    isCovered = false;
  }

  void onRead(EventPage page) {
    isReading = false;
    if (isOver()) {
      return;
    }
    boolean isCurrent = isCovered && !announced.isAfter(page.latest());
    if (topic != null && isCurrent) {
      topic.setEnd(key, page.latest());
    }
    if (topic == null || !page.events().isEmpty() || page.verdict() != EventPage.Verdict.HOLDS) {
      answer(page);
      return;
    }
    after = after == null ? page.latest() : page.end(after);
    if (!isCurrent && topic.isWatched) {
      topic.partition.queries.add(this);
    }
    onLooked();
  }

  void onPushed(WatchMessage.Pushed pushed) {
    if (isOver() || !Objects.equals(key, pushed.key())) {
      return;
    }
    announced = pushed.latest();
    List<StoredEvent> events = pushed.events();
    if (pushed.isErasure()) {
      // A read that is under way may be from before.
      isCovered = false;
      Objects.requireNonNull(topic).partition.queries.addKnown(this);
    } else if (pushed.previous().equals(after) && !events.isEmpty()) {
      events = events.size() > limit ? events.subList(0, limit) : events;
      answer(new EventPage(EventPage.Verdict.HOLDS, events, pushed.latest()));
    } else if (after == null || after.serial() == 0 || pushed.latest().isAfter(after)) {
      // Only the partition knows whether an event with an earlier date may be from after a time.
      Objects.requireNonNull(topic).partition.queries.addKnown(this);
    }
  }
}
