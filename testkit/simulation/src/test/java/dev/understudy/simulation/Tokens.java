package dev.understudy.simulation;

import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;

/** A service in which each write leaves a row, an event, a timer and two messages to be counted. */
public interface Tokens {
  int KEYS = 12;

  /** Returns how many the key has. The padding only fills the log. */
  @Write
  long add(@Key int key, long token, String padding);

  /** It throws for a timer of some tokens. */
  @Write
  long note(@Key int key, String list, long token);

  /** Sends the padding so many times. */
  @Write
  void flood(@Key int key, int other, int times, String padding);

  @Write
  void send(@Key int key, int other, long token);

  @Read
  List<Long> list(@Key int key, String list);

  static boolean timerFails(long token) {
    return token % 23 == 0;
  }

  /** The keys to which one sends its tokens. */
  static List<Integer> neighbours(int key) {
    return List.of((key + 1) % KEYS, (key + 5) % KEYS);
  }

  final class Stored implements Tokens {
    private static final byte[] COUNT = {};

    private final Store store;
    private final Outbox<Tokens> outbox;
    private final Timers<Tokens> timers;
    private final Events<Long> events;
    private final Clock clock;

    public Stored(
        Store store,
        Outbox<Tokens> outbox,
        Timers<Tokens> timers,
        Events<Long> events,
        Clock clock) {
      this.store = store;
      this.outbox = outbox;
      this.timers = timers;
      this.events = events;
      this.clock = clock;
    }

    @Override
    public long add(int key, long token, String padding) {
      events.emit(token);
      timers.set(
          "t" + token,
          clock.instant().plusMillis(token * 371 % 3000),
          it -> it.note(key, "timed", token));
      Tokens.neighbours(key)
          .forEach(other -> outbox.send(it -> it.note(other, "from " + key, token)));
      return note(key, "added", token);
    }

    @Override
    public void flood(int key, int other, int times, String padding) {
      for (int sent = 0; sent < times; sent++) {
        outbox.send(it -> it.flood(other, key, 0, padding));
      }
    }

    @Override
    public void send(int key, int other, long token) {
      outbox.send(it -> it.note(other, "sent", token));
    }

    @Override
    public long note(int key, String list, long token) {
      if (list.equals("timed") && Tokens.timerFails(token)) {
        throw new IllegalStateException("as wanted");
      }
      Rows rows = store.own(list);
      byte[] before = rows.get(COUNT);
      long count = before == null ? 1 : Rows.number(before) + 1;
      rows.put(COUNT, Rows.key(count));
      rows.put(Rows.key(count), Rows.key(token));
      return count;
    }

    @Override
    public List<Long> list(int key, String list) {
      List<Long> tokens = new ArrayList<>();
      store
          .own(list)
          .ascend(
              Rows.key(1),
              Rows.key(Long.MAX_VALUE),
              (row, value) -> tokens.add(Rows.number(value)));
      return tokens;
    }
  }
}
