package dev.understudy.simulation.check;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.service.consumers.ConsumerMessage.Loss;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupRows;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.state.machine.ManageGroup;
import dev.understudy.state.machine.SavePosition;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.rows.Changes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One consumer group gets every committed event, each key's in order and under an id of its own,
 * unless the log shows it as set aside or as counted among the expired. Its consumers hear of such
 * expiries, and of recoveries that took back what they had got.
 */
public final class GroupDeliveries {
  public static final String RULE = "consumers";

  private final List<Followed> partitions;
  private final BiPredicate<Integer, StoredEvent> isBlanked;
  private final Verdicts verdicts;

  private static final class Emitted {
    final StoredEvent event;
    final long index;
    final @Nullable Emitted previousOfKey;
    boolean wasSeen;

    /** It has been handled, set aside or removed. */
    boolean isSettled;

    Emitted(StoredEvent event, long index, @Nullable Emitted previousOfKey) {
      this.event = event;
      this.index = index;
      this.previousOfKey = previousOfKey;
    }
  }

  private static final class Followed {
    /** Of every history. */
    final Map<Cursor, Emitted> byCursor = new HashMap<>(0);

    final Map<EventId, Cursor> byId = new HashMap<>(0);

    // These are of the present history.
    final Map<String, Emitted> latestOfKey = new HashMap<>(0);
    final TreeMap<Cursor, Emitted> unsettled = new TreeMap<>();

    /** The entry that began the group here, if one has. */
    long createdIndex = Long.MAX_VALUE;

    boolean wasRecovered;
    boolean tookBackSeen;
    boolean hasExpired;
    boolean hasUntoldExpiry;
    Cursor goal = Cursor.OLDEST;

    void settle(Cursor cursor) {
      Emitted event = byCursor.get(cursor);
      if (event != null) {
        event.isSettled = true;
      }
      unsettled.remove(cursor);
    }
  }

  GroupDeliveries(int partitions, BiPredicate<Integer, StoredEvent> isBlanked, Verdicts verdicts) {
    this.isBlanked = isBlanked;
    this.partitions = Stream.generate(Followed::new).limit(partitions).toList();
    this.verdicts = verdicts;
  }

  void onRecovered(int partition) {
    partitions.get(partition).wasRecovered = true;
  }

  void onForked(int partition, long index) {
    Followed followed = partitions.get(partition);
    for (Emitted latest : List.copyOf(followed.latestOfKey.values())) {
      Emitted kept = latest;
      for (; kept != null && kept.index >= index; kept = kept.previousOfKey) {
        followed.tookBackSeen |= kept.wasSeen;
      }
      Emitted last = kept;
      followed.latestOfKey.compute(latest.event.key(), (key, old) -> last);
    }
    followed.unsettled.values().removeIf(event -> event.index >= index);
    followed.createdIndex = followed.createdIndex < index ? followed.createdIndex : Long.MAX_VALUE;
    // The count may be among what was given up, and the events are then back.
    followed.hasUntoldExpiry = false;
  }

  void onFirstApplied(int partition, Entry entry, List<StoredEvent> emitted, List<Cursor> removed) {
    Followed followed = partitions.get(partition);
    for (StoredEvent event : emitted) {
      Emitted added = new Emitted(event, entry.index(), followed.latestOfKey.get(event.key()));
      followed.latestOfKey.put(event.key(), added);
      followed.byCursor.put(event.cursor(), added);
      followed.unsettled.put(event.cursor(), added);
    }
    if (!removed.isEmpty()) {
      onRemoved(partition, entry, removed);
    }
    Effect effect = entry.effect();
    SystemCommand command =
        entry.write() == null || effect == null || effect.length() == 0
            ? null
            : SystemCommand.in(entry.write());
    if (command instanceof ManageGroup manage && manage.command() instanceof GroupCommand.Create) {
      followed.createdIndex = Math.min(followed.createdIndex, entry.index());
    } else if (command instanceof SavePosition save) {
      onSaved(partition, save);
    }
  }

  private void onRemoved(int partition, Entry entry, List<Cursor> removed) {
    Followed followed = partitions.get(partition);
    boolean[] counts = {false};
    Changes.forEachRow(entry, (group, name, row) -> counts[0] |= GroupRows.isSpace(group));
    if (!counts[0]
        && followed.createdIndex < entry.index()
        && removed.stream().anyMatch(followed.unsettled::containsKey)) {
      verdicts.broken(RULE, partition, "entry " + entry.index() + " drops an event in silence");
    }
    followed.hasExpired |= counts[0];
    followed.hasUntoldExpiry |= counts[0];
    removed.forEach(followed::settle);
  }

  private void onSaved(int partition, SavePosition save) {
    Followed followed = partitions.get(partition);
    save.outcomes().stream()
        .filter(outcome -> outcome.failure() != null)
        .forEach(outcome -> followed.settle(outcome.cursor()));
    Map<String, Cursor> lagging = new HashMap<>();
    save.position().lagging().forEach(owed -> lagging.put(owed.key(), owed.after()));
    for (Emitted each : followed.unsettled.headMap(save.position().through(), true).values()) {
      Cursor cursor = each.event.cursor();
      if (!cursor.isAfter(lagging.getOrDefault(each.event.key(), cursor))) {
        verdicts.broken(RULE, partition, "the stored position passes the unhandled " + cursor);
        return;
      }
    }
  }

  /**
   * A consumer begins with an event.
   *
   * @param mayReadOn whether it is enough that the key's previous event has been seen
   */
  public void onDelivered(int partition, StoredEvent event, EventId id, boolean mayReadOn) {
    Followed followed = partitions.get(partition);
    Emitted known = followed.byCursor.get(event.cursor());
    Emitted previous = known == null ? null : known.previousOfKey;
    String objection = null;
    if (known == null) {
      // A deposed primary may commit what a recovery has given up.
      objection = followed.wasRecovered ? null : "is not committed";
    } else if (!known.event.key().equals(event.key())
        || !(Arrays.equals(known.event.value(), event.value())
            || isBlanked.test(partition, event))) {
      objection = "is not what was emitted";
    } else if (id.partition(partitions.size()) != partition
        || !followed.byId.computeIfAbsent(id, absent -> event.cursor()).equals(event.cursor())) {
      objection = "has the id of another";
    } else if (previous != null && !previous.isSettled && !(mayReadOn && previous.wasSeen)) {
      objection = "comes before " + previous.event.cursor();
    } else {
      known.wasSeen = true;
    }
    if (objection != null) {
      verdicts.broken(
          RULE,
          partition,
          "the event %s of %s %s".formatted(event.cursor(), event.key(), objection));
    }
  }

  public void onHandled(int partition, Cursor event) {
    partitions.get(partition).settle(event);
  }

  public void onLoss(Loss loss) {
    Followed followed = partitions.get(loss.partition());
    if ((loss.tookBack() && !followed.wasRecovered)
        || (loss.expired() > 0 && !followed.hasExpired)) {
      verdicts.broken(RULE, loss.partition(), "a consumer was wrongly told of " + loss);
    }
    followed.tookBackSeen &= !loss.tookBack();
    followed.hasUntoldExpiry &= loss.expired() == 0;
  }

  /** What has been emitted so far is owed. */
  public void closeAccounts() {
    partitions.stream()
        .filter(followed -> !followed.unsettled.isEmpty())
        .forEach(followed -> followed.goal = followed.unsettled.lastKey());
  }

  /** Whether its present history has the group's row. */
  public boolean hasGroupIn(int partition) {
    return partitions.get(partition).createdIndex != Long.MAX_VALUE;
  }

  /** Says what the group is still owed in one of those partitions. */
  public @Nullable String objection(IntPredicate among) {
    for (int partition = 0; partition < partitions.size(); partition++) {
      Followed followed = partitions.get(partition);
      Cursor oldest = followed.unsettled.floorKey(followed.goal);
      String owed =
          oldest != null
              ? "has not got the event " + oldest
              : followed.tookBackSeen
                  ? "has not heard that events were taken back"
                  : followed.hasUntoldExpiry ? "has not heard that events have expired" : null;
      if (owed != null && among.test(partition)) {
        return "the group " + owed + " in partition " + partition;
      }
    }
    return null;
  }
}
