package dev.understudy.manager.work;

import dev.understudy.env.Environment;
import dev.understudy.env.Work;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What one leadership has to look at, now or later. Once it has ended, none of its timers fire. */
public final class Agenda {
  private static final long SLOT_NANOS = 20_000_000L;
  private static final int MAX_EVENTS_PER_BATCH = 1000;

  /** This many reviews at once make a rush, which lasts until their outcome has been pushed. */
  private static final int RUSH_PARTITIONS = 500;

  private static final long RUSH_NANOS = 150_000_000L;

  private final Environment env;
  private final Set<Integer> first = new LinkedHashSet<>();
  private final Set<Integer> due = new LinkedHashSet<>();
  private final Set<Integer> followUps = new LinkedHashSet<>();
  private final Map<Long, Set<Integer>> later = new HashMap<>();
  private final List<Event> events = new ArrayList<>();
  private Runnable decide = () -> {};
  private long rushEndNanos;
  private boolean awake;
  private boolean ended;

  public Agenda(Environment env) {
    this.env = env;
  }

  /** Sets what runs at the end of a turn that brought work. */
  public void onWork(Runnable task) {
    decide = task;
  }

  public long now() {
    return env.nanos();
  }

  /** Asks for a decision at the end of this turn. */
  public void wake() {
    if (!awake) {
      awake = true;
      env.atEndOfTurn(
          () -> {
            awake = false;
            if (!ended) {
              decide.run();
            }
          });
    }
  }

  public void review(int partition) {
    due.add(partition);
    wake();
  }

  /** Reviews a partition ahead of the others, for news that would grow stale behind them. */
  public void reviewFirst(int partition) {
    due.remove(partition);
    first.add(partition);
    wake();
  }

  /** Reviews a partition for which probably no write waits, so it goes behind the others. */
  public void followUp(int partition) {
    followUps.add(partition);
    wake();
  }

  public void reviewAll(NodeEntry entry) {
    for (int partition : entry.partitions()) {
      due.add(partition);
    }
    wake();
  }

  /** Reviews a partition just after that time. Those due at about the same time share a timer. */
  public void reviewAt(int partition, long nanos) {
    long slot = nanos / SLOT_NANOS + 1;
    if (!later.containsKey(slot)) {
      after(
          slot * SLOT_NANOS - now(),
          () -> Objects.requireNonNull(later.remove(slot)).forEach(this::review));
    }
    later.computeIfAbsent(slot, unused -> new LinkedHashSet<>()).add(partition);
  }

  /** Takes up to that many partitions to review, oldest first. */
  public List<Integer> takeDue(int limit) {
    if (dueCount() >= RUSH_PARTITIONS) {
      rushEndNanos = now() + RUSH_NANOS;
    }
    List<Integer> taken = take(first, limit);
    taken.addAll(take(due, limit - taken.size()));
    return taken;
  }

  /** Those that {@link #takeDue} will probably give next. */
  public List<Integer> peekDue(int limit) {
    return due.stream().limit(limit).toList();
  }

  public List<Integer> takeFollowUps(int limit) {
    return take(followUps, limit);
  }

  private static List<Integer> take(Set<Integer> queue, int limit) {
    List<Integer> taken = new ArrayList<>();
    for (Iterator<Integer> each = queue.iterator(); each.hasNext() && taken.size() < limit; ) {
      taken.add(each.next());
      each.remove();
    }
    return taken;
  }

  /** Whether a large failure is being handled, so that work which can wait should. */
  public boolean isRushed() {
    return now() < rushEndNanos;
  }

  /** How many reviews are waiting, other than follow-ups. */
  public int dueCount() {
    return first.size() + due.size();
  }

  public boolean hasDue() {
    return dueCount() > 0 || !followUps.isEmpty();
  }

  /** Records a decision and its reason with the next batch. */
  public void note(Event.Kind kind, int subject, int other, String reason) {
    if (events.size() < MAX_EVENTS_PER_BATCH) {
      events.add(new Event(0, env.wallMillis(), kind, subject, other, reason));
    }
    wake();
  }

  public void note(Event.Kind kind, int subject, String reason) {
    note(kind, subject, NodeIds.NONE, reason);
  }

  public List<Event> takeEvents() {
    List<Event> taken = List.copyOf(events);
    events.clear();
    return taken;
  }

  /** Tells the operator of a committed event. A leader that is already deposed commits none. */
  public void announce(Event event) {
    env.log(
        switch (event.kind()) {
          case ALARM -> Environment.Level.ALARM;
          case ONE_COPY, PARTITION_FORCED, DISK_ROLLED_BACK, DISK_DAMAGED -> Environment.Level.WARN;
          default -> Environment.Level.INFO;
        },
        event.reason());
  }

  /** See {@link Environment#reached}. */
  public void reached(String branch) {
    env.reached(branch);
  }

  public boolean rarely(String branch) {
    return env.rarely(branch);
  }

  /** See {@link Environment#did}. */
  public void did(Work work) {
    env.did(work);
  }

  public void after(long delayNanos, Runnable task) {
    env.schedule(
        Math.max(0, delayNanos),
        () -> {
          if (!ended) {
            task.run();
          }
        });
  }

  public void every(long periodNanos, Runnable task) {
    after(
        periodNanos,
        () -> {
          task.run();
          every(periodNanos, task);
        });
  }

  public void end() {
    ended = true;
  }
}
