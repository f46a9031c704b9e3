package dev.understudy.node.consumers;

import dev.understudy.api.Cursor;
import dev.understudy.service.consumers.ConsumerMessage;
import dev.understudy.service.consumers.ConsumerMessage.Delivery;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.consumers.GroupPosition;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.state.machine.ReadOwed;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The events of one key that a group is owed, up to where its partition's feed has been read. They
 * are with one consumer at a time, and each consumer starts at the first. What cannot go out soon
 * is left in the store, so a key that is stuck takes no room from others.
 */
final class KeyBacklog {
  private static final int MOST_UNACKNOWLEDGED = 1000;
  private static final long STUCK_NANOS = 1_000_000_000;
  private static final long FIRST_REST_NANOS = 100_000_000;
  private static final int MOST_DOUBLINGS = 6;

  final GroupProgress progress;
  final String key;

  /** Whether its events are set-aside ones that an operator has had retried. */
  final boolean isRetry;

  private final GroupQueue queue;
  private final TreeMap<Cursor, EventId> unacknowledged = new TreeMap<>();
  private final ArrayDeque<StoredEvent> buffered = new ArrayDeque<>(1);

  /** Unless it is null, the events behind this are only in the store. */
  private @Nullable Cursor unreadAfter;

  /** Those up to here that are not {@link #unacknowledged} are done. */
  private Cursor deliveredThrough = Cursor.OLDEST;

  private @Nullable Member holder;
  private Cursor heldThrough = Cursor.OLDEST;
  private long progressNanos;
  private long bufferMovedNanos;
  private boolean isStuck;

  /** Where it waits to be taken. */
  private @Nullable Set<KeyBacklog> line;

  // These are about the first unacknowledged event.
  private int failures;
  private Cursor failedAfter = Cursor.OLDEST;
  private long firstFailedNanos;
  private long restsUntilNanos;
  private boolean isBeingSetAside;
  private boolean lostConsumer;

  /** Null unless it rests after that failure. */
  private @Nullable String failure;

  KeyBacklog(GroupProgress progress, String key, boolean isRetry, @Nullable Cursor unreadAfter) {
    this.progress = progress;
    this.key = key;
    this.isRetry = isRetry;
    this.unreadAfter = unreadAfter;
    queue = progress.queue;
  }

  Cursor owedAfter() {
    if (!unacknowledged.isEmpty()) {
      return GroupPosition.before(unacknowledged.firstKey());
    }
    return buffered.isEmpty()
        ? Objects.requireNonNull(unreadAfter)
        : GroupPosition.before(buffered.element().cursor());
  }

  /** What a successor is to {@link #resume} from. */
  GroupPosition.Owed owed() {
    Cursor after = owedAfter();
    if (failures == 0 || !after.equals(failedAfter)) {
      return new GroupPosition.Owed(key, after);
    }
    long failingMillis = TimeUnit.NANOSECONDS.toMillis(queue.nanos() - firstFailedNanos);
    return new GroupPosition.Owed(key, after, failures, wallMillis() - failingMillis);
  }

  /** Primaries may change more often than it takes to set an event aside. */
  void resume(GroupPosition.Owed stored) {
    if (stored.failures() > 0) {
      failures = stored.failures();
      failedAfter = stored.after();
      long failingMillis = Math.max(0, wallMillis() - stored.firstFailedMillis());
      firstFailedNanos = queue.nanos() - TimeUnit.MILLISECONDS.toNanos(failingMillis);
    }
    update();
  }

  private long wallMillis() {
    return queue.all.parts.clock().wallMillis();
  }

  /** Takes the key's next event in the feed. */
  void add(StoredEvent event) {
    if (unreadAfter == null && (holder == null || queue.hasRoomForHeldKeys())) {
      buffer(event);
    } else if (unreadAfter == null) {
      unreadAfter = GroupPosition.before(event.cursor());
    }
    update();
  }

  private void buffer(StoredEvent event) {
    if (buffered.isEmpty()) {
      bufferMovedNanos = queue.nanos();
    }
    buffered.add(event);
    queue.onBuffered(event, 1);
  }

  private StoredEvent unbuffer() {
    queue.onBuffered(buffered.element(), -1);
    return buffered.remove();
  }

  /** Leaves what it has buffered to the store. */
  void evict() {
    if (!buffered.isEmpty()) {
      unreadAfter = GroupPosition.before(buffered.element().cursor());
    }
    while (!buffered.isEmpty()) {
      unbuffer();
    }
  }

  /** Null unless it needs a read now. */
  ReadOwed.@Nullable Key wantedRead() {
    return unreadAfter != null && buffered.isEmpty() && !isStuck && taker() != null
        ? new ReadOwed.Key(key, unreadAfter, isRetry)
        : null;
  }

  void onRead(ReadOwed.Key asked, ReadOwed.OfKey found) {
    if (asked.equals(wantedRead())) {
      List<StoredEvent> events = found.events();
      unreadAfter = found.isAll() ? null : events.get(events.size() - 1).cursor();
      Set<Cursor> gone = new TreeSet<>(unacknowledged.tailMap(asked.after(), false).keySet());
      gone.removeIf(cursor -> unreadAfter != null && cursor.isAfter(unreadAfter));
      events.forEach(event -> gone.remove(event.cursor()));
      gone.forEach(this::finish);
      events.stream().filter(this::isOwed).forEach(this::buffer);
    }
    update();
  }

  private boolean isOwed(StoredEvent event) {
    return event.cursor().isAfter(deliveredThrough) || unacknowledged.containsKey(event.cursor());
  }

  /** Whether its next event must not be delivered with others. */
  boolean goesAlone() {
    return failures + 1 >= ConsumerMessage.LONE_ATTEMPT;
  }

  /** Gives its next event, while it is in a line. */
  Delivery giveTo(Member member) {
    StoredEvent event = unbuffer();
    EventId id = EventId.of(event);
    if (unacknowledged.isEmpty() && !GroupPosition.before(event.cursor()).equals(failedAfter)) {
      failures = 0; // The one that failed before this term is gone.
    }
    bufferMovedNanos = queue.nanos();
    progressNanos = holder == null ? bufferMovedNanos : progressNanos;
    holder = member;
    heldThrough = event.cursor();
    deliveredThrough = heldThrough.isAfter(deliveredThrough) ? heldThrough : deliveredThrough;
    unacknowledged.put(heldThrough, id);
    queue.onDelivered(id, this, heldThrough);
    dropDone();
    if (goesAlone()) {
      evict();
    }
    int failed = heldThrough.equals(unacknowledged.firstKey()) ? failures : 0;
    return new Delivery(event, failed + 1, failed > 0 && lostConsumer);
  }

  /** Whether the consumer that has just got an event can have the next with it. */
  boolean hasNext() {
    return !buffered.isEmpty() && mayHoldMore();
  }

  private boolean mayHoldMore() {
    return !goesAlone()
        && unacknowledged.size() < MOST_UNACKNOWLEDGED
        && queue.hasRoomForSeveralOfAKey();
  }

  /** It counts even if the consumer's time was up. */
  void onAcknowledged(Cursor event) {
    finish(event);
    if (isRetry) {
      progress.addOutcome(this, event, null);
    }
    update();
  }

  private void finish(Cursor event) {
    if (event.equals(unacknowledged.firstKey())) {
      progressNanos = queue.nanos();
      failures = 0;
      failure = null;
      isBeingSetAside = false;
      isStuck = false;
    }
    queue.forget(Objects.requireNonNull(unacknowledged.remove(event)), this);
    if (unacknowledged.isEmpty() || unacknowledged.firstKey().isAfter(heldThrough)) {
      holder = null;
    }
    progress.onMoved();
  }

  boolean isHeldBy(Member member) {
    return holder == member;
  }

  /** Its consumer keeps the events before one that it has not tried. */
  void takeBack(Cursor event, @Nullable String reason) {
    if (reason != null || event.equals(unacknowledged.firstKey())) {
      release(reason, false);
    } else if (!event.isAfter(heldThrough)) {
      evict();
      heldThrough = GroupPosition.before(event);
      unreadAfter = heldThrough;
      update();
    }
  }

  /** Takes its events back from their consumer, with the reason if the first has failed there. */
  void release(@Nullable String reason, boolean isConsumerGone) {
    holder = null;
    isStuck = false;
    evict();
    unreadAfter = owedAfter();
    if (!queue.hasRoomForReleasedEvents()) {
      forgetAllButTheFirst();
    }
    failure = reason;
    if (reason != null) {
      lostConsumer = isConsumerGone;
      firstFailedNanos = failures == 0 ? queue.nanos() : firstFailedNanos;
      restsUntilNanos = queue.nanos() + (FIRST_REST_NANOS << Math.min(failures++, MOST_DOUBLINGS));
      failedAfter = unreadAfter;
      if (!isRetry) {
        progress.onMoved();
      }
    }
    update();
  }

  /** The others count as never delivered, and so come again even if they are acknowledged late. */
  private void forgetAllButTheFirst() {
    Cursor second = unacknowledged.higherKey(unacknowledged.firstKey());
    if (second != null) {
      deliveredThrough = GroupPosition.before(second);
      Collection<EventId> others = unacknowledged.tailMap(second).values();
      others.forEach(id -> queue.forget(id, this));
      others.clear();
    }
  }

  /** Comes while it is held or rests. */
  void onTick(long now) {
    if (holder != null) {
      long ackMillis = progress.settings.ackMillis();
      if (now - holder.renewedNanos(progressNanos) > TimeUnit.MILLISECONDS.toNanos(ackMillis)) {
        release("it was not acknowledged within " + ackMillis + " ms", true);
      } else if (!buffered.isEmpty() && now - bufferMovedNanos > STUCK_NANOS) {
        isStuck = true;
        evict();
        update();
      }
    } else if (failure != null && !isBeingSetAside) {
      rest(failure, now);
    }
  }

  private void rest(String reason, long now) {
    boolean hasKeptFailing =
        failures >= ConsumerMessage.LONE_ATTEMPT
            && now - firstFailedNanos
                >= TimeUnit.MILLISECONDS.toNanos(progress.settings.retryMillis());
    if (hasKeptFailing && (isRetry || progress.hasRoomToSetAside())) {
      isBeingSetAside = true;
      progress.addOutcome(this, unacknowledged.firstKey(), reason);
    } else if (now >= restsUntilNanos) {
      failure = null;
      update();
    }
  }

  /** Only now does the key go on, since a successor would otherwise deliver that event too late. */
  void onSetAside(Cursor event) {
    if (unacknowledged.containsKey(event)) {
      finish(event);
      update();
    }
  }

  /** The line in which its next events would wait, or null if nobody may take them now. */
  private @Nullable Set<KeyBacklog> taker() {
    if (holder == null) {
      return failure == null ? queue.ready : null;
    }
    return holder.readsOn() && mayHoldMore() ? holder.ready : null;
  }

  private void dropDone() {
    while (!buffered.isEmpty() && !isOwed(buffered.element())) {
      unbuffer();
    }
  }

  /** Comes after each change, and puts it where it now belongs. */
  void update() {
    dropDone();
    if (unreadAfter != null && unacknowledged.isEmpty() && deliveredThrough.isAfter(unreadAfter)) {
      unreadAfter = deliveredThrough;
    }
    joinLine(buffered.isEmpty() ? null : taker());
    queue.setBusy(this, holder != null || failure != null);
    if (line != null) {
      queue.announce(holder);
    } else if (wantedRead() != null) {
      progress.wantRead(this);
    } else if (unreadAfter == null && buffered.isEmpty() && unacknowledged.isEmpty()) {
      progress.remove(this);
    }
  }

  /** Has it wait behind the other keys. */
  void leaveLine() {
    joinLine(null);
  }

  @SuppressWarnings("ReferenceEquality") // Two lines may hold the same.
  private void joinLine(@Nullable Set<KeyBacklog> next) {
    if (line != next) {
      if (line != null) {
        line.remove(this);
      }
      line = next;
      if (next != null) {
        next.add(this);
      }
    }
  }

  /** Its group or its term has ended. */
  void abandon() {
    evict();
    leaveLine();
    queue.setBusy(this, false);
    unacknowledged.values().forEach(id -> queue.forget(id, this));
  }
}
