package dev.understudy.client;

import dev.understudy.protocol.NodeIds;
import dev.understudy.service.events.WatchMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's topics watched at one partition's primary. Whenever a primary takes one, its
 * waits read, since they may have missed something.
 */
final class WatchedPartition {
  private static final int TOPICS_AT_ONCE = 2048;
  private static final long FIRST_PAUSE_NANOS = 10_000_000;
  private static final int MOST_DOUBLINGS = 7;

  /** From then on it reads before each try, as a relay may be the only way to the primary. */
  private static final int FAILURES_BEFORE_POLLING = 2;

  final Watches all;
  final EventQueries queries;

  final Set<PageRequest> awaitingProbe = new LinkedHashSet<>();
  final int number;
  private final Long2ObjectHashMap<Topic> topics = new Long2ObjectHashMap<>();
  private final ArrayDeque<Topic> unasked = new ArrayDeque<>();
  private final List<Long> forgotten = new ArrayList<>(0);

  /** Those of the message that awaits its answer. */
  private List<Topic> asked = List.of();

  private long askedSerial;
  private @Nullable WatchLink link;
  private boolean isAskDue;
  private boolean isProbing;
  private boolean isLinkNew;

  /** Pushes name no backups, and without the managers only those can name the next primary. */
  private boolean isRouteDue;

  private int failures;
  private long retryNanos;

  WatchedPartition(Watches all, int number) {
    this.all = all;
    this.number = number;
    queries = new EventQueries(all, number);
  }

  void await(PageRequest wait) {
    long hash = WatchMessage.topicOf(wait.key);
    Topic topic = topics.get(hash);
    if (topic == null) {
      topic = new Topic(this, hash);
      topics.put(hash, topic);
      unasked.add(topic);
      askSoon();
    }
    topic.add(wait);
    if (topic.isWatched || wait.isForLatest() || failures >= FAILURES_BEFORE_POLLING) {
      wait.look(topic);
    }
  }

  void forget(Topic topic) {
    if (topics.remove(topic.hash, topic)) {
      forgotten.add(topic.hash);
      all.unsettled.add(this);
    }
  }

  private void askSoon() {
    if (!isAskDue) {
      isAskDue = true;
      all.env.atEndOfTurn(
          () -> {
            isAskDue = false;
            ask();
          });
    }
  }

  private void ask() {
    if (unasked.isEmpty() || !asked.isEmpty()) {
      return;
    }
    if (link == null) {
      if (isProbing || all.env.nanos() < retryNanos) {
        return;
      }
      int node = all.routes.primary(number);
      if (node == NodeIds.NONE || all.routes.address(node) == null) {
        onLost();
        return;
      }
      link = all.linkTo(node);
      link.partitions.add(this);
      isLinkNew = true;
    }
    asked = new ArrayList<>();
    while (!unasked.isEmpty() && asked.size() < TOPICS_AT_ONCE) {
      Topic next = unasked.remove();
      if (topics.get(next.hash) == next) {
        asked.add(next);
      }
    }
    if (!asked.isEmpty()) {
      askedSerial = link.nextSerial();
      List<Long> hashes = asked.stream().map(topic -> topic.hash).toList();
      link.send(new WatchMessage.Watch(number, askedSerial, hashes));
    }
  }

  void onMessage(WatchLink from, WatchMessage message) {
    if (from != link) {
      return;
    } else if (message instanceof WatchMessage.Pushed pushed) {
      Topic topic = topics.get(WatchMessage.topicOf(pushed.key()));
      if (topic != null) {
        topic.onPushed(pushed);
      }
    } else if (message instanceof WatchMessage.Dropped) {
      onLost();
    } else if (message instanceof WatchMessage.Watching watching
        && watching.serial() == askedSerial) {
      onAnswer(watching.answer());
    }
  }

  private void onAnswer(WatchMessage.Answer answer) {
    if (answer == WatchMessage.Answer.NOT_SERVING) {
      onLost();
      return;
    }
    List<Topic> answered = asked;
    asked = List.of();
    failures = 0;
    // From now on the primary tells of new backups.
    isRouteDue |= isLinkNew;
    isLinkNew = false;
    all.unsettled.add(this);
    for (Topic topic : answered) {
      if (answer == WatchMessage.Answer.TAKEN) {
        topic.isWatched = true;
        topic.currentWaits().forEach(queries::add);
      } else {
        topics.remove(topic.hash, topic);
        topic.currentWaits().forEach(wait -> wait.fail("the key's node has too many watches"));
      }
    }
    ask();
  }

  /** Nothing more will be pushed. */
  void onLost() {
    all.env.reached("a watch looks for another primary");
    all.unsettled.add(this);
    leaveLink();
    asked = List.of();
    askedSerial = 0;
    unasked.clear();
    retryNanos =
        failures == 0
            ? 0
            : all.env.nanos() + (FIRST_PAUSE_NANOS << Math.min(failures, MOST_DOUBLINGS));
    failures++;
    for (Topic topic : topics.values()) {
      topic.onPushesBroken();
      unasked.add(topic);
      if (failures >= FAILURES_BEFORE_POLLING) {
        topic.waits.forEach(queries::add);
      }
    }
    probe();
  }

  private void leaveLink() {
    if (link != null) {
      link.partitions.remove(this);
      link = null;
    }
    forgotten.clear();
  }

  void onDoubtedByPrimary() {
    isRouteDue = true;
    all.unsettled.add(this);
    probe();
  }

  /** Makes sure that the route is right. */
  void probe() {
    if (!isProbing) {
      isProbing = true;
      queries.probe(this::onProbed);
    }
  }

  /** Whether another primary may be committing events that are not pushed. */
  boolean isInDoubt() {
    return isProbing;
  }

  private void onProbed(Outcome outcome) {
    isProbing = false;
    all.unsettled.add(this);
    List<PageRequest> doubters = List.copyOf(awaitingProbe);
    awaitingProbe.clear();
    if (outcome != Outcome.OK && link != null) {
      leavePrimary();
    } else {
      followRoute();
    }
    doubters.forEach(PageRequest::onConfirmed);
  }

  private void followRoute() {
    if (link != null && link.node != all.routes.primary(number)) {
      leavePrimary();
    } else {
      ask();
    }
  }

  /** That node may still lead, or think so, and its link may last for other partitions. */
  private void leavePrimary() {
    forgotten.addAll(topics.keySet());
    unwatchForgotten();
    onLost();
  }

  private void unwatchForgotten() {
    for (int from = 0; link != null && from < forgotten.size(); from += TOPICS_AT_ONCE) {
      int to = Math.min(forgotten.size(), from + TOPICS_AT_ONCE);
      link.send(new WatchMessage.Unwatch(number, List.copyOf(forgotten.subList(from, to))));
    }
    forgotten.clear();
  }

  /** Whether only a new route, or its probe's end, would give a tick something to do. */
  boolean isSettled() {
    return !topics.isEmpty()
        && forgotten.isEmpty()
        && (isProbing || (link != null && unasked.isEmpty() && !isRouteDue));
  }

  /** Returns whether it is still needed. */
  boolean onTick() {
    // A topic may be back, and its message is then on the way or yet to be sent.
    forgotten.removeIf(topics::containsKey);
    unwatchForgotten();
    if (topics.isEmpty()) {
      leaveLink();
      unasked.clear();
      asked = List.of();
      return !queries.isIdle();
    }
    followRoute();
    if (isRouteDue && link != null && !isProbing) {
      isRouteDue = !all.refreshRoute.test(number);
    }
    return true;
  }

  /** Does nothing more, and gives the waits that are open. */
  Set<PageRequest> leave() {
    leaveLink();
    unasked.clear();
    Set<PageRequest> open = queries.leave();
    topics.values().forEach(topic -> open.addAll(topic.waits));
    topics.clear();
    open.removeIf(PageRequest::isOver);
    return open;
  }

  void close(String reason) {
    leaveLink();
    unasked.clear();
    queries.close(reason);
    List<Topic> open = new ArrayList<>(topics.values());
    topics.clear();
    open.forEach(topic -> topic.currentWaits().forEach(wait -> wait.fail(reason)));
  }
}
