package dev.understudy.simulation.check;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.Entry;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.rows.Changes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Readers get committed events, in order and without a gap, or are truly told why not. This takes
 * the order from the log, and so relies neither on the links between events nor on the feed's rows.
 */
public final class EventsInOrder {
  public static final String RULE = "events";

  private final List<Followed> partitions;
  private final BiFunction<Entry, List<StoredEvent>, @Nullable String> objectionToEmitted;
  private final TrueTime time;
  private final Verdicts verdicts;
  private @Nullable GroupDeliveries group;

  /** An event, and what came before it in its key and in its partition. */
  private static final class Committed {
    final StoredEvent event;
    final long index;
    final Cursor previousOfKey;
    final Cursor previous;

    /** The entry of the present history that has removed it, if one has. */
    long removedIndex = Long.MAX_VALUE;

    /** The same for the erasure of its key. */
    long erasedIndex = Long.MAX_VALUE;

    /** Whether its service has erased it from among the events of others, in any history. */
    boolean wasBlanked;

    Committed(StoredEvent event, long index, Cursor previousOfKey, Cursor previous) {
      this.event = event;
      this.index = index;
      this.previousOfKey = previousOfKey;
      this.previous = previous;
    }
  }

  private static final class Followed {
    /** Of every history that the partition has had. */
    final Map<Cursor, Committed> byCursor = new HashMap<>(0);

    /** The present history of each key, and under null of the partition. */
    final Map<@Nullable String, List<Committed>> streams = new HashMap<>(0);

    long keepMillis;

    /** The events that recoveries have given up, which a deposed primary may yet show. */
    final Set<Cursor> givenUp = new HashSet<>(0);

    /** Those that were removed in any history. */
    final Set<Cursor> expired = new HashSet<>(0);

    /** Those whose key was erased in any history. */
    final Set<Cursor> erased = new HashSet<>(0);

    /**
     * A recovered history can be read before it has applied an entry, and only that shows its end.
     */
    boolean isAboutToFork;

    /** A recovery may have given an erasure up. */
    boolean isErasedNow(Cursor cursor) {
      Committed known = byCursor.get(cursor);
      return known != null && known.erasedIndex != Long.MAX_VALUE;
    }

    boolean isBlanked(StoredEvent event) {
      Committed known = byCursor.get(event.cursor());
      return known != null && known.wasBlanked && TaggedValue.decode(event.value()).isErased();
    }

    boolean mayBeGivenUp(@Nullable Cursor cursor) {
      return isAboutToFork || givenUp.contains(cursor);
    }

    List<Committed> of(@Nullable String key) {
      return streams.computeIfAbsent(key, absent -> new ArrayList<>());
    }

    Cursor latest(@Nullable String key) {
      List<Committed> stream = of(key);
      Committed last = stream.isEmpty() ? null : stream.get(stream.size() - 1);
      return last == null || (key != null && last.erasedIndex != Long.MAX_VALUE)
          ? EventRows.START
          : last.event.cursor();
    }

    /** Goes back in the feed from an event while that was erased, but not beyond a cursor. */
    Cursor passErased(Cursor from, @Nullable Cursor until) {
      Cursor at = from;
      while (!at.equals(until) && erased.contains(at) && byCursor.containsKey(at)) {
        at = byCursor.get(at).previous;
      }
      return at;
    }
  }

  EventsInOrder(
      int partitions,
      BiFunction<Entry, List<StoredEvent>, @Nullable String> objectionToEmitted,
      TrueTime time,
      Verdicts verdicts) {
    this.time = time;
    this.partitions = Stream.generate(Followed::new).limit(partitions).toList();
    this.objectionToEmitted = objectionToEmitted;
    this.verdicts = verdicts;
  }

  /** To be called before anything is applied, if a consumer group will read them. */
  public GroupDeliveries expectGroup() {
    group =
        new GroupDeliveries(
            partitions.size(),
            (partition, event) -> partitions.get(partition).isBlanked(event),
            verdicts);
    return group;
  }

  void onRecovered(int partition) {
    if (group != null) {
      group.onRecovered(partition);
    }
    partitions.get(partition).isAboutToFork = true;
  }

  void onForked(int partition, long index) {
    Followed followed = partitions.get(partition);
    followed.isAboutToFork = false;
    if (group != null) {
      group.onForked(partition, index);
    }
    for (Committed each : followed.of(null)) {
      each.erasedIndex = each.erasedIndex < index ? each.erasedIndex : Long.MAX_VALUE;
      if (each.index >= index) {
        followed.givenUp.add(each.event.cursor());
      } else if (each.removedIndex >= index) {
        each.removedIndex = Long.MAX_VALUE;
      }
    }
    followed.streams.values().forEach(stream -> stream.removeIf(each -> each.index >= index));
  }

  /** By a replica that has not heard of the recovery. */
  void onGivenUpApplied(int partition, Entry entry) {
    Followed followed = partitions.get(partition);
    if (entry.effect() != null) {
      read(
          entry,
          followed,
          event -> followed.givenUp.add(event.cursor()),
          followed.expired::add,
          key -> followed.of(key).forEach(each -> followed.erased.add(each.event.cursor())));
    }
  }

  void onFirstApplied(int partition, Entry entry, long nanos) {
    Followed followed = partitions.get(partition);

    if (entry.effect() == null) {
      return;
    }
    List<StoredEvent> emitted = new ArrayList<>();
    List<Cursor> removed = new ArrayList<>();
    Set<Cursor> erased = new LinkedHashSet<>();
    read(
        entry,
        followed,
        event -> {
          emitted.add(event);
          add(partition, entry, event);
        },
        removed::add,
        key -> {
          for (Committed each : followed.of(key)) {
            each.erasedIndex = Math.min(each.erasedIndex, entry.index());
            erased.add(each.event.cursor());
          }
        });
    followed.erased.addAll(erased);
    removed.removeIf(erased::contains);
    removed.forEach(cursor -> expire(partition, entry, cursor, nanos));
    if (group != null) {
      // An erased event is not lost when its place in the feed expires.
      removed.removeIf(followed::isErasedNow);
      group.onFirstApplied(partition, entry, emitted, removed);
      erased.forEach(cursor -> group.onHandled(partition, cursor));
    }
    String objection = objectionToEmitted.apply(entry, emitted);
    if (objection != null) {
      verdicts.broken(RULE, partition, "entry " + entry.index() + " " + objection);
    }
  }

  private static void read(
      Entry entry,
      Followed followed,
      Consumer<StoredEvent> emitted,
      Consumer<Cursor> removed,
      Consumer<String> erased) {
    Changes.forEachRow(
        entry,
        (group, name, row) -> {
          SystemGroups.Space space = SystemGroups.spaceOf(group);
          if (space == SystemGroups.Space.FEED && !EventRows.isEvent(name) && row != null) {
            followed.keepMillis = EventRows.keepMillisIn(row.toBytes());
          } else if (space == SystemGroups.Space.EVENTS) {
            String key = Objects.requireNonNull(SystemGroups.parse(group)).key();
            if (row == null && !EventRows.isEvent(name)) {
              erased.accept(key);
            } else if (row == null) {
              removed.accept(EventRows.cursorIn(name));
            } else if (EventRows.isEvent(name)) {
              Committed known = followed.byCursor.get(EventRows.cursorIn(name));
              if (known != null
                  && EventRows.isBlank(row.toBytes())
                  && !followed.givenUp.contains(known.event.cursor())) {
                known.wasBlanked = true;
              } else {
                emitted.accept(EventRows.eventIn(key, name, row.toBytes()).event());
              }
            }
          }
        });
  }

  private void add(int partition, Entry entry, StoredEvent event) {
    Followed followed = partitions.get(partition);
    Committed added =
        new Committed(event, entry.index(), followed.latest(event.key()), followed.latest(null));
    Committed twin = followed.byCursor.put(event.cursor(), added);
    if (!event.cursor().isAfter(added.previous) || (twin != null && twin.index != added.index)) {
      verdicts.broken(RULE, partition, "the cursor " + event.cursor() + " does not rise");
    }
    followed.of(event.key()).add(added);
    followed.of(null).add(added);
    followed.givenUp.remove(event.cursor());
  }

  private void expire(int partition, Entry entry, Cursor cursor, long nanos) {
    Followed followed = partitions.get(partition);
    Committed old = followed.byCursor.get(cursor);
    followed.expired.add(cursor);
    if (old != null) {
      old.removedIndex = entry.index();
    }
    long dueMillis = cursor.millis() + followed.keepMillis;
    if (entry.wallMillis() < dueMillis || time.earlyByMillis(dueMillis, nanos) > 0) {
      verdicts.broken(RULE, partition, "the event " + cursor + " was removed before its time");
    }
  }

  /** The cursor behind what a key, or with null the partition, has committed so far. */
  public Cursor latest(int partition, @Nullable String key) {
    return partitions.get(partition).latest(key);
  }

  /**
   * Judges the answer to a request for what follows a cursor.
   *
   * @param after null if the request named none
   * @param owed the latest event that was committed before the request
   */
  public void onPage(
      int partition, @Nullable String key, @Nullable Cursor after, Cursor owed, EventPage page) {
    Followed followed = partitions.get(partition);
    String objection =
        page.verdict() == EventPage.Verdict.HOLDS
            ? objectionToEvents(followed, key, after, owed, page)
            : objectionToVerdict(followed, key, after, page.verdict());
    if (objection != null) {
      String reader = key == null ? "the feed" : "a reader of " + key;
      verdicts.broken(RULE, partition, reader + ", behind " + after + ", " + objection);
    }
  }

  private static @Nullable String objectionToEvents(
      Followed followed,
      @Nullable String key,
      @Nullable Cursor after,
      Cursor owed,
      EventPage page) {
    Cursor at = after;
    for (StoredEvent event : page.events()) {
      Committed known = followed.byCursor.get(event.cursor());
      if (known == null) {
        return followed.givenUp.contains(event.cursor())
            ? null
            : "got " + event.cursor() + ", which is not committed";
      } else if (!known.event.key().equals(event.key())
          || (key != null && !key.equals(event.key()))
          || !(Arrays.equals(known.event.value(), event.value()) || followed.isBlanked(event))) {
        return "got something else than was emitted at " + event.cursor();
      }
      Cursor previous = key == null ? followed.passErased(known.previous, at) : known.previousOfKey;
      if (!mayFollow(followed, at, previous, owed)) {
        return "got %s after %s, but it follows %s".formatted(event.cursor(), at, previous);
      }
      at = event.cursor();
    }
    boolean missesOne =
        page.events().isEmpty()
            && !followed.mayBeGivenUp(owed)
            && !followed.erased.contains(owed)
            && !Cursor.OLDEST.equals(after)
            && owed.isAfter(after == null ? page.latest() : after);
    return missesOne ? "was not shown the committed " + owed : null;
  }

  private static boolean mayFollow(
      Followed followed, @Nullable Cursor at, Cursor previous, Cursor owed) {
    if (at == null) {
      return followed.mayBeGivenUp(owed)
          || followed.erased.contains(owed)
          || !owed.isAfter(previous);
    } else if (at.equals(Cursor.OLDEST)) {
      return previous.equals(EventRows.START) || followed.expired.contains(previous);
    }
    return at.equals(previous);
  }

  private static @Nullable String objectionToVerdict(
      Followed followed, @Nullable String key, @Nullable Cursor after, EventPage.Verdict verdict) {
    boolean isTrue =
        verdict == EventPage.Verdict.TOO_OLD
            && !Cursor.OLDEST.equals(after)
            && followed.expired.stream()
                .filter(cursor -> after == null || cursor.isAfter(after))
                .flatMap(cursor -> Stream.ofNullable(followed.byCursor.get(cursor)))
                .anyMatch(each -> key == null || each.event.key().equals(key));
    isTrue |= verdict == EventPage.Verdict.LOST && key != null && followed.erased.contains(after);
    return isTrue || followed.mayBeGivenUp(after) ? null : "was wrongly told " + verdict;
  }

  /** Whether the feed has only erased events behind one cursor, through another. */
  public boolean areErased(int partition, Cursor after, Cursor through) {
    return !partitions.get(partition).passErased(through, after).isAfter(after);
  }

  /** Whether a partition still has an event from no later than that time. */
  public boolean keepsAnyUpTo(int partition, long millis) {
    return partitions.get(partition).of(null).stream()
        .anyMatch(
            each -> each.removedIndex == Long.MAX_VALUE && each.event.cursor().millis() <= millis);
  }
}
