package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.FeedCursor;
import dev.understudy.client.Outcome;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Feed;
import dev.understudy.remote.Remote;
import dev.understudy.remote.RemoteEvents;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A Java client that was started before its service's upgrade, and runs on through it. */
@SuppressWarnings("SameNameButDifferent") // Versions of one service share their names.
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public class EarlyClientTest {
  private static final Deployed.Account ACCOUNT = new Deployed.Account(true, Optional.of("high"));

  public static final class First {
    public record Account(boolean open) {}

    public interface Bank {
      @Write
      Account open(@Key String user);
    }

    public static class Silent implements Bank {
      public Silent(Store store) {}

      @Override
      public Account open(String user) {
        return new Account(true);
      }
    }

    public static final class Ledger extends Silent implements Bank {
      public Ledger(Store store, Events<Account> events) {
        super(store);
      }
    }
  }

  /** Bytes are encoded as a string is, so only a comparison of the types can tell them apart. */
  public static final class Draft {
    public record Account(boolean open, Optional<byte[]> limit) {}

    public interface Bank {
      @Write
      Account open(@Key String user);

      @Write
      byte[] raise(@Key String user, byte[] limit);
    }
  }

  public static final class Deployed {
    public record Account(boolean open, Optional<String> limit) {}

    public interface Bank {
      @Write
      Account open(@Key String user);

      @Write
      String raise(@Key String user, String limit);
    }

    public static final class Ledger implements Bank {
      public Ledger(Store store, Events<Account> events) {}

      @Override
      public Account open(String user) {
        return ACCOUNT;
      }

      @Override
      public String raise(String user, String limit) {
        return limit;
      }
    }
  }

  private final StubCluster cluster = new StubCluster(First.Ledger.class);
  private final Cluster program = cluster.connectProgram(ClientSettings.DEFAULTS);
  private final Remote<Draft.Bank> draft = program.service(Draft.Bank.class);
  private final Remote<Deployed.Bank> right = program.service(Deployed.Bank.class);
  private final RemoteEvents<Draft.Account> draftEvents = program.events(Draft.Account.class);
  private final RemoteEvents<Deployed.Account> rightEvents = program.events(Deployed.Account.class);

  EarlyClientTest() throws IOException {}

  @AfterEach
  void close() {
    program.close();
    cluster.close();
  }

  private static void putAccount(Encoder out) {
    out.putInt(7).putBoolean(true).putBoolean(true).putString("high");
  }

  private void emitInUpgradedNode() {
    cluster.restartNodeWith(Deployed.Ledger.class);
    cluster.emit("ann", EarlyClientTest::putAccount);
  }

  /** The future must hold the failure itself, and not a stage's wrapper. */
  private static void assertFails(Outcome outcome, String reason, CompletableFuture<?> future) {
    Object end = future.handle((value, failure) -> failure == null ? value : failure).join();
    CallFailedException failed = assertInstanceOf(CallFailedException.class, end);
    assertEquals(outcome, failed.outcome());
    assertTrue(failed.reason().contains(reason), failed.reason());
  }

  @Test
  void eventsThatWereAddedSinceItsStartAreFound() {
    cluster.upgradeTo(First.Silent.class);
    try (Cluster early = cluster.connectProgram(ClientSettings.DEFAULTS)) {
      assertThrows(IllegalArgumentException.class, () -> early.events(Deployed.Account.class));
      cluster.upgradeTo(Deployed.Ledger.class);
      emitInUpgradedNode();
      var events = early.events(Deployed.Account.class).read("ann", Cursor.OLDEST, 1);
      assertEquals(ACCOUNT, events.join().get(0).value());
    }
  }

  @Test
  void noReaderTakesAnEventsLaterFieldForItsDraft() {
    emitInUpgradedNode();
    assertFails(Outcome.REFUSED, "incompatible", draftEvents.read("ann", Cursor.OLDEST, 1));
    assertFails(Outcome.REFUSED, "incompatible", draftEvents.next("ann", Cursor.OLDEST));
    assertFails(
        Outcome.REFUSED,
        "incompatible",
        draftEvents.feed(FeedCursor.OLDEST).next(FeedCursor.OLDEST));
    assertFails(
        Outcome.REFUSED,
        "incompatible",
        draftEvents.watch("ann", Cursor.OLDEST, Runnable::run, event -> {}));
  }

  @Test
  void aRightFieldIsReadAfterOneQuestionAndWithoutTheManagers() {
    cluster.managerAnswers = false;
    emitInUpgradedNode();
    assertEquals(ACCOUNT, rightEvents.next("ann", Cursor.OLDEST).join().get(0).value());
    assertEquals(ACCOUNT, rightEvents.read("ann", Cursor.OLDEST, 1).join().get(0).value());
    assertEquals(1, cluster.questions.size());
  }

  @Test
  void eventsWithoutThatFieldNeedNoQuestion() {
    cluster.emit("ann", out -> out.putInt(1).putBoolean(true));
    assertTrue(draftEvents.read("ann", Cursor.OLDEST, 1).join().get(0).value().open());
    assertEquals(0, cluster.questions.size());
  }

  @Test
  void theManagersAreAskedIfAnEarlierVersionLeadsByNow() {
    cluster.emit("ann", EarlyClientTest::putAccount);
    assertFails(Outcome.REFUSED, "does not run", draftEvents.next("ann", Cursor.OLDEST));
    cluster.upgradeTo(Deployed.Ledger.class);
    assertEquals(ACCOUNT, rightEvents.next("ann", Cursor.OLDEST).join().get(0).value());
    assertFails(Outcome.REFUSED, "incompatible", draftEvents.next("ann", Cursor.OLDEST));
  }

  @Test
  void aWaitOutlastsQuestionsThatTimeOut() throws Exception {
    cluster.mayTellSchema = new CompletableFuture<>();
    try (Cluster hasty =
        cluster.connectProgram(ClientSettings.DEFAULTS.withTimeoutNanos(3_000_000_000L))) {
      emitInUpgradedNode();
      var next = hasty.events(Deployed.Account.class).next("ann", Cursor.OLDEST);
      cluster.questions.take();
      cluster.questions.take();
      cluster.mayTellSchema.complete(null);
      assertEquals(ACCOUNT, next.join().get(0).value());
    }
  }

  @Test
  void closingEndsAWaitForTheAnswer() throws Exception {
    cluster.mayTellSchema = new CompletableFuture<>();
    emitInUpgradedNode();
    Feed<Deployed.Account> feed = rightEvents.feed(FeedCursor.OLDEST);
    var batch = feed.next(FeedCursor.OLDEST);
    var next = rightEvents.next("ann", Cursor.OLDEST);
    cluster.questions.take();
    cluster.questions.take();
    feed.close();
    assertFails(Outcome.REFUSED, "the feed is closed", batch);
    program.close();
    assertFails(Outcome.REFUSED, "the client is closed", next);
  }

  @Test
  void aDraftOfAMethodOrOfAResultsFieldIsRefusedOnceAnotherIsDeployed() {
    cluster.script = call -> call.returns(EarlyClientTest::putAccount);
    cluster.restartNodeWith(Deployed.Ledger.class);
    cluster.upgradeTo(Deployed.Ledger.class);
    assertFails(Outcome.REFUSED, "incompatible", draft.async(bank -> bank.open("ann")));
    assertFails(
        Outcome.REFUSED, "incompatible", draft.async(bank -> bank.raise("ann", new byte[1])));
    assertFails(
        Outcome.UNKNOWN, "incompatible", draft.async(program.newId(), bank -> bank.open("ann")));
    Draft.Bank retrying = draft.blocking(program.newId());
    assertEquals(
        Outcome.REFUSED,
        assertThrows(CallFailedException.class, () -> draft.blocking().open("ann")).outcome());
    assertEquals(
        Outcome.UNKNOWN,
        assertThrows(CallFailedException.class, () -> retrying.open("ann")).outcome());
    assertEquals(ACCOUNT, right.blocking().open("ann"));
  }

  @Test
  void aCallIsNotSentToWaitForAVersionThatItWasNotComparedWith() {
    // The upgrade comes between the node's answer and the call.
    cluster.upgradeTo(Deployed.Ledger.class);
    cluster.script = call -> call.returns("high");
    assertFails(
        Outcome.REFUSED,
        "once every node runs it",
        draft.async(bank -> bank.raise("ann", new byte[1])));
  }

  @Test
  void aResultIsComparedIfALaterVersionThanTheOneAskedHasRunTheCall() throws Exception {
    var drafted = draft.async(bank -> bank.open("ann"));
    var agreed = right.async(bank -> bank.open("bob"));
    StubCluster.Call one = cluster.nextCall();
    StubCluster.Call other = cluster.nextCall();
    cluster.restartNodeWith(Deployed.Ledger.class);
    one.returns(EarlyClientTest::putAccount);
    other.returns(EarlyClientTest::putAccount);
    assertFails(Outcome.UNKNOWN, "incompatible", drafted);
    assertEquals(ACCOUNT, agreed.join());
  }

  @Test
  void callsThatWaitForTheirQuestionCountTowardTheLimit() {
    cluster.mayTellSchema = new CompletableFuture<>();
    ClientSettings usual = ClientSettings.DEFAULTS;
    try (Cluster small =
        cluster.connectProgram(
            new ClientSettings(
                usual.timeoutNanos(),
                usual.maxOpenCalls(),
                1000,
                usual.maxConnections(),
                usual.loadAllRoutes(),
                usual.cluster()))) {
      Remote<Draft.Bank> bank = small.service(Draft.Bank.class);
      var first = bank.async(each -> each.raise("ann", new byte[600]));
      assertFails(
          Outcome.REFUSED,
          "too many open calls",
          bank.async(each -> each.raise("ann", new byte[600])));
      assertFalse(first.isDone());
    }
  }

  @Test
  void aBlockingCallAndItsQuestionShareOneTimeOut() throws Exception {
    long delayMillis = 2000;
    cluster.mayTellSchema = new CompletableFuture<>();
    var result =
        CompletableFuture.supplyAsync(
            () -> right.blocking().open("ann"), task -> new Thread(task).start());
    long ofQuestion = cluster.questions.take();
    Thread.sleep(delayMillis);
    cluster.mayTellSchema.complete(null);
    StubCluster.Call call = cluster.nextCall();
    call.returns(out -> out.putInt(1).putBoolean(true));
    assertTrue(result.join().open());
    assertTrue(call.deadline - ofQuestion < delayMillis / 2, "the call's time began anew");
  }
}
