package dev.understudy.node.consumers;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.GroupLag;
import dev.understudy.service.consumers.ConsumerMessage;
import dev.understudy.service.consumers.ConsumerMessage.Delivery;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.events.StoredEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's events on one loop, from all partitions that it leads. Whichever consumer asks gets
 * the keys that have waited longest, so nobody has to assign partitions.
 */
final class GroupQueue {
  private static final long MOST_BUFFERED_BYTES = 4 << 20;

  /** What keeping track of an event takes. */
  private static final int OVERHEAD_BYTES = 256;

  /** Beyond this a key has only one event out, so those with many cannot shut out the others. */
  private static final int ENOUGH_UNACKNOWLEDGED = 50_000;

  private static final int MOST_BUSY_KEYS = 50_000;
  private static final int MOST_READS = 16;
  private static final int ENOUGH_GIVEN_BYTES = 512 << 10;

  final ConsumerGroups all;
  final String name;
  final Map<Integer, GroupProgress> partitions = new LinkedHashMap<>();

  /** The numbers of those. */
  final BitSet isIn = new BitSet(0);

  /** Those of them that may have something to report. */
  final Set<GroupProgress> lagging = new LinkedHashSet<>();

  /** The partitions that had the group when they last began to rest. */
  final BitSet restsIn = new BitSet(0);

  final Set<Member> members = new LinkedHashSet<>();

  /** The keys that any consumer may take. */
  final Set<KeyBacklog> ready = new LinkedHashSet<>();

  /** The members that think that there is nothing to take. */
  private final Set<Member> unaware = new LinkedHashSet<>();

  /** The keys that are held or rest. */
  private final Set<KeyBacklog> busy = new LinkedHashSet<>();

  private final Map<EventId, Delivered> unacknowledged = new HashMap<>();

  /** After a failover an event can be owed although it is set aside, and retried as well. */
  private final Map<EventId, Delivered> retried = new HashMap<>(0);

  private final Set<GroupProgress> awaitingRead = new LinkedHashSet<>();
  private final Set<GroupProgress> withLoss = new LinkedHashSet<>();
  private long bufferedBytes;
  private int reads;
  private boolean areReadsDue;

  private record Delivered(KeyBacklog backlog, Cursor cursor) {}

  GroupQueue(ConsumerGroups all, String name) {
    this.all = all;
    this.name = name;
  }

  long nanos() {
    return all.parts.clock().awakeNanos();
  }

  void join(Member member) {
    members.add(member);
    unaware.add(member);
    if (hasAnyFor(member)) {
      announce(member);
    }
  }

  /** A poller's connection says nothing about its consumer, who may yet acknowledge. */
  void leave(Member member, @Nullable String failure) {
    members.remove(member);
    unaware.remove(member);
    member.hasLeft = true;
    List.copyOf(member.ready).forEach(KeyBacklog::update);
    if (member.kind == ConsumerMessage.Kind.HANDLER) {
      busy.stream()
          .filter(backlog -> backlog.isHeldBy(member))
          .toList()
          .forEach(backlog -> backlog.release(failure, true));
    }
  }

  private boolean hasAnyFor(Member member) {
    return !member.ready.isEmpty() || !ready.isEmpty() || !withLoss.isEmpty();
  }

  /** There is something for that member, or with null for any. */
  void announce(@Nullable Member member) {
    if (member == null) {
      unaware.forEach(Member::tellReady);
      unaware.clear();
    } else if (unaware.remove(member)) {
      member.tellReady();
    }
  }

  ConsumerMessage.Given take(Member member, int most) {
    // The answer says whether there is more.
    unaware.remove(member);
    List<GroupProgress> losing = withLoss.stream().limit(ConsumerMessage.MOST_ITEMS / 2).toList();
    losing.forEach(withLoss::remove);
    List<Delivery> given = new ArrayList<>();
    int bytes = 0;
    while (given.size() < most && bytes < ENOUGH_GIVEN_BYTES) {
      // They take turns, or a consumer with busy keys of its own would never get another.
      boolean takesOwn = ready.isEmpty() || (!member.ready.isEmpty() && member.takesOwnNext());
      KeyBacklog next = (takesOwn ? member.ready : ready).stream().findFirst().orElse(null);
      if (next == null || (next.goesAlone() && !given.isEmpty())) {
        break;
      }
      do {
        given.add(next.giveTo(member));
        bytes += given.get(given.size() - 1).event().weightBytes();
      } while (next.hasNext() && given.size() < most && bytes < ENOUGH_GIVEN_BYTES);
      bytes = next.goesAlone() ? ENOUGH_GIVEN_BYTES : bytes;
      next.leaveLine();
      next.update();
    }
    boolean hasMore = hasAnyFor(member);
    if (!hasMore) {
      unaware.add(member);
    }
    return new ConsumerMessage.Given(
        member.number, given, losing.stream().map(GroupProgress::giveLoss).toList(), hasMore);
  }

  void onDelivered(EventId id, KeyBacklog backlog, Cursor cursor) {
    (backlog.isRetry ? retried : unacknowledged).put(id, new Delivered(backlog, cursor));
  }

  void forget(EventId id, KeyBacklog backlog) {
    (backlog.isRetry ? retried : unacknowledged).remove(id);
    readSoon();
  }

  private List<Delivered> find(EventId id) {
    Delivered own = unacknowledged.get(id);
    Delivered again = retried.get(id);
    if (own == null) {
      return again == null ? List.of() : List.of(again);
    }
    return again == null ? List.of(own) : List.of(own, again);
  }

  /** Returns whether it was waiting for that. */
  boolean acknowledge(EventId id) {
    List<Delivered> found = find(id);
    found.forEach(event -> event.backlog.onAcknowledged(event.cursor));
    return !found.isEmpty();
  }

  void reject(Member member, EventId id, @Nullable String failure) {
    find(id).stream()
        .filter(event -> event.backlog.isHeldBy(member))
        .forEach(event -> event.backlog.takeBack(event.cursor, failure));
  }

  void setBusy(KeyBacklog backlog, boolean isBusy) {
    if (isBusy) {
      busy.add(backlog);
    } else {
      busy.remove(backlog);
    }
  }

  void offerLoss(GroupProgress progress) {
    withLoss.add(progress);
    announce(null);
  }

  void withdrawLoss(GroupProgress progress) {
    withLoss.remove(progress);
  }

  /** Counts an event that comes or, with -1, goes. */
  void onBuffered(StoredEvent event, int sign) {
    bufferedBytes += (long) sign * (event.weightBytes() + OVERHEAD_BYTES);
    readSoon();
  }

  private boolean hasRoom() {
    return bufferedBytes < MOST_BUFFERED_BYTES;
  }

  boolean hasRoomForHeldKeys() {
    return bufferedBytes < MOST_BUFFERED_BYTES / 2;
  }

  boolean hasRoomForNewEvents() {
    return hasRoom() && busy.size() < MOST_BUSY_KEYS;
  }

  boolean hasRoomForSeveralOfAKey() {
    return unacknowledged.size() < ENOUGH_UNACKNOWLEDGED;
  }

  /** Whether it may go on waiting for the acknowledgements of events that nobody holds. */
  boolean hasRoomForReleasedEvents() {
    return unacknowledged.size() < ENOUGH_UNACKNOWLEDGED / 2;
  }

  void wantRead(GroupProgress progress) {
    awaitingRead.add(progress);
    readSoon();
  }

  void onReadEnded() {
    reads--;
    readSoon();
  }

  private void readSoon() {
    if (!areReadsDue && !awaitingRead.isEmpty()) {
      areReadsDue = true;
      all.parts.env().atEndOfTurn(this::startReads);
    }
  }

  private void startReads() {
    for (int left = awaitingRead.size(); left > 0 && reads < MOST_READS && hasRoom(); left--) {
      GroupProgress next = awaitingRead.iterator().next();
      awaitingRead.remove(next);
      reads += next.tryRead() ? 1 : 0;
    }
    areReadsDue = false;
  }

  Stream<GroupLag> lags(long nowMillis) {
    lagging.removeIf(GroupProgress::hasNothingToReport);
    boolean exists = !partitions.isEmpty() || !restsIn.isEmpty();
    return Stream.concat(
        lagging.stream().map(progress -> progress.lag(nowMillis)),
        Stream.ofNullable(exists ? new GroupLag(name, 0, 0, 0, 0) : null));
  }

  void add(GroupProgress progress) {
    partitions.put(progress.partition(), progress);
    isIn.set(progress.partition());
  }

  void remove(GroupProgress progress) {
    if (partitions.remove(progress.partition(), progress)) {
      isIn.clear(progress.partition());
    }
    lagging.remove(progress);
    awaitingRead.remove(progress);
    withLoss.remove(progress);
  }

  void onTick() {
    long now = nanos();
    List.copyOf(busy).forEach(backlog -> backlog.onTick(now));
    readSoon();
  }
}
