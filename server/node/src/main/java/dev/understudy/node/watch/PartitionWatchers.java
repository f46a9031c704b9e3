package dev.understudy.node.watch;

import dev.understudy.api.Cursor;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.node.replica.due.SystemWork;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.events.WatchMessage;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.rows.Changes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Those who watch one partition in one term, by topic. They hear of the writes that run after they
 * have come, and a read that they begin then sees all the others.
 */
final class PartitionWatchers implements SystemWork {
  /** More would be copied for every watcher, whether it can keep up or not. */
  private static final int MOST_PUSHED_BYTES = 16 << 10;

  private static final long FEED = WatchMessage.topicOf(null);

  final int partition;
  private final Set<Watcher> members = new LinkedHashSet<>();

  private final Watchers all;
  private final PrimaryTerm primaryTerm;
  private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>(0);

  /** Most topics have one watcher, for which no list is made. */
  private final Long2ObjectHashMap<Watcher> firsts = new Long2ObjectHashMap<>();

  private final Long2ObjectHashMap<List<Watcher>> others = new Long2ObjectHashMap<>();
  private int watches;

  /** The last event that has committed, if the feed has been watched ever since. */
  private @Nullable Cursor feedEnd;

  /** A key's events that have committed together. */
  private record Run(Cursor previous, List<StoredEvent> events) {}

  PartitionWatchers(Watchers all, PrimaryTerm primaryTerm) {
    this.all = all;
    this.primaryTerm = primaryTerm;
    partition = primaryTerm.partition();
  }

  /** Until then it may commit entries of earlier terms, which it has not run. */
  boolean takesWatches() {
    return primaryTerm.isServing();
  }

  void join(Watcher watcher) {
    if (members.isEmpty()) {
      all.primaries
          .computeIfAbsent(primaryTerm.primary(), absent -> new WatchedPrimary(primaryTerm))
          .partitions
          .add(this);
    }
    all.freeBytes -= members.add(watcher) ? Watchers.BYTES_A_MEMBER : 0;
  }

  void leave(Watcher watcher) {
    all.freeBytes += members.remove(watcher) ? Watchers.BYTES_A_MEMBER : 0;
    WatchedPrimary watched = members.isEmpty() ? all.primaries.get(primaryTerm.primary()) : null;
    if (watched != null && watched.partitions.remove(this) && watched.partitions.isEmpty()) {
      all.primaries.remove(primaryTerm.primary());
    }
  }

  void add(long topic, Watcher watcher) {
    count(1);
    if (firsts.putIfAbsent(topic, watcher) != null) {
      others.computeIfAbsent(topic, (long absent) -> new ArrayList<>(1)).add(watcher);
    }
  }

  void remove(long topic, Watcher watcher) {
    count(-1);
    feedEnd = topic == FEED ? null : feedEnd;
    shrink(firsts);
    shrink(others);
    List<Watcher> more = others.get(topic);
    if (more == null) {
      firsts.remove(topic);
      return;
    }
    if (!more.remove(watcher)) {
      firsts.put(topic, more.remove(more.size() - 1));
    }
    if (more.isEmpty()) {
      others.remove(topic);
    }
  }

  /** A table would otherwise keep the room that is counted as free. */
  private static void shrink(Long2ObjectHashMap<?> table) {
    if (table.capacity() / 8 > table.size() + 8) {
      table.compact();
    }
  }

  private void count(int change) {
    watches += change;
    all.freeBytes -= (long) change * Watchers.BYTES_A_WATCH;
    if (watches == 0) {
      // The next entries are not kept, and a later watcher must not get those around that gap.
      uncommitted.clear();
    }
  }

  /** Has its watchers check their route. */
  void doubt() {
    members.forEach(watcher -> watcher.doubt(partition));
  }

  @Override
  public void onRan(Entry entry) {
    if (watches == 0) {
      // Whoever comes next must not take what follows these for all that does.
      uncommitted.clear();
    } else if (entry.effect() != null) {
      uncommitted.add(entry);
    }
    // A seal has a caller, unlike the primary's own entries.
    if (entry.write() != null) {
      onSystemOutcome(entry, entry.index());
    }
  }

  @Override
  public void onSystemOutcome(Entry own, long index) {
    // Only a read tells a watcher where a partition has moved.
    if (SystemCommand.isIn(Objects.requireNonNull(own.write()), Transition.Seal.class)) {
      dropAll();
    }
  }

  private boolean hasCommitted(long index) {
    return !uncommitted.isEmpty() && uncommitted.element().index() <= index;
  }

  @Override
  public void onApplied(long index) {
    if (!hasCommitted(index)) {
      return;
    }
    Map<String, Run> runs = new LinkedHashMap<>();
    List<StoredEvent> feed = new ArrayList<>(1);
    Set<String> erased = new HashSet<>(0);
    Changes.RowWatcher collect =
        (group, name, row) -> {
          // An event that is added or blanked, or a head that an erasure deletes.
          SystemGroups.OfKey owner =
              (row != null) == EventRows.isEvent(name) ? SystemGroups.parse(group) : null;
          if (owner == null || owner.space() != SystemGroups.Space.EVENTS) {
            return;
          } else if (row == null || EventRows.isBlank(row.toBytes())) {
            runs.remove(owner.key());
            feedEnd = null;
            if (erased.add(owner.key())) {
              send(WatchMessage.Pushed.erasure(partition, owner.key()), owner.key().length());
            }
            return;
          }
          boolean isKeyWatched = firsts.containsKey(WatchMessage.topicOf(owner.key()));
          if (isKeyWatched || firsts.containsKey(FEED)) {
            EventRows.Linked next = EventRows.eventIn(owner.key(), name, row.toBytes());
            feed.add(next.event());
            if (isKeyWatched) {
              runs.computeIfAbsent(
                      owner.key(), first -> new Run(next.previous(), new ArrayList<>(1)))
                  .events
                  .add(next.event());
            }
          }
        };
    boolean areInOrder = true;
    while (hasCommitted(index)) {
      Entry entry = uncommitted.remove();
      areInOrder &= !copiesRows(entry.write());
      Changes.forEachRow(entry, collect);
    }
    runs.forEach(this::push);
    if (!feed.isEmpty() && firsts.containsKey(FEED)) {
      // An erasure may have added a blank event, which the list lacks.
      pushFeed(feed, areInOrder && erased.isEmpty());
    }
  }

  private static boolean copiesRows(@Nullable Write write) {
    return write != null
        && (SystemCommand.isIn(write, RestoreStep.class)
            || SystemCommand.isIn(write, MirrorStep.class));
  }

  /** Among many partitions each commit has one event, which would otherwise cost a read. */
  private void pushFeed(List<StoredEvent> events, boolean areInOrder) {
    Cursor latest = events.get(events.size() - 1).cursor();
    if (feedEnd == null || !areInOrder) {
      send(new WatchMessage.Pushed(partition, null, Cursor.OLDEST, latest, List.of()), 0);
    } else {
      push(null, new Run(feedEnd, events));
    }
    feedEnd = areInOrder ? latest : null;
  }

  private void push(@Nullable String key, Run run) {
    long bytes = 0;
    for (StoredEvent event : run.events) {
      bytes += event.weightBytes();
    }
    boolean fits = bytes <= MOST_PUSHED_BYTES;
    Cursor latest = run.events.get(run.events.size() - 1).cursor();
    send(
        new WatchMessage.Pushed(
            partition, key, run.previous, latest, fits ? run.events : List.of()),
        fits ? (int) bytes : key == null ? 0 : key.length());
  }

  private void send(WatchMessage.Pushed message, int eventBytes) {
    long topic = WatchMessage.topicOf(message.key());
    Watcher first = firsts.get(topic);
    if (first != null) {
      first.send(message, eventBytes);
      others.getOrDefault(topic, List.of()).forEach(each -> each.send(message, eventBytes));
    }
  }

  @Override
  public long idleUntilMillis() {
    return members.isEmpty() ? NEVER : 0;
  }

  @Override
  public void abandon() {
    all.audiences.remove(partition, this);
    dropAll();
  }

  private void dropAll() {
    count(-watches);
    feedEnd = null;
    members.forEach(watcher -> watcher.onTermEnded(this));
    List.copyOf(members).forEach(this::leave);
    firsts.clear();
    others.clear();
  }
}
