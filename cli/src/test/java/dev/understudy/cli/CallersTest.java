package dev.understudy.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.client.FeedCursor;
import dev.understudy.client.Outcome;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Feed;
import dev.understudy.remote.Remote;
import dev.understudy.remote.RemoteEvents;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What Java callers are told, on real processes. */
@Timeout(600)
class CallersTest {
  private static final String SERVICE = "--service=" + EmittingBoard.class.getName();

  @TempDir private Path scratch;
  private OneNode source;
  private Cluster cluster;
  private Remote<Board> board;
  private RemoteEvents<String> events;

  public interface Board {
    @Write
    int post(@Key String key, List<String> texts);
  }

  public record EmittingBoard(Store store, Events<String> events) implements Board {
    @Override
    public int post(String key, List<String> texts) {
      texts.forEach(events::emit);
      return texts.size();
    }
  }

  public interface Account {
    @Write
    default void pay(@Key long account) {}
  }

  public record Accounts(Store store, Events<String> events) implements Account {}

  @BeforeEach
  void start() throws Exception {
    source = new OneNode(scratch, "source");
    cluster = source.up(SERVICE).connect();
    board = cluster.service(Board.class);
    events = cluster.events(String.class);
  }

  @AfterEach
  void stop() throws Exception {
    source.down();
    cluster.close();
  }

  @Test
  void argumentsAreSentAsTheyWereAtTheCall() {
    List<String> batch = new ArrayList<>(List.of("a", "b"));
    board
        .asyncVoid(
            it -> {
              it.post("ann", batch);
              batch.clear();
            })
        .join();
    assertEquals(2, events.read("ann", Cursor.OLDEST, 9).join().size());
  }

  @Test
  void aRepeatUnderAGivenIdIsNeverSaidToHaveHadNoEffect() {
    Board once = board.blocking(cluster.newId());
    once.post("ann", List.of("a"));
    cluster.close();
    assertEquals(
        Outcome.UNKNOWN,
        assertThrows(CallFailedException.class, () -> once.post("ann", List.of("a"))).outcome());
  }

  @Test
  void aPaddedNumberIsNotSaidToHaveNoEvents() throws Exception {
    OneNode bank = new OneNode(scratch, "bank");
    try (Cluster other = bank.up("--service=" + Accounts.class.getName()).connect()) {
      RemoteEvents<String> paid = other.events(String.class);

      assertEquals(List.of(), paid.read("42", Cursor.OLDEST, 1).join());
      assertThrows(ExecutionException.class, () -> paid.read("042", Cursor.OLDEST, 1).get());
    } finally {
      bank.down();
    }
  }

  @Test
  void aNullKeyFailsOnlyItsOwnCall() {
    assertThrows(ExecutionException.class, () -> events.now(null).get(60, SECONDS));
    assertEquals(1, board.blocking().post("ann", List.of("a")));
  }

  @Test
  void aBatchThatComesBetweenTwoWaitsIsNotPassedOver() throws Exception {
    try (Feed<String> feed = events.feed(FeedCursor.OLDEST)) {
      assertThrows(
          TimeoutException.class, () -> feed.next(FeedCursor.OLDEST).get(10, MILLISECONDS));
      board.blocking().post("ann", List.of("first"));
      Thread.sleep(2000);
      board.blocking().post("ann", List.of("second"));
      assertEquals("first", feed.next(FeedCursor.OLDEST).get(60, SECONDS).events().get(0).value());
    }
  }

  @Test
  void aFeedThatIsGivenTheCursorGoesByNothingElse() throws Exception {
    try (Feed<String> feed = events.feed(FeedCursor.OLDEST)) {
      board.blocking().post("ann", List.of("first"));
      Feed.Batch<String> first = feed.next(FeedCursor.OLDEST).join();
      board.blocking().post("ann", List.of("second"));

      assertEquals(first, feed.next(FeedCursor.OLDEST).join());
      assertEquals("second", feed.next(first.cursor()).join().events().get(0).value());
      assertThrows(IllegalArgumentException.class, () -> feed.next(FeedCursor.OLDEST).join());
    }
  }

  @Test
  void aFeedGoesOnAtTheOldAddressAfterASwitchToMorePartitions() throws Exception {
    int before = events.feedNow().get().partitions().size();
    OneNode standby = new OneNode(scratch, "standby");
    try {
      standby
          .withPartitions(2 * before)
          .up(SERVICE)
          .run("standby", "--of", source.address())
          .exits(0);
      standby.run("promote", "--yes").exits(0);
      Path cursor = scratch.resolve("cursor");
      source.run("watch", "--all", "--no-wait", "--after=now", "--cursor-file", cursor).exits(0);
      board.blocking().post("ann", List.of("moved"));
      assertTrue(
          source
              .run("watch", "--all", "--no-wait", "--cursor-file", cursor)
              .exits(0)
              .contains("moved"));
    } finally {
      standby.down();
    }
  }

  @Test
  void aClientThatOnlyWatchesFollowsASwitch() throws Exception {
    var awaited = events.next("ann", Cursor.OLDEST);
    OneNode standby = new OneNode(scratch, "standby");
    try {
      standby.up(SERVICE).run("standby", "--of", source.address()).exits(0);
      standby.run("promote", "--yes").exits(0);
      try (Cluster other = standby.connect()) {
        other.service(Board.class).blocking().post("ann", List.of("moved"));
      }
      assertEquals("moved", awaited.get(60, SECONDS).get(0).value());
    } finally {
      standby.down();
    }
  }
}
