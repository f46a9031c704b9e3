package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.inbox.Inbox;
import dev.understudy.process.support.Waiting;
import dev.understudy.remote.Cluster;
import dev.understudy.state.machine.Transition.Seal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A second cluster follows a first and takes its place, on real processes. */
@Timeout(600)
@Order(0)
class StandbyTest {
  private static final int USERS = 20;

  @TempDir private Path scratch;
  private OneNode source;
  private OneNode standby;
  private OneNode third;

  @BeforeEach
  void name() {
    source = new OneNode(scratch, "source");
    standby = new OneNode(scratch, "standby");
    third = new OneNode(scratch, "third");
  }

  @AfterEach
  void stop() throws Exception {
    source.down();
    standby.down();
    third.down();
  }

  @Test
  void aClientFollowsTwoSwitchesToMorePartitionsAndLosesNothing() throws Exception {
    source.up();
    standby.withPartitions(4).up("--store=memory");
    third.withPartitions(8).up();
    String id = source.run("call", "--new-id").exits(0);
    assertEquals("1", source.run("call", "--id", id, "append", "ann", "once").exits(0));
    AtomicBoolean isOver = new AtomicBoolean();
    try (Cluster cluster = source.connect()) {
      Inbox inbox = cluster.service(Inbox.class).blocking();
      CompletableFuture<Long> writer =
          CompletableFuture.supplyAsync(
              () -> appendInRounds(inbox, isOver), task -> new Thread(task).start());
      standby.run("promote", "--yes").refuses(2, "is no standby");
      standby.run("standby", "--of", source.address()).exits(0);
      standby.run("call", "--timeout=1", "unread", "ann").exits(1);
      assertTrue(standby.run("status", "--json").json().get("standby_lag_ms").isNumber());
      assertFalse(standby.run("promote", "--json").json().get("done").asBoolean());
      try (Run archiving =
          source
              .run("backup", "--to", scratch.resolve("backup"), "--archive=forever")
              .awaitOutput("goes on")) {
        standby.run("promote", "--yes").exits(0);
        archiving.refuses(1, "has handed over");
      }
      third.run("standby", "--of", standby.address()).exits(0);
      third.run("promote", "--yes").exits(0);
      assertEquals("1", source.run("call", "--id", id, "append", "ann", "once").exits(0));
      isOver.set(true);
      long rounds = writer.get();
      assertEquals(rounds + 1, inbox.append("u0", "has moved"));
      source.down();
      standby.down();
      assertEquals(rounds + 2, inbox.append("u0", "last"));
    }
    assertEquals(List.of("once"), third.inbox("ann"));
    assertTrue(third.run("status", "--json").json().get("standby_lag_ms").isNull());
  }

  private static long appendInRounds(Inbox inbox, AtomicBoolean isOver) {
    long rounds = 0;
    for (; !isOver.get(); Waiting.millis(20)) {
      rounds++;
      for (int user = 0; user < USERS; user++) {
        assertEquals(rounds, inbox.append("u" + user, "hi"));
      }
    }
    return rounds;
  }

  @Test
  void aForcedOneStopsTheOldClusterWhenThatReturnsEvenUnderTls() throws Exception {
    Path keys = scratch.resolve("keys");
    Run.start(scratch, "keys", keys).exits(0);
    String tls = "--tls=" + keys;
    Path classes = Run.compile(scratch, ForEachTest.counters("", "HeapState"));
    source.up(tls, "--service=Impl", "--classpath", classes).run("call", tls, "add", 5, 1).exits(0);
    standby.up(tls, "--service=Impl", "--classpath", classes);
    Instant written = Instant.now();
    standby.run("standby", tls, "--of", source.address()).exits(0);
    standby.down();
    assertEquals("705", source.run("call", tls, "add", 700, 1).exits(0));
    Instant lost = Instant.now();
    source.down();
    standby.up(tls, "--service=Impl", "--classpath", classes);

    standby.run("promote", tls, "--yes", "--timeout=5").refuses(1, "use --force");
    Instant through =
        Instant.parse(
            standby
                .run("promote", tls, "--force", "--json")
                .json()
                .get("loses_writes_after")
                .asText());
    assertTrue(through.isAfter(written) && through.isBefore(lost), through.toString());
    standby.run("promote", tls, "--force", "--yes").exits(0);
    assertEquals("6", standby.run("call", tls, "add", 1, 1).exits(0));

    source.up(tls, "--service=Impl", "--classpath", classes);
    while (source.run("status", tls, "--json").json().get("standby").get("sealed").asInt() < 2) {
      Waiting.millis(100);
    }
    assertEquals("7", source.run("call", tls, "add", 1, 1).exits(0));
    source.run("promote", tls, "--give-up").refuses(1, "for good");
    source.run("restore", tls, "--give-up").exits(0);
    assertTrue(source.run("export", tls).exits(0).contains("705"));
  }

  @Test
  void anOldClusterThatIsGoneForGoodCanBeForgotten() throws Exception {
    String old = source.up().address();
    standby.up().run("standby", "--of", old).exits(0);
    standby.run("promote", "--forget", old, "--yes").refuses(1, "is running");
    standby.run("promote", "--forget", "").refuses(2, "");
    standby.run("promote", "--forget", old.split("@", 2)[1]).refuses(2, "lacks its cluster's id");
    source.down();
    standby.run("promote", "--forget", old, "--yes").refuses(2, "not waiting to stop");
    standby.run("promote", "--force", "--yes").exits(0);
    standby.run("promote", "--forget", old).exits(0);
    assertTrue(standby.run("status").ends().contains("yet to be stopped"));

    standby.run("promote", "--forget", old, "--yes").exits(0);
    while (standby.run("status").ends().contains("old cluster")) {
      Waiting.millis(100);
    }
    assertEquals("1", standby.run("call", "append", "ann", "hi").exits(0));
  }

  @Test
  void oneThatMayHoldTheOnlyCopyIsNotEmptied() throws Exception {
    source.up().run("call", "append", "ann", "hi").exits(0);
    standby.up().run("standby", "--of", source.address()).exits(0);
    HalfSwitch.seal(source.address(), Seal.Kind.CLOSE, "");
    standby.run("restore", "--give-up").refuses(1, "has stopped for");
    HalfSwitch.seal(source.address(), Seal.Kind.FORWARD, standby.address());
    standby.run("restore", "--give-up").refuses(1, "has stopped for");
    source.down();
    standby.run("restore", "--give-up", "--timeout=5").refuses(1, "only copy");

    standby.run("promote", "--force", "--yes").exits(0);
    assertEquals(List.of("hi"), standby.inbox("ann"));
  }

  @Test
  void oneThatWasLeftBehindIsEmptiedOnlyWhileTheSuccessorAnswers() throws Exception {
    source.up().run("call", "append", "ann", "hi").exits(0);
    standby.up().run("standby", "--of", source.address()).exits(0);
    third.up().run("standby", "--of", source.address()).exits(0);
    third.run("promote", "--yes").exits(0);
    while (!standby.run("status").ends().contains("has handed over")) {
      Waiting.millis(100);
    }
    source.down();
    third.down();
    standby.run("restore", "--give-up").refuses(1, "only copy");

    assertEquals(List.of("hi"), third.up().inbox("ann"));
    standby.run("restore", "--give-up").exits(0);
    assertEquals("", standby.run("export").exits(0));
  }

  @Test
  void oneThatDoesNotFitIsRefusedAndOneThatIsGivenUpIsEmpty() throws Exception {
    Path classes = Run.compile(scratch, ForEachTest.counters("", "rows(key)"));
    source.up("--service=Impl", "--classpath", classes).run("call", "add", 5, 1).exits(0);
    third.withPartitions(4).up("--service=Impl", "--classpath", classes);
    third.run("standby", "--of", source.address()).refuses(2, "@GroupsAreKeys");
    standby.up("--service=Impl", "--classpath", classes);
    source.run("standby", "--of", standby.address()).refuses(1, "not empty");
    standby.run("standby", "--of", source.address()).exits(0);
    standby.run("restore", "--give-up").exits(0);
    assertEquals("", standby.run("export").exits(0));
    assertEquals("1", standby.run("call", "add", 1, 1).exits(0));
  }
}
