package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Events;
import dev.understudy.api.GroupsAreKeys;
import dev.understudy.api.Key;
import dev.understudy.api.Outbox;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.client.FeedCursor;
import dev.understudy.inbox.Inbox;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Event;
import dev.understudy.remote.Feed;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup of two partitions is restored into six. */
class MorePartitionsTest {
  private static final int KEYS = 24;
  private static final int COINS = 90;
  private static final byte[] ROW = {};

  private static final String WORDY =
      """
      import dev.understudy.api.*;
      interface Wordy { @Write String talk(@Key String key); }
      public class Impl implements Wordy {
        public Impl(Store store) {}
        public String talk(String key) { return "x".repeat(900_000); }
      }
      """;

  @TempDir private Path scratch;
  private Path backup;
  private OneNode source;
  private OneNode target;

  public interface Relay {
    /** Sends coins round the keys until they meet one that has stopped. */
    @Write
    void deal(@Key int key);

    @Write
    void pass(@Key int key, int coin);

    /** Returns how often it has been called. */
    @Write
    long stopAt(@Key int key, Instant at);

    @Write
    void stop(@Key int key);

    @Write
    void fail(@Key int key);
  }

  @GroupsAreKeys
  public static final class StoredRelay implements Relay {
    private final Store store;
    private final Outbox<Relay> outbox;
    private final Timers<Relay> timers;
    private final Events<String> events;

    public StoredRelay(
        Store store, Outbox<Relay> outbox, Timers<Relay> timers, Events<String> events) {
      this.store = store;
      this.outbox = outbox;
      this.timers = timers;
      this.events = events;
    }

    @Override
    public void deal(int key) {
      IntStream.range(0, COINS).forEach(coin -> outbox.send(it -> it.pass(coin % KEYS, coin)));
    }

    @Override
    public void pass(int key, int coin) {
      if (store.own("stopped").get(ROW) == null) {
        outbox.send(it -> it.pass((key + 1) % KEYS, coin));
      } else {
        events.emit("coin " + coin);
      }
    }

    @Override
    public long stopAt(int key, Instant at) {
      timers.set("stop", at, it -> it.stop(key));
      timers.set("fail", Instant.EPOCH, it -> it.fail(key));
      byte[] before = store.rows("" + key).get(ROW);
      long calls = before == null ? 1 : Rows.number(before) + 1;
      store.rows("" + key).put(ROW, Rows.key(calls));
      events.emit("set " + key);
      return calls;
    }

    @Override
    public void stop(int key) {
      store.own("stopped").put(ROW, ROW);
      events.emit("stopped " + key);
    }

    @Override
    public void fail(int key) {
      throw new IllegalStateException("as wanted");
    }
  }

  @BeforeEach
  void name() {
    backup = scratch.resolve("backup");
    source = new OneNode(scratch, "source");
    target = new OneNode(scratch, "target").withPartitions(6);
  }

  @AfterEach
  void stop() throws Exception {
    source.down();
    target.down();
  }

  @Test
  void rowsIdsTimersMessagesAndEventsGoWithTheirKeys() throws Exception {
    String service = "--service=" + StoredRelay.class.getName();
    source.up(service);
    target.up(service);
    String id = source.run("call", "--new-id").exits(0);
    Instant never = Instant.parse("2200-01-01T00:00:00Z");
    assertEquals("1", source.run("call", "--id", id, "stopAt", 0, never).exits(0));
    FeedCursor cursor;
    try (Cluster cluster = source.connect()) {
      cursor = cluster.events(String.class).feedNow().join();
      Relay relay = cluster.service(Relay.class).blocking();
      IntStream.range(1, KEYS).forEach(key -> relay.stopAt(key, never));
      relay.deal(0);
    }
    awaitStatus(source, "calls_failed", KEYS);
    List<String> timers = timersIn(source);
    source.run("backup", "--to", backup).exits(0);
    source.down();

    target.run("restore", "--from", backup).exits(0);
    assertEquals(timers, timersIn(target));
    awaitStatus(target, "calls_failed", KEYS);
    assertEquals(KEYS, target.run("failed").exits(0).lines().count());
    assertEquals("1", target.run("call", "--id", id, "stopAt", 0, never).exits(0));
    List<String> expected = new ArrayList<>();
    IntStream.range(1, KEYS).forEach(key -> expected.add("set " + key));
    IntStream.range(0, COINS).forEach(coin -> expected.add("coin " + coin));
    try (Cluster cluster = target.connect()) {
      Relay relay = cluster.service(Relay.class).blocking();
      for (int key = 0; key < KEYS; key++) {
        assertEquals(2, relay.stopAt(key, Instant.EPOCH));
        expected.addAll(List.of("set " + key, "stopped " + key));
      }
      awaitStatus(target, "messages_waiting", 0);
      List<String> seen = new ArrayList<>();
      try (Feed<String> feed = cluster.events(String.class).feed(cursor)) {
        FeedCursor dealtWith = cursor;
        while (seen.size() < expected.size()) {
          Feed.Batch<String> batch = feed.next(dealtWith).get(60, TimeUnit.SECONDS);
          batch.events().stream().map(Event::value).forEach(seen::add);
          dealtWith = batch.cursor();
        }
        relay.stop(KEYS);
        expected.add("stopped " + KEYS);
        feed.next(dealtWith).get(60, TimeUnit.SECONDS).events().stream()
            .map(Event::value)
            .forEach(seen::add);
      }
      assertEquals(expected.stream().sorted().toList(), seen.stream().sorted().toList());
    }
  }

  @Test
  void idsThatTheNodesCannotHoldAreRefusedOrForgotten() throws Exception {
    String classpath = "--classpath=" + Run.compile(scratch, WORDY);
    source.up("--service=Impl", classpath, "--set=id_window=10m");
    String id = source.run("call", "--new-id").exits(0);
    source.run("call", "--id", id, "talk", "ann").exits(0);
    source.run("backup", "--to", backup).exits(0);
    target.withPartitions(512).up("--service=Impl", classpath);
    target.run("restore", "--from", backup).refuses(2, "--forget-ids");
    target.run("restore", "--from", backup, "--forget-ids").exits(0);
    target.run("call", "--id", id, "talk", "ann").refuses(1, "the request id has expired");
  }

  private static List<String> timersIn(OneNode cluster) throws Exception {
    return cluster
        .run("export")
        .exits(0)
        .lines()
        .filter(line -> line.contains("timer"))
        .map(line -> line.substring(line.indexOf(',')))
        .sorted()
        .toList();
  }

  private static void awaitStatus(OneNode cluster, String field, int expected) throws Exception {
    int found = -1;
    for (int tries = 0; tries < 60 && found != expected; tries++) {
      found = cluster.run("status", "--json").json().get(field).asInt();
    }
    assertEquals(expected, found, field);
  }

  @Test
  void inboxesMoveButOnlyIntoAMultiple() throws Exception {
    source.up();
    try (Cluster cluster = source.connect()) {
      Inbox inbox = cluster.service(Inbox.class).blocking();
      IntStream.range(0, KEYS).forEach(user -> inbox.append("\u00fc" + user, "first"));
    }
    source.run("backup", "--to", backup).exits(0);
    source.down();
    source = new OneNode(scratch, "odd").withPartitions(3);
    source.up().run("restore", "--from", backup).refuses(2, "or with a multiple");
    target.up().run("restore", "--from", backup).exits(0);
    assertEquals(
        KEYS, target.run("for-each", "--json", "append", "second").json().get("keys").asInt());
    try (Cluster cluster = target.connect()) {
      Inbox inbox = cluster.service(Inbox.class).blocking();
      IntStream.range(0, KEYS).forEach(user -> assertEquals(2, inbox.unread("\u00fc" + user)));
    }
  }

  @ParameterizedTest
  @CsvSource({"rows(key), @GroupsAreKeys", "HeapState, one HeapState"})
  void rowsWithoutAKnownKeyAreRefused(String rows, String reason) throws Exception {
    Path classes = Run.compile(scratch, ForEachTest.counters("", rows));
    source.up("--service=Impl", "--classpath", classes).run("call", "add", 1, 1).exits(0);
    source.run("backup", "--to", backup).exits(0);
    target
        .up("--service=Impl", "--classpath", classes)
        .run("restore", "--from", backup)
        .refuses(2, reason);
    assertEquals("0", target.run("call", "add", 0, 1).exits(0));
  }
}
