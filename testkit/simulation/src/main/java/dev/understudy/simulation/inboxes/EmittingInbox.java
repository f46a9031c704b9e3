package dev.understudy.simulation.inboxes;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.understudy.api.Events;
import dev.understudy.api.HeapState;
import dev.understudy.api.KeepFor;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.inbox.Inbox;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.service.EventType;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.state.machine.SystemCommand;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An inbox that tells of each message, twice of every fifth, and forgets that within a run. */
public abstract class EmittingInbox<T extends Inbox> extends ForwardingInbox<T> {
  public static final int KEEP_SECONDS = 3;

  private final Events<Arrival> events;

  record Arrival(long id, String body) {
    Arrival {
      body = body.substring(0, Math.min(body.length(), 100));
    }
  }

  EmittingInbox(T inbox, Events<Arrival> events) {
    super(inbox);
    this.events = events;
  }

  private static int eventsFor(long id) {
    return id % 5 == 0 ? 2 : 1;
  }

  @Override
  public long append(String user, String body) {
    long id = inbox.append(user, body);
    for (int i = 0; i < eventsFor(id); i++) {
      events.emit(new Arrival(id, body));
    }
    return id;
  }

  /** How an entry's events differ from what its calls and their results demand, or null. */
  public static @Nullable String objection(Schema schema, Entry entry, List<StoredEvent> emitted) {
    List<String> due = new ArrayList<>();
    for (Entry each : entry.writes()) {
      Effect effect = Objects.requireNonNull(each.effect());
      byte[] call = effect.kind() == Effect.Kind.RAN ? SystemCommand.callOf(each) : null;
      Signature method =
          call == null || DroppedResults.is(effect.result()) ? null : schema.methodOf(call);
      if (call != null && method != null && method.name().equals("append")) {
        long id = (Long) Objects.requireNonNull(method.plainResult(effect.result()));
        Arrival told = new Arrival(id, String.valueOf(method.plainArguments(call).get(1)));
        for (int i = 0; i < eventsFor(id); i++) {
          due.add(method.key(call) + " {id=" + id + ", body=" + told.body + "}");
        }
      }
    }
    EventType type = EventType.of(schema);
    List<String> found =
        emitted.stream()
            .filter(each -> EventType.isOf("", each.value()))
            .map(each -> each.key() + " " + type.plain(each.value()))
            .toList();
    return found.equals(due) ? null : "has the events %.200s, and not %.200s".formatted(found, due);
  }

  public static final class InTables extends EmittingInbox<OwnInbox> {
    InTables(
        Store store,
        @KeepFor(value = KEEP_SECONDS, unit = SECONDS) Events<Arrival> events,
        @Setting(name = "keep", orElse = "1000") int keep) {
      super(new OwnInbox(store, keep), events);
    }
  }

  /** Its expiry shares the due index with timers, whose calls emit too. */
  public static final class WithTimers extends TimedInbox<EmittingInbox.InTables> {
    WithTimers(
        Store store,
        @KeepFor(value = KEEP_SECONDS, unit = SECONDS) Events<Arrival> events,
        Timers<Inbox> timers,
        Clock clock,
        @Setting(name = "keep", orElse = "1000") int keep) {
      super(new EmittingInbox.InTables(store, events, keep), timers, clock);
    }
  }

  /** Its deliveries emit too. */
  public static final class WithMessages extends SendingInbox<EmittingInbox.InTables> {
    WithMessages(
        Store store,
        @KeepFor(value = KEEP_SECONDS, unit = SECONDS) Events<Arrival> events,
        Outbox<Inbox> outbox,
        @Setting(name = "keep", orElse = "1000") int keep) {
      super(new EmittingInbox.InTables(store, events, keep), outbox);
    }
  }

  /** Its deliveries set timers, its timers send messages, and both emit. */
  public static final class WithBoth extends SendingInbox<WithTimers> {
    WithBoth(
        Store store,
        @KeepFor(value = KEEP_SECONDS, unit = SECONDS) Events<Arrival> events,
        Timers<Inbox> timers,
        Clock clock,
        Outbox<Inbox> outbox,
        @Setting(name = "keep", orElse = "1000") int keep) {
      super(new WithTimers(store, events, timers, clock, keep), outbox);
    }
  }

  public static final class ByKey extends EmittingInbox<KeyInbox>
      implements KeyState<KeyInbox.State> {
    ByKey(
        @KeepFor(value = KEEP_SECONDS, unit = SECONDS) Events<Arrival> events,
        @Setting(name = "keep", orElse = "1000") int keep) {
      super(new KeyInbox(keep), events);
    }

    @Override
    public KeyInbox.State save() {
      return inbox.save();
    }

    @Override
    public void load(KeyInbox.State state) {
      inbox.load(state);
    }
  }

  public static final class OnHeap extends EmittingInbox<PartitionInbox>
      implements HeapState<Map<String, KeyInbox.State>> {
    OnHeap(
        @KeepFor(value = KEEP_SECONDS, unit = SECONDS) Events<Arrival> events,
        @Setting(name = "keep", orElse = "1000") int keep) {
      super(new PartitionInbox(keep), events);
    }

    @Override
    public Map<String, KeyInbox.State> save() {
      return inbox.save();
    }

    @Override
    public void load(Map<String, KeyInbox.State> state) {
      inbox.load(state);
    }
  }
}
