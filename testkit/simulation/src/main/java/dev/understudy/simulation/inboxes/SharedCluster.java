package dev.understudy.simulation.inboxes;

import dev.understudy.api.Events;
import dev.understudy.api.Internal;
import dev.understudy.api.KeepFor;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Rows;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.inbox.Inbox;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The inbox beside two other services, whose methods, tables and timers have the same names and
 * keys as its own. Some messages go round through both and come back as new ones, so whatever one
 * of them loses, doubles or takes for another's changes some answer.
 */
public final class SharedCluster {
  public static final List<Class<?>> CLASSES =
      List.of(First.class, KeptRelay.class, StoredShelf.class);

  private static final String COPY = "relayed ";
  private static final int USERS = 8;

  private SharedCluster() {}

  interface Relay {
    @Internal
    void append(@Key String user, String body);

    @Internal
    void delete(@Key String user);
  }

  interface Shelf {
    @Internal
    void append(@Key String user, long count);
  }

  static final class First extends ForwardingInbox<EmittingInbox.WithBoth> {
    private final Outbox<Relay> relays;

    First(
        Store store,
        @KeepFor(value = EmittingInbox.KEEP_SECONDS, unit = TimeUnit.SECONDS)
            Events<EmittingInbox.Arrival> events,
        Timers<Inbox> timers,
        Clock clock,
        Outbox<Inbox> outbox,
        Outbox<Relay> relays,
        @Setting(name = "keep", orElse = "1000") int keep) {
      super(new EmittingInbox.WithBoth(store, events, timers, clock, outbox, keep));
      this.relays = relays;
    }

    @Override
    public long append(String user, String body) {
      long id = inbox.append(user, body);
      if (id % 4 == 2 && !body.startsWith(COPY)) {
        relays.send(relay -> relay.append("u" + Math.floorMod(user.hashCode(), USERS), body));
      }
      return id;
    }
  }

  /** It counts messages, and passes the count on a moment after the last. */
  static final class KeptRelay implements Relay, KeyState<Long> {
    private final Timers<Relay> timers;
    private final Outbox<Shelf> shelves;
    private final Clock clock;
    private long count;

    KeptRelay(Timers<Relay> timers, Outbox<Shelf> shelves, Clock clock) {
      this.timers = timers;
      this.shelves = shelves;
      this.clock = clock;
    }

    @Override
    public void append(String user, String body) {
      count++;
      timers.set(
          "message " + count % 5, clock.instant().plusMillis(20), later -> later.delete(user));
    }

    @Override
    public void delete(String user) {
      shelves.send(shelf -> shelf.append(user, count));
    }

    @Override
    public Long save() {
      return count;
    }

    @Override
    public void load(Long saved) {
      count = saved;
    }
  }

  /** It sums counts, tells the inbox, and now and then erases the key. */
  static final class StoredShelf implements Shelf {
    private static final byte[] SUM = Rows.key(1);

    private final Store store;
    private final Events<Long> events;
    private final Outbox<Inbox> inboxes;

    StoredShelf(
        Store store,
        @KeepFor(value = 1, unit = TimeUnit.SECONDS) Events<Long> events,
        Outbox<Inbox> inboxes) {
      this.store = store;
      this.events = events;
      this.inboxes = inboxes;
    }

    @Override
    public void append(String user, long count) {
      Rows rows = store.own("messages");
      byte[] before = rows.get(SUM);
      long sum = count + (before == null ? 0 : Rows.number(before));
      rows.put(SUM, Rows.key(sum));
      events.emit(sum);
      inboxes.send(inbox -> inbox.append(user, COPY + sum));
      if (count % 7 == 0) {
        store.eraseKey();
      }
    }
  }
}
