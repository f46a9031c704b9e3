package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.client.Callback;
import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.FeedCursor;
import dev.understudy.client.FeedReader;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.client.Watches;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.EventType;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.state.standby.PromotionStakes;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * One client in the source's region, which adds the tokens 1, 2, 3 and so on to each key, watches
 * their events, and at the end compares what it was told with what is there. It is never given the
 * standby's address.
 */
final class TokenUsers {
  private static final String PADDING = "x".repeat(1000);

  private final TwoRegions regions;
  private final Environment env;
  private Client client;
  private final List<User> users = IntStream.range(0, Tokens.KEYS).mapToObj(User::new).toList();
  private final List<String> badCursors = new ArrayList<>();
  private int writing;
  private boolean isStopped;
  long longestWaitNanos;

  private record Ack(RequestId id, long token, long count, long sentMillis, long ackedMillis) {}

  private final class User {
    final int key;
    final List<Ack> acks = new ArrayList<>();
    final List<Long> watched = new ArrayList<>();
    final List<Long> fed = new ArrayList<>();

    User(int key) {
      this.key = key;
    }

    void addNext() {
      long token = acks.size() + 1L;
      long sentNanos = env.nanos();
      long sentMillis = env.wallMillis();
      TypedMethod add = TwoRegions.SERVICE.contract().method("add");
      if (isStopped) {
        writing--;
        return;
      }
      RequestId id = client.newId();
      client.write(
          id,
          "" + key,
          add.encode(key, token, PADDING),
          (outcome, body) -> {
            assertEquals(Outcome.OK, outcome, () -> new String(body, StandardCharsets.UTF_8));
            acks.add(
                new Ack(
                    id,
                    token,
                    (Long) Objects.requireNonNull(add.decode(body)),
                    sentMillis,
                    env.wallMillis()));
            longestWaitNanos = Math.max(longestWaitNanos, env.nanos() - sentNanos);
            env.schedule(env.random().nextLong(200_000_000), this::addNext);
          });
    }

    void watchAfter(Cursor cursor) {
      client
          .watches()
          .await(
              "" + key,
              cursor,
              100,
              new Watches.Reader() {
                @Override
                public void onPage(EventPage page) {
                  page.events().forEach(event -> watched.add(tokenIn(event)));
                  if (page.verdict() == EventPage.Verdict.HOLDS) {
                    watchAfter(page.end(cursor));
                  } else {
                    onFailed(page.verdict().name());
                  }
                }

                @Override
                public void onFailed(String reason) {
                  badCursors.add(reason);
                }
              });
    }
  }

  TokenUsers(TwoRegions regions) {
    this.regions = regions;
    env = regions.source.add("client").start();
    client =
        Client.start(
            env,
            regions.source.cluster.managerAddresses,
            ClientSettings.DEFAULTS
                .withTimeoutNanos(Long.MAX_VALUE)
                .withLoadAllRoutes(regions.random.nextBoolean()),
            () -> {});
    regions.await("the client is ready", client::isReady);
    writing = users.size();
    users.forEach(User::addNext);
    users.forEach(user -> user.watchAfter(Cursor.OLDEST));
    readOn(new FeedReader(client.watches(), FeedCursor.OLDEST, true));
  }

  private void readOn(FeedReader feed) {
    feed.next(
        new FeedReader.Reader() {
          @Override
          public void onEvents(List<StoredEvent> events, FeedCursor cursor) {
            events.forEach(
                event -> users.get(Integer.parseInt(event.key())).fed.add(tokenIn(event)));
            readOn(feed);
          }

          @Override
          public void onBadCursor(int partition, EventPage.Verdict verdict) {
            onFailed(verdict.name());
          }

          @Override
          public void onFailed(String reason) {
            badCursors.add(reason);
          }
        });
  }

  private static long tokenIn(StoredEvent event) {
    return (Long)
        Objects.requireNonNull(EventType.of(TwoRegions.SERVICE.description()).plain(event.value()));
  }

  void stop() {
    isStopped = true;
    regions.await("every write is answered", () -> writing == 0);
  }

  /** Each write is there once, with its events, its timer and its messages, all in order. */
  void assertNothingLost() {
    settle();
    for (User user : users) {
      List<Long> tokens = user.acks.stream().map(Ack::token).toList();
      same(tokens, user.acks.stream().map(Ack::count).toList(), "the results", user);
      same(tokens, list(user.key, "added"), "the writes", user);
      same(tokens, user.watched, "the watched events", user);
      same(tokens, user.fed, "the feed's events", user);
      for (int other : Tokens.neighbours(user.key)) {
        same(tokens, list(other, "from " + user.key), "the messages", user);
      }
    }
    assertEquals(List.of(), badCursors);
    assertEachTimerRanOnce();
  }

  /** No write is there twice, and none is lost but from the stated time until the source knew. */
  void assertLostOnly(PromotionStakes stakes, long toldMillis) {
    settle();
    for (User user : users) {
      List<Long> kept = list(user.key, "added");
      same(kept.stream().sorted().distinct().toList(), kept, "the writes", user);
      boolean wasUsable =
          !stakes
              .unusable()
              .contains(Partitioning.partitionOf("" + user.key, regions.standby.partitions));
      List<Long> early =
          user.acks.stream()
              .filter(ack -> wasUsable && ack.ackedMillis < stakes.throughMillis())
              .map(Ack::token)
              .toList();
      List<Long> late =
          user.acks.stream().filter(ack -> ack.sentMillis > toldMillis).map(Ack::token).toList();
      same(early, kept.stream().filter(early::contains).toList(), "the early writes", user);
      same(late, kept.stream().filter(late::contains).toList(), "the late writes", user);
      for (int other : Tokens.neighbours(user.key)) {
        List<Long> noted = list(other, "from " + user.key);
        same(late, noted.stream().filter(late::contains).toList(), "the late messages", user);
        if (!stakes.losesMessages()) {
          same(
              kept,
              kept.stream().filter(noted::contains).toList(),
              "the kept writes' messages",
              user);
        }
        List<Long> ofEarly = noted.stream().filter(early::contains).toList();
        same(
            stakes.losesMessages() ? ofEarly.stream().distinct().toList() : early,
            ofEarly,
            "the early messages",
            user);
      }
    }
    assertTrue(badCursors.stream().allMatch("LOST"::equals), badCursors::toString);
    assertEachTimerRanOnce();
  }

  /** From now on it reads the second cluster, with a new client. */
  void moveToRestored() {
    client = regions.clientOf(regions.standby);
  }

  /**
   * Each key has its first writes: all from before one time, and none from after another. Just
   * those have their events, timers and messages, and a retry of them changes nothing.
   */
  void assertRestored(long throughMillis, long atMillis) {
    settle();
    users.forEach(user -> user.fed.clear());
    readOn(new FeedReader(client.watches(), FeedCursor.OLDEST, true));
    for (User user : users) {
      List<Long> kept = list(user.key, "added");
      List<Ack> due =
          user.acks.stream()
              .filter(
                  ack ->
                      ack.ackedMillis < throughMillis
                          || (ack.token <= kept.size() && ack.sentMillis <= atMillis))
              .toList();
      same(due.stream().map(Ack::token).toList(), kept, "the restored writes", user);
      for (int other : Tokens.neighbours(user.key)) {
        same(kept, list(other, "from " + user.key), "the restored messages", user);
      }
      regions.await("the feed catches up", () -> user.fed.size() >= kept.size());
      same(kept, user.fed, "the restored events", user);
    }
    assertEachTimerRanOnce();
  }

  /** A retry of each key's last writes that are kept gets their result, or is told of an expiry. */
  void assertRetriesRunNothing() {
    TypedMethod add = TwoRegions.SERVICE.contract().method("add");
    for (User user : users) {
      List<Long> kept = list(user.key, "added");
      for (long token : kept.subList(Math.max(0, kept.size() - 3), kept.size())) {
        Ack first = user.acks.get((int) token - 1);
        List<Object> results = new ArrayList<>();
        client.write(
            first.id,
            "" + user.key,
            add.encode(user.key, token, PADDING),
            (outcome, body) -> results.add(outcome == Outcome.OK ? add.decode(body) : outcome));
        regions.await("a retry is answered", () -> !results.isEmpty());
        assertTrue(
            List.of(first.count, Outcome.UNKNOWN).containsAll(results),
            () -> "seed %d: a retry of %s gets %s".formatted(regions.world.seed(), first, results));
      }
      same(kept, list(user.key, "added"), "the writes after retries", user);
    }
  }

  long wallMillis() {
    return env.wallMillis();
  }

  /** A write whose id can be used again. */
  LongSupplier repeatableWrite(int key) {
    RequestId id = client.newId();
    TypedMethod note = TwoRegions.SERVICE.contract().method("note");
    return () ->
        (Long)
            result(
                note, then -> client.write(id, "" + key, note.encode(key, "repeated", 1L), then));
  }

  private void settle() {
    stop();
    regions.run(Duration.ofSeconds(5));
    regions.standby.awaitStatus(
        "all messages arrive",
        status ->
            status.serving() == status.partitions() && status.laterCalls().waitingMessages() == 0);
    regions.run(Duration.ofSeconds(5));
  }

  private void assertEachTimerRanOnce() {
    long failures = 0;
    for (User user : users) {
      List<Long> added = list(user.key, "added");
      List<Long> due = added.stream().filter(token -> !Tokens.timerFails(token)).toList();
      same(due, list(user.key, "timed").stream().sorted().toList(), "the timers", user);
      failures += added.size() - due.size();
    }
    assertEquals(
        failures,
        regions.standby.steadyStatus().laterCalls().failed(),
        "seed " + regions.world.seed());
  }

  private void same(List<Long> expected, List<Long> found, String what, User user) {
    assertEquals(
        expected, found, "seed %d: %s of key %d".formatted(regions.world.seed(), what, user.key));
  }

  List<Long> list(int key, String name) {
    TypedMethod list = TwoRegions.SERVICE.contract().method("list");
    return ((List<?>) result(list, then -> client.read("" + key, list.encode(key, name), then)))
        .stream().map(Long.class::cast).toList();
  }

  private Object result(TypedMethod method, Consumer<Callback> call) {
    List<Object> results = new ArrayList<>();
    call.accept(
        (outcome, body) -> {
          assertEquals(Outcome.OK, outcome, () -> new String(body, StandardCharsets.UTF_8));
          results.add(method.decode(body));
        });
    regions.await("a call is answered", () -> !results.isEmpty());
    return results.get(0);
  }
}
