package dev.understudy.manager.work;

import dev.understudy.env.Environment;
import dev.understudy.env.SlicedWalk;
import dev.understudy.env.Work;
import dev.understudy.manager.index.PartitionList;
import dev.understudy.manager.index.PartitionQueue;
import dev.understudy.manager.index.PartitionSet;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Stagger;
import dev.understudy.protocol.operations.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** What one leadership has to look at, now or later. Once it has ended, none of its timers fire. */
public final class Agenda {
  private static final int PARTITIONS_IN_A_TURN = 200;

  private static final long SLOT_NANOS = 20_000_000L;
  private static final int MAX_EVENTS_PER_BATCH = 1000;

  /** This many reviews at once make a rush, which lasts until their outcome has been pushed. */
  public static final int RUSH_PARTITIONS = 500;

  private static final long RUSH_NANOS = 150_000_000L;

  /** More than the loss of a rack brings, and enough to keep the leader busy for a while. */
  private static final int BACKLOG_PARTITIONS = 20_000;

  /** Telling one node takes about as long as this many reviews. */
  private static final int REVIEWS_PER_PUSH = 10;

  private final Environment env;
  private final PartitionQueue first = new PartitionQueue();
  private final PartitionQueue due = new PartitionQueue();
  private final PartitionQueue followUps = new PartitionQueue();
  private final PartitionSet held = new PartitionSet();
  private final Map<Long, PartitionList> later = new HashMap<>();
  private final List<Event> events = new ArrayList<>();
  private Runnable decide = () -> {};
  private long rushEndNanos;
  private int unsentPushes;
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

  /** Reviews partitions ahead of the others, for news that would grow stale behind them. */
  public void reviewFirst(int[] partitions) {
    for (int partition : partitions) {
      due.remove(partition);
      first.add(partition);
    }
    wake();
  }

  /** Reviews a partition for which probably no write waits, so it goes behind the others. */
  public void followUp(int partition) {
    followUps.add(partition);
    wake();
  }

  public void reviewAll(NodeEntry entry) {
    review(entry.partitions());
  }

  /** Spreads the reviews of a large node over a few seconds. */
  public void reviewGradually(NodeEntry entry) {
    for (int partition : entry.partitions()) {
      long delayNanos = Stagger.LEAVE.delayNanos(partition, entry.partitionCount());
      if (delayNanos == 0) {
        review(partition);
      } else {
        reviewAt(partition, now() + delayNanos);
      }
    }
    wake();
  }

  public void review(int[] partitions) {
    for (int partition : partitions) {
      due.add(partition);
    }
    wake();
  }

  /** Reviews a partition just after that time. Those due at about the same time share a timer. */
  public void reviewAt(int partition, long nanos) {
    long slot = nanos / SLOT_NANOS + 1;
    PartitionList partitions = later.get(slot);
    if (partitions == null) {
      partitions = new PartitionList();
      later.put(slot, partitions);
      after(
          slot * SLOT_NANOS - now(),
          () -> review(Objects.requireNonNull(later.remove(slot)).toArray()));
    }
    partitions.add(partition);
  }

  /** Puts off a review that was taken, until it is released. */
  public void hold(int partition) {
    held.set(partition, true);
  }

  public void release(int[] partitions) {
    for (int partition : partitions) {
      if (held.set(partition, false)) {
        review(partition);
      }
    }
  }

  public void releaseAll() {
    release(held.toArray());
  }

  /** Takes partitions to review while there is room, oldest first. */
  public void takeDue(BooleanSupplier hasRoom, IntConsumer taker) {
    if (dueCount() >= RUSH_PARTITIONS) {
      rushEndNanos = now() + RUSH_NANOS;
    }
    // So many are worth a batch of their own.
    for (PartitionQueue queue :
        first.size() >= RUSH_PARTITIONS ? List.of(first) : List.of(first, due)) {
      for (int left = queue.size();
          left > 0 && queue.size() > 0 && hasRoom.getAsBoolean();
          left--) {
        taker.accept(queue.take());
      }
    }
  }

  /** Shows those that {@link #takeDue} will probably give next. */
  public void peekDue(int limit, IntConsumer visitor) {
    due.peek(limit, visitor);
  }

  public void takeFollowUps(int limit, IntConsumer taker) {
    for (int left = Math.min(limit, followUps.size()); left > 0; left--) {
      taker.accept(followUps.take());
    }
  }

  /** Whether a large failure is being handled, so that work which can wait should. */
  public boolean isRushed() {
    return now() < rushEndNanos;
  }

  /** Whether so many reviews wait that most nodes have more changes coming. */
  public boolean hasBacklog() {
    return dueCount() + held.size() >= BACKLOG_PARTITIONS;
  }

  /** Notes how many nodes have yet to be told of committed changes. */
  public void setUnsentPushes(int nodes) {
    unsentPushes = nodes;
  }

  /** The work for which writes may be waiting, counted in reviews. */
  public int urgentWork() {
    return dueCount() + held.size() + REVIEWS_PER_PUSH * unsentPushes;
  }

  /** How many reviews are waiting, other than follow-ups. */
  private int dueCount() {
    return first.size() + due.size();
  }

  public boolean hasDue() {
    return dueCount() > 0 || followUps.size() > 0;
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
    env.trace(-1, event);
  }

  /** For what is no decision of its own, and so not in the history. */
  public void log(String text) {
    env.log(Environment.Level.INFO, text);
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

  public void atEndOfTurn(Runnable task) {
    env.atEndOfTurn(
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

  /** For work on many partitions. A leader that did it in one turn would be deposed. */
  public SlicedWalk walk() {
    return new SlicedWalk(this::after, PARTITIONS_IN_A_TURN);
  }
}
