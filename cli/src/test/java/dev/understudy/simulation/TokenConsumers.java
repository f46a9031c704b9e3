package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.client.Client;
import dev.understudy.client.groups.Losses;
import dev.understudy.service.consumers.ConsumerMessage.Kind;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupSettings;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.simulation.TestConsumer.Got;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * A consumer group of {@link Tokens} that begins in the source, and must go on in its successor.
 */
final class TokenConsumers {
  private static final GroupSettings SETTINGS = new GroupSettings(15_000, 0, 3_600_000);
  private static final int POISONED_KEYS = 6;

  private final TwoRegions regions;
  private final TestConsumer first;

  /** What was done, and stored as done, before any fault. */
  private final List<Got> early;

  /** The same, with what a regrouping made the source deliver again before it was stored. */
  private final List<Got> earlyDeliveries;

  /** How the data has come to the second cluster. */
  enum Move {
    RESTORE,
    PLANNED,
    FORCED
  }

  TokenConsumers(TwoRegions regions) {
    this.regions = regions;
    Client client = regions.clientOf(regions.source);
    create(client);
    first = consume(client);
    regions.run(ofSeconds(3));
    early = List.copyOf(first.got);
    regions.run(ofSeconds(2));
    earlyDeliveries =
        regions.count("manager: streams are regrouped") == 0
            ? early.stream().distinct().toList()
            : List.copyOf(first.got);
  }

  private boolean create(Client client) {
    List<Object> isNew = new ArrayList<>();
    client
        .groups()
        .admin
        .create(TestConsumer.GROUP, SETTINGS, GroupCommand.Start.OLDEST, isNew::add, isNew::add);
    regions.await("the group is created", () -> !isNew.isEmpty());
    return (Boolean) isNew.get(0);
  }

  private static TestConsumer consume(Client client) {
    TestConsumer consumer =
        new TestConsumer(client, Kind.HANDLER, TwoRegions.SERVICE.description());
    consumer.fails = got -> got.value().equals(1L) && Integer.parseInt(got.key()) < POISONED_KEYS;
    return consumer;
  }

  private List<Got> eventsOf(String key, Client client) {
    Follower reader = new Follower(client, key, Cursor.OLDEST);
    regions.run(ofSeconds(2));
    reader.stop();
    List<Got> events = new ArrayList<>();
    for (Cursor cursor : reader.cursors) {
      EventId id = EventId.of(new StoredEvent(key, cursor, new byte[0]));
      events.add(new Got(key, reader.values.get(events.size()), id.toString()));
    }
    return events;
  }

  void finishAndCheck(TokenUsers users, Move move) {
    String seed = "seed " + regions.world.seed();
    Client client = regions.clientOf(regions.standby);
    // A recovery that empties its home ends the group.
    boolean wasLost = create(client);
    boolean hasMoved = move != Move.RESTORE && first.ending.isEmpty();
    TestConsumer last = hasMoved ? first : consume(client);
    regions.run(ofSeconds(10));

    List<Got> all = Stream.concat(first.got.stream(), last.got.stream()).distinct().toList();
    assertEquals(all.size(), all.stream().map(Got::id).distinct().count(), seed);
    long poisoned = 0;
    for (int key = 0; key < Tokens.KEYS; key++) {
      String name = "" + key;
      List<Long> kept = users.list(key, "added");
      // A write that was given up and then retried has had two events, of which one is there.
      List<Got> stored = eventsOf(name, client);
      assertEquals(kept, stored.stream().map(Got::value).toList(), seed + ", key " + key);
      assertEquals(stored, all.stream().filter(stored::contains).toList(), seed);
      if (move == Move.PLANNED && !wasLost && first.losses.isEmpty()) {
        // No write was given up, so a token under a second id has no excuse.
        assertEquals(stored, all.stream().filter(each -> each.key().equals(name)).toList(), seed);
      }
      assertTrue(
          early.stream()
              .filter(each -> each.key().equals(name) && kept.contains(each.value()))
              .allMatch(stored::contains),
          seed + ": an id has changed");
      poisoned += key < POISONED_KEYS && kept.contains(1L) ? 1 : 0;
    }
    for (Got each : early.stream().filter(first.fails.negate()).toList()) {
      long times =
          Stream.of(first, last)
              .distinct()
              .flatMap(consumer -> consumer.got.stream())
              .filter(each::equals)
              .count();
      assertEquals(Collections.frequency(earlyDeliveries, each), times, seed + ": " + each);
    }
    var standing = regions.standby.steadyStatus().laterCalls().groups().get(0);
    assertEquals(List.of(0L, poisoned), List.of(standing.lagMillis(), standing.failed()), seed);
    assertTrue(
        move != Move.FORCED || wasLost || last.losses.stream().anyMatch(Losses::tookBack), seed);
  }
}
