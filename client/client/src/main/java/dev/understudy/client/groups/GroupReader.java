package dev.understudy.client.groups;

import dev.understudy.env.Timer;
import dev.understudy.service.consumers.ConsumerMessage;
import dev.understudy.service.consumers.ConsumerMessage.Loss;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.consumers.GroupSettings;
import dev.understudy.service.consumers.SetAsideEvent;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.events.StoredEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One consumer of a group. It takes events only while its caller waits for some, from the nodes
 * that have said that they have any. So nothing gathers for a consumer that is busy or gone.
 */
public final class GroupReader {
  /** So long the nodes that have answered wait for one that has not. */
  private static final long ROUND_NANOS = 20_000_000;

  /** So long it waits for a node that was passed over. A silent one's link ends by then. */
  private static final long LONE_ROUND_NANOS = 3_000_000_000L;

  /** Each may answer with half a megabyte. */
  private static final int MOST_ASKED = 32;

  /** Of a batch, unless one event is larger. It asks for no more while it holds so much. */
  private static final int MOST_BATCH_BYTES = 1 << 20;

  /** A new reader cannot say that there is nothing before each node has had so long to look. */
  private static final long LOOK_NANOS = 100_000_000;

  private static final long LONGEST_LOOK_NANOS = 2_000_000_000;
  private static final long RETRY_NANOS = 1_000_000_000;

  /**
   * No node tells it of an erasure, whose answer waits twice as long. So it takes events anew that
   * it has held for so long.
   */
  private static final long STALE_NANOS = Fences.ANSWER_MILLIS / 2 * 1_000_000;

  final String group;

  private final Groups all;
  private final int number;
  private final ConsumerMessage.Kind kind;
  private final Set<GroupLink> ready = new LinkedHashSet<>();

  /** The nodes that owe an answer in this round. */
  private final Set<GroupLink> asked = new LinkedHashSet<>();

  /** Their events went stale here. One that always answers last would never get into a batch. */
  private final Set<GroupLink> passedOver = new LinkedHashSet<>(0);

  private final ArrayDeque<Taken> held = new ArrayDeque<>();
  private final Map<GroupLink, List<Loss>> losses = new LinkedHashMap<>();
  private @Nullable Timer round;
  private @Nullable Wait wait;
  private @Nullable Consumer<Receiver> ending;
  private long heldBytes;
  private boolean hasJoined;
  private long joinedNanos;
  private boolean hasLooked;
  private boolean isRepairing;
  private boolean isGivingBack;
  private boolean isStepDue;

  /** An event that this consumer holds. */
  public static final class Taken {
    public final StoredEvent event;
    public final EventId id;
    public final int attempt;

    /** Whether it may be what ends its consumers, so that a handler should run it by itself. */
    public final boolean isSuspect;

    private final GroupLink link;
    private final long cameNanos;

    /** The next of its key in its batch. */
    private @Nullable Taken later;

    private Taken(ConsumerMessage.Delivery delivery, GroupLink link, long cameNanos) {
      this.cameNanos = cameNanos;
      event = delivery.event();
      id = EventId.of(event);
      attempt = delivery.attempt();
      isSuspect = goesAlone() && delivery.lostConsumer();
      this.link = link;
    }

    /** Whether its key may have been erased since it came, with an answer. */
    public boolean isStale(long nowNanos) {
      return nowNanos - cameNanos > STALE_NANOS;
    }

    private boolean goesAlone() {
      return attempt >= ConsumerMessage.LONE_ATTEMPT;
    }
  }

  /** Takes what {@link #next} brings, which is one of these, and never from inside that call. */
  public interface Receiver {
    /** Each key's are in order. There are none if the time is up. */
    void onEvents(List<Taken> events);

    /** The group goes on. Until the task has been run, consumers are told of them again. */
    void onLosses(Losses losses, Runnable heard);

    /** The reader is closed. */
    void onEnded(String reason, boolean lacksGroup);
  }

  private static final class Wait {
    final int most;
    final Receiver receiver;
    boolean isUp;

    Wait(int most, Receiver receiver) {
      this.most = most;
      this.receiver = receiver;
    }
  }

  GroupReader(Groups all, int number, String group, ConsumerMessage.Kind kind) {
    this.all = all;
    this.number = number;
    this.group = group;
    this.kind = kind;
  }

  void start() {
    checkGroup(
        settings -> {
          hasJoined = true;
          joinedNanos = all.env.nanos();
          all.links.values().forEach(this::join);
          all.search();
        },
        reason -> {
          if (kind == ConsumerMessage.Kind.POLLER) {
            end(reason, false);
          } else {
            all.env.schedule(RETRY_NANOS, this::start);
          }
        });
  }

  private void checkGroup(Consumer<GroupSettings> then, Consumer<String> failed) {
    if (ending == null) {
      all.admin.find(
          group,
          settings -> {
            if (settings == null) {
              onNoGroup();
            } else if (ending == null) {
              then.accept(settings);
            }
          },
          failed);
    }
  }

  boolean hasJoined() {
    return hasJoined;
  }

  void join(GroupLink link) {
    if (hasJoined) {
      link.send(new ConsumerMessage.Join(number, group, kind));
    }
  }

  /** Waits for up to so many events, through any outage. Only one receiver may wait at a time. */
  public void next(int most, Receiver receiver) {
    if (wait != null) {
      throw new IllegalStateException("the group's next events have been asked for already");
    }
    wait = new Wait(Math.min(most, ConsumerMessage.MOST_ITEMS), receiver);
    stepSoon();
  }

  /** Has the receiver that waits get what there is, even nothing. */
  public void stopWaiting() {
    if (wait != null) {
      wait.isUp = true;
      stepSoon();
    }
  }

  /** Runs the task once their nodes have answered, or cannot. */
  public void acknowledge(List<Taken> events, Runnable then) {
    Map<GroupLink, List<EventId>> byLink = new LinkedHashMap<>();
    events.forEach(
        each -> byLink.computeIfAbsent(each.link, absent -> new ArrayList<>()).add(each.id));
    all.acknowledge(group, byLink, count -> then.run());
  }

  /**
   * Gives back an event, and all later ones of its key in its batch. Each goes back by its own id,
   * since the first may be done by now, or have come from another source.
   *
   * @param failure null if it has not been tried
   */
  public void reject(Taken event, @Nullable String failure) {
    giveBack(event, failure == null ? null : SetAsideEvent.shorten(failure));
    for (Taken next = event.later; next != null; next = next.later) {
      giveBack(next, null);
    }
  }

  private void giveBack(Taken event, @Nullable String failure) {
    event.link.send(new ConsumerMessage.Reject(number, event.id, failure));
  }

  private void giveBackHeld() {
    held.forEach(each -> giveBack(each, null));
    held.clear();
    heldBytes = 0;
  }

  /**
   * Gives back all that no receiver has got, and runs the task once the nodes have heard that. Then
   * this consumer's end counts against no such event. No receiver may be waiting.
   */
  public void holdNothingElse(Runnable then) {
    giveBackAll(all.links.values(), then);
  }

  /** Also what is on its way from those nodes, and from those whose events it holds. */
  private void giveBackAll(Collection<GroupLink> nodes, Runnable then) {
    Map<GroupLink, List<EventId>> none = new LinkedHashMap<>();
    nodes.forEach(link -> none.put(link, List.of()));
    held.forEach(each -> none.put(each.link, List.of()));
    giveBackHeld();
    all.acknowledge(
        group,
        none,
        count -> {
          if (held.isEmpty()) {
            then.run();
          } else {
            giveBackAll(nodes, then);
          }
        });
  }

  public void close() {
    end("the consumer is closed", false);
  }

  public boolean isClosed() {
    return ending != null;
  }

  void onNoGroup() {
    end("there is no consumer group '" + group + "'", true);
  }

  void end(String reason, boolean lacksGroup) {
    if (ending == null) {
      ending = receiver -> receiver.onEnded(reason, lacksGroup);
      all.readers.remove(number);
      giveBackHeld();
      all.links.values().forEach(link -> link.send(new ConsumerMessage.Leave(number)));
      step();
    }
  }

  void onMessage(GroupLink from, ConsumerMessage.ForConsumer message) {
    if (message instanceof ConsumerMessage.Given given) {
      onGiven(from, given);
    } else if (message instanceof ConsumerMessage.Ready) {
      ready.add(from);
    } else if (message instanceof ConsumerMessage.Lacking lacking && !isRepairing) {
      isRepairing = true;
      checkGroup(
          settings ->
              all.admin.repair(
                  group,
                  settings,
                  lacking.partitions().stream().mapToInt(Integer::intValue),
                  () -> isRepairing = false),
          reason -> isRepairing = false);
    }
    stepSoon();
  }

  private void onGiven(GroupLink from, ConsumerMessage.Given given) {
    asked.remove(from);
    for (ConsumerMessage.Delivery delivery : given.deliveries()) {
      held.add(new Taken(delivery, from, all.env.nanos()));
      heldBytes += delivery.event().weightBytes();
      all.onGave(from, held.getLast().id);
    }
    if (!given.losses().isEmpty()) {
      losses.computeIfAbsent(from, absent -> new ArrayList<>()).addAll(given.losses());
    }
    if (given.hasMore()) {
      ready.add(from);
    }
  }

  void onLost(GroupLink link) {
    ready.remove(link);
    asked.remove(link);
    passedOver.remove(link);
    stepSoon();
  }

  void onTick(long now) {
    long lookedNanos = now - joinedNanos;
    if (hasJoined
        && !hasLooked
        && lookedNanos >= (all.reachesAll() ? LOOK_NANOS : LONGEST_LOOK_NANOS)) {
      hasLooked = true;
      stepSoon();
    }
  }

  private void stepSoon() {
    if (!isStepDue && wait != null) {
      isStepDue = true;
      all.env.atEndOfTurn(
          () -> {
            isStepDue = false;
            step();
          });
    }
  }

  private void step() {
    Wait waiting = wait;
    if (waiting == null || (ending == null && (isGivingBack || !asked.isEmpty()))) {
      return;
    } else if (ending != null) {
      wait = null;
      ending.accept(waiting.receiver);
    } else if (!losses.isEmpty()) {
      wait = null;
      tellLosses(waiting.receiver);
    } else if (!held.isEmpty() && held.element().isStale(all.env.nanos())) {
      held.forEach(each -> passedOver.add(each.link));
      passedOver.retainAll(all.links.values());
      isGivingBack = true;
      giveBackAll(
          List.of(),
          () -> {
            isGivingBack = false;
            stepSoon();
          });
    } else if (held.size() >= waiting.most
        || heldBytes >= MOST_BATCH_BYTES
        || (!held.isEmpty() && (hasLooked || held.getLast().goesAlone()))) {
      wait = null;
      waiting.receiver.onEvents(takeHeld(waiting.most));
    } else if (!ready.isEmpty() && !(hasLooked && waiting.isUp)) {
      ask(waiting.most - held.size());
    } else if (hasLooked && waiting.isUp) {
      wait = null;
      waiting.receiver.onEvents(List.of());
    }
  }

  /**
   * Nodes that have more go to the end of the line when they answer. One that was passed over gets
   * a round of its own.
   */
  private void ask(int most) {
    GroupLink lone = passedOver.stream().filter(ready::contains).findFirst().orElse(null);
    passedOver.remove(lone);
    List<GroupLink> nodes =
        lone == null ? ready.stream().limit(Math.min(most, MOST_ASKED)).toList() : List.of(lone);
    for (int i = 0; i < nodes.size(); i++) {
      ready.remove(nodes.get(i));
      nodes.get(i).send(new ConsumerMessage.Take(number, (most + i) / nodes.size()));
    }
    asked.addAll(nodes);
    if (round != null) {
      round.cancel();
    }
    round =
        all.env.schedule(
            lone == null ? ROUND_NANOS : LONE_ROUND_NANOS,
            () -> {
              asked.clear();
              stepSoon();
            });
  }

  private List<Taken> takeHeld(int most) {
    List<Taken> events = new ArrayList<>();
    Map<String, Taken> lastOfKey = new HashMap<>();
    long roomBytes = MOST_BATCH_BYTES;
    boolean hasRoom;
    do {
      Taken next = held.remove();
      events.add(next);
      Taken earlier = lastOfKey.put(next.event.key(), next);
      if (earlier != null) {
        earlier.later = next;
      }
      heldBytes -= next.event.weightBytes();
      roomBytes -= next.event.weightBytes();
      hasRoom =
          events.size() < most
              && !held.isEmpty()
              && held.element().event.weightBytes() <= roomBytes;
    } while (!held.isEmpty() && mayFollow(events.get(events.size() - 1), hasRoom));
    return events;
  }

  /** A handler gets a key's events together, since it must pass over those behind a failure. */
  private boolean mayFollow(Taken last, boolean hasRoom) {
    Taken next = held.element();
    return (hasRoom && !last.goesAlone() && !next.goesAlone())
        || (kind == ConsumerMessage.Kind.HANDLER && next.event.key().equals(last.event.key()));
  }

  private void tellLosses(Receiver receiver) {
    Map<GroupLink, List<Loss>> told = new LinkedHashMap<>(losses);
    losses.clear();
    receiver.onLosses(
        new Losses(group, told.values().stream().flatMap(List::stream).toList()),
        () -> told.forEach((link, its) -> link.send(new ConsumerMessage.Heard(group, its))));
  }
}
