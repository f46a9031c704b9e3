package dev.understudy.simulation;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.api.Cursor;
import dev.understudy.client.Client;
import dev.understudy.client.FeedCursor;
import dev.understudy.client.FeedReader;
import dev.understudy.client.PageRequest;
import dev.understudy.client.Watches;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.BoundService;
import dev.understudy.service.EventType;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.simulation.check.EventsInOrder;
import dev.understudy.simulation.check.Verdicts;
import dev.understudy.simulation.inboxes.EmittingInbox;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has each client follow the events of a few keys, and the first client those of all keys. The
 * readers dawdle, give up and start again, and all that they get goes to the checker.
 */
final class EventReaders {
  private static final int READERS_A_CLIENT = 8;
  private static final int BUSY_KEYS = 6;

  private final EventsInOrder checker;
  private final Verdicts verdicts;
  private final int partitions;
  private final long seed;
  private final boolean expiresInTime;
  final @Nullable GroupConsumers consumers;
  private final List<Place> places = new ArrayList<>();

  /** How far a reader has come in one partition. Only the checker's thread uses it. */
  private static final class Place {
    final int partition;
    final @Nullable String key;
    Cursor owed = Cursor.OLDEST;

    /** The latest event when the workload was over. */
    Cursor goal = EventRows.START;

    /** Null while the reader waits for another partition. */
    @Nullable Cursor reached = EventRows.START;

    Place(int partition, @Nullable String key) {
      this.partition = partition;
      this.key = key;
    }

    /** A recovery may have given up the goal, or the event at which the reader waits. */
    boolean hasCaughtUp(Cursor latest) {
      return reached == null
          || reached.equals(latest)
          || (latest.isAfter(reached) && !goal.isAfter(reached));
    }
  }

  EventReaders(ProcessObserver processObserver, BoundService service, Simulation options) {
    boolean isInbox = options.subject.isInbox();
    checker =
        processObserver.checkers.expectEvents(
            (entry, emitted) ->
                isInbox ? EmittingInbox.objection(service.description(), entry, emitted) : null);
    verdicts = processObserver.verdicts;
    partitions = options.scenario.fleet().partitions();
    seed = options.seed;
    expiresInTime = isInbox;
    consumers =
        options.scenario.settings().flag("consumers", false)
            ? new GroupConsumers(
                checker.expectGroup(), EventType.of(service.description()), partitions, seed)
            : null;
  }

  /** On the machine of a client that is ready. */
  void join(int index, Machine machine, Environment env, Client client) {
    Seat seat =
        new Seat(
            machine, env, client.watches(), new SeededRandom(SeededRandom.mix(seed, 83 + index)));
    for (int i = 0; i < READERS_A_CLIENT; i++) {
      // The next event of a busy key would make up for one that a reader has not heard of.
      int among = i % 2 == 0 ? BUSY_KEYS : 10 * BUSY_KEYS;
      seat.new KeyReader("u" + seat.random.nextInt(among)).ask();
    }
    if (index == 0) {
      seat.new Indexer().open();
    }
    if (consumers != null) {
      consumers.join(index, machine, env, client);
    }
  }

  /** What has been emitted so far is owed. A service may go on emitting for ever. */
  void closeAccounts() {
    places.forEach(place -> place.goal = checker.latest(place.partition, place.key));
  }

  /** Says what has yet to happen in one of those partitions, now that the workload is over. */
  @Nullable String objection(IntPredicate among, long pastMillis) {
    for (Place place : places) {
      Cursor latest = checker.latest(place.partition, place.key);
      boolean lacksOnlyErased =
          place.key == null
              && place.reached != null
              && place.goal.isAfter(place.reached)
              && checker.areErased(place.partition, place.reached, place.goal);
      if (!place.hasCaughtUp(latest) && !lacksOnlyErased && among.test(place.partition)) {
        return "a reader of %s in partition %d has stopped at %s, and not at %s"
            .formatted(
                place.key == null ? "the feed" : place.key, place.partition, place.reached, latest);
      }
    }
    return IntStream.range(0, expiresInTime ? partitions : 0)
        .filter(partition -> checker.keepsAnyUpTo(partition, pastMillis))
        .filter(among)
        .filter(partition -> consumers == null || consumers.hasGotAllIn(partition))
        .mapToObj(partition -> "the events of partition " + partition + " have not expired")
        .findFirst()
        .orElse(null);
  }

  private void requireErased(int partition, Cursor last, Cursor reached) {
    if (!reached.isAfter(last) || !checker.areErased(partition, last, reached)) {
      verdicts.broken(
          EventsInOrder.RULE,
          partition,
          "the feed's cursor " + reached + " is not that of its last event");
    }
  }

  private final class Seat {
    final Machine machine;
    final Environment env;
    final Watches watches;
    final SeededRandom random;

    Seat(Machine machine, Environment env, Watches watches, SeededRandom random) {
      this.machine = machine;
      this.env = env;
      this.watches = watches;
      this.random = random;
    }

    Place place(int partition, @Nullable String key) {
      Place place = new Place(partition, key);
      machine.tell(() -> places.add(place));
      return place;
    }

    void tell(Place place, Runnable note) {
      machine.tell(place.partition, note);
    }

    /** Mostly at once, and now and then for longer than the inbox keeps its events. */
    void dawdle(Runnable then) {
      int luck = random.nextInt(100);
      if (luck < 70) {
        then.run();
      } else {
        env.schedule(random.nextLong((luck < 98 ? 30 : 7000) * MILLISECOND), then);
      }
    }

    Watches.Reader reader(Consumer<EventPage> then, Consumer<String> otherwise) {
      return new Watches.Reader() {
        @Override
        public void onPage(EventPage page) {
          then.accept(page);
        }

        @Override
        public void onFailed(String reason) {
          otherwise.accept(reason);
        }
      };
    }

    /** A read that does not wait is refused in an overload, as any other. */
    Consumer<String> retrying(Runnable again) {
      return reason -> env.schedule(100 * MILLISECOND, again);
    }

    void fail(int partition, String reason) {
      machine.tell(
          () -> verdicts.broken(EventsInOrder.RULE, partition, "a reader failed: " + reason));
    }

    private final class KeyReader {
      private final String key;
      private final Place place;
      private @Nullable Cursor cursor = EventRows.START;

      KeyReader(String key) {
        this.key = key;
        place = place(Partitioning.partitionOf(key, partitions), key);
      }

      void ask() {
        tell(place, () -> place.owed = checker.latest(place.partition, key));
        int limit = random.nextInt(3) == 0 ? 1 + random.nextInt(3) : 1000;
        if (random.nextInt(8) == 0) {
          watches.read(key, cursor, limit, reader(this::onPage, retrying(this::ask)));
        } else {
          PageRequest wait =
              watches.await(
                  key, cursor, limit, reader(this::onPage, why -> fail(place.partition, why)));
          wait.onceLooked(() -> moveTo(wait.cursor()));
        }
      }

      private void moveTo(Cursor reached) {
        if (cursor == null || cursor.equals(Cursor.OLDEST)) {
          EventPage empty = new EventPage(EventPage.Verdict.HOLDS, List.of(), reached);
          judge(empty);
        }
        cursor = reached;
        tell(place, () -> place.reached = reached);
      }

      private void judge(EventPage page) {
        Cursor after = cursor;
        tell(place, () -> checker.onPage(place.partition, key, after, place.owed, page));
      }

      private void onPage(EventPage page) {
        judge(page);
        if (page.verdict() == EventPage.Verdict.HOLDS) {
          Cursor end = page.end(cursor == null ? Cursor.OLDEST : cursor);
          cursor = end;
          moveTo(end);
        } else {
          env.reached(
              page.verdict() == EventPage.Verdict.LOST
                  ? "a cursor is lost"
                  : "a cursor is too old");
          cursor = random.nextBoolean() ? null : Cursor.OLDEST;
        }
        dawdle(this::ask);
      }
    }

    private final class Indexer implements FeedReader.Reader {
      private final List<Place> own =
          IntStream.range(0, partitions).mapToObj(at -> place(at, null)).toList();
      private List<Cursor> cursors = Collections.nCopies(partitions, EventRows.START);
      private FeedReader feed = new FeedReader(watches, new FeedCursor(cursors), true);

      void open() {
        feed.next(this);
      }

      private void reopen() {
        feed.close();
        feed = new FeedReader(watches, FeedCursor.parse(new FeedCursor(cursors).toString()), true);
        open();
      }

      @Override
      public void onEvents(List<StoredEvent> events, FeedCursor cursor) {
        for (Place place : own) {
          Cursor after = cursors.get(place.partition);
          Cursor reached = cursor.partitions().get(place.partition);
          List<StoredEvent> its =
              events.stream()
                  .filter(
                      each -> Partitioning.partitionOf(each.key(), partitions) == place.partition)
                  .toList();
          Cursor last = its.isEmpty() ? after : its.get(its.size() - 1).cursor();
          if (!reached.equals(last)) {
            tell(place, () -> requireErased(place.partition, last, reached));
          }
          if (!its.isEmpty()) {
            EventPage page = new EventPage(EventPage.Verdict.HOLDS, its, reached);
            tell(place, () -> checker.onPage(place.partition, null, after, reached, page));
            tell(place, () -> place.reached = reached);
          }
        }
        cursors = cursor.partitions();
        dawdle(random.nextInt(50) == 0 ? this::reopen : this::open);
      }

      @Override
      public void onBadCursor(int partition, EventPage.Verdict verdict) {
        Cursor after = cursors.get(partition);
        EventPage told = new EventPage(verdict, List.of(), after);
        tell(own.get(partition), () -> checker.onPage(partition, null, after, after, told));
        own.forEach(place -> tell(place, () -> place.reached = null));
        askForEnd(partition);
      }

      private void askForEnd(int partition) {
        watches.readFeed(
            partition,
            null,
            1,
            reader(now -> skip(partition, now.latest()), retrying(() -> askForEnd(partition))));
      }

      private void skip(int partition, Cursor latest) {
        List<Cursor> next = new ArrayList<>(cursors);
        next.set(partition, latest);
        cursors = next;
        own.forEach(place -> tell(place, () -> place.reached = next.get(place.partition)));
        reopen();
      }

      @Override
      public void onFailed(String reason) {
        fail(-1, reason);
      }
    }
  }
}
