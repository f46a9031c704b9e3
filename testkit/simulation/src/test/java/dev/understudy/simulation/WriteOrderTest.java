package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.client.ClientSettings;
import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.simulation.gateway.Conversation;
import dev.understudy.simulation.gateway.EmulatedGateway;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of one key's writes when a Redis library sends them out of order. */
class WriteOrderTest {
  private static final String UNREAD = "INBOX.UNREAD bob";

  private static String append(String id) {
    return "ID %s INBOX.APPEND bob %s".formatted(id, id);
  }

  private static String append(String id, String after) {
    return "ID %s AFTER %s INBOX.APPEND bob %s".formatted(id, after, id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "key", "heap"})
  void aResentWriteBehindALaterOneNeverRunsUnlessItHas(String state) {
    try (GatewayStory the = new GatewayStory("settings.inbox_state", state)) {
      String ran = the.newId();
      String lost = the.newId();
      String later = the.newId();
      assertEquals("1", the.ask(the.connect(), append(ran)));
      assertEquals(
          "2 1 LATE 2", the.ask(the.connect(), append(later), append(ran), append(lost), UNREAD));

      the.story.stop(the.story.config("bob").primary().node(), Machine::kill);
      String follower = the.newId();
      assertEquals(
          "LATE LATE 2", the.ask(the.connect(), append(lost), append(follower, lost), UNREAD));
    }
  }

  @Test
  void idsThatWereMadeWhileConnectedMayComeInAnyOrder() {
    try (GatewayStory the = new GatewayStory()) {
      Conversation shared = the.connect();
      the.story.run(Duration.ofMillis(5));
      String first = the.newId();
      String second = the.newId();
      assertEquals("1 2", the.ask(shared, append(second), append(first)));
    }
  }

  @Test
  void otherKeysAndOtherConnectionsMakeNoWriteLate() {
    try (GatewayStory the = new GatewayStory()) {
      String first = the.newId();
      String elsewhere = "ID %s INBOX.APPEND ann hi".formatted(the.newId());
      assertEquals("1", the.ask(the.connect(), append(the.newId())));
      assertEquals("1 2", the.ask(the.connect(), elsewhere, append(first)));
    }
  }

  /** The connections share a name, since nothing else tells this from the two clients above. */
  @Test
  @ExpectedToFail(
      value = "the gateway compares only the ids of one connection",
      with = "expected: <LATE> but was: <2>")
  void aWriteIsLateThoughItsSenderOvertookItOnAnotherConnection() {
    try (GatewayStory the = new GatewayStory()) {
      String name = "CLIENT SETNAME sender";
      String first = the.newId();
      String second = the.newId();
      Conversation earlier = the.connect();
      the.ask(earlier, name);
      assertEquals("1", the.ask(earlier, append(second)));

      Conversation again = the.connect();
      the.ask(again, name);
      assertEquals("LATE", the.ask(again, append(first)));
    }
  }

  /** The two threads need no order, but send what one sender does whose library has swapped two. */
  @Test
  @ExpectedToFail(
      value = "an id does not say which thread made it",
      with = "expected: <1 2> but was: <1 LATE>")
  void twoThreadsThatShareAConnectionMayWriteWhileItIsDown() {
    try (GatewayStory the = new GatewayStory()) {
      String ofOneThread = the.newId();
      String ofAnother = the.newId();
      assertEquals("1 2", the.ask(the.connect(), append(ofAnother), append(ofOneThread)));
    }
  }

  @Test
  void withAfterNoneTheyMay() {
    try (GatewayStory the = new GatewayStory()) {
      String ofOneThread = append(the.newId(), "NONE");
      String ofAnother = append(the.newId(), "NONE");
      assertEquals("1 2", the.ask(the.connect(), ofAnother, ofOneThread));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "key", "heap"})
  void aWriteThatNamesItsPredecessorRunsOnlyBehindIt(String state) {
    try (GatewayStory the = new GatewayStory("settings.inbox_state", state)) {
      String a = the.newId();
      String b = the.newId();
      String c = the.newId();
      assertEquals(
          "EARLY EARLY 1 EARLY 2 3 2",
          the.ask(
              the.connect(),
              append(c, b),
              append(b, a),
              append(a, "NONE"),
              append(c, b),
              append(b, a),
              append(c, b),
              append(b, a)));
      assertEquals("4", the.ask(the.connect(), append(the.newId(), c)));
      assertEquals("ERR ERR", the.ask(the.connect(), append(a, a), append("NONE", a)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "key", "heap"})
  void anExpiredIdStopsItsOwnPipelineAndNoOtherClient(String state) {
    try (GatewayStory the =
        new GatewayStory("settings.id_window", "5s", "settings.inbox_state", state)) {
      String old = expiredId(the);
      String before = the.newId();
      String behind = the.newId();
      Conversation slow = the.connect();
      assertEquals("3 UNKNOWN LATE", the.ask(slow, append(before), append(old), append(behind)));
      assertEquals("4", the.ask(the.connect(), append(the.newId())));
      assertEquals("5 REFUSED", the.ask(slow, append(the.newId()), append(the.newId(), old)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "key", "heap"})
  void theRestOfAnExpiredWritesPipelineIsLateOnANewConnectionToo(String state) {
    try (GatewayStory the =
        new GatewayStory("settings.id_window", "5s", "settings.inbox_state", state)) {
      String old = expiredId(the);
      Conversation bystander = the.connect();
      String behind = the.newId();
      String unrelated = the.newId();
      assertEquals("UNKNOWN", the.ask(the.connect(), append(old)));

      the.story.stop(the.story.config("bob").primary().node(), Machine::kill);
      assertEquals("LATE 3", the.ask(the.connect(), append(behind), append(the.newId())));
      assertEquals("4", the.ask(bystander, append(unrelated)));
    }
  }

  @Test
  void anExpiryThatNoGatewayHearsOfMakesNoWriteLate() {
    try (GatewayStory the = new GatewayStory("settings.id_window", "5s")) {
      String old = expiredId(the);
      String behind = the.newId();
      the.story.world.cutOneWay(the.story.nodes(), List.of(the.machine));
      the.connect().send(append(old));
      the.story.run(Duration.ofSeconds(1));

      var other =
          new EmulatedGateway(
              the.story.world.add("other"),
              the.story.cluster.managerAddresses,
              ClientSettings.DEFAULTS,
              1 << 24);
      the.story.await(other::holdsNothing);
      assertEquals("3", the.ask(new Conversation(other), append(behind)));
    }
  }

  @Test
  void noWritePassesAnExpiredOneWhoseErrorIsUntold() {
    try (GatewayStory the = new GatewayStory("settings.id_window", "5s")) {
      String old = expiredId(the);
      Conversation deaf = the.connect();
      // Their replies fill the socket, so the error has to wait in the gateway.
      for (int i = 0; i < 49; i++) {
        deaf.send("ECHO x");
      }
      the.story.run(Duration.ofSeconds(1));
      Runnable mend = the.story.world.cut(the.story.nodes(), List.of(the.machine));
      deaf.send(UNREAD, append(old));
      the.story.run(Duration.ofMillis(100));
      mend.run();
      the.story.run(Duration.ofSeconds(4));
      deaf.send(append(the.newId()));
      assertEquals(50, deaf.read().size());
      the.story.await(() -> deaf.unreadReplies() == 2);
      assertEquals(List.of("UNKNOWN", "LATE"), deaf.read());
    }
  }

  /** It leaves two messages in the inbox. */
  private static String expiredId(GatewayStory the) {
    String old = the.newId();
    the.ask(the.connect(), append(the.newId()));
    the.story.run(Duration.ofSeconds(7));
    the.ask(the.connect(), append(the.newId()));
    return old;
  }

  @Test
  void aReadWithoutAfterIgnoresItsId() {
    try (GatewayStory the = new GatewayStory()) {
      String id = the.newId();
      String read = "ID " + id + " " + UNREAD;
      assertEquals("0 1 1", the.ask(the.connect(), read, append(id), read));
    }
  }

  @Test
  void anExpiredReadMakesNoWriteLate() {
    try (GatewayStory the = new GatewayStory("settings.id_window", "5s")) {
      String read = "ID " + expiredId(the) + " AFTER NONE " + UNREAD;
      assertEquals(
          "3 UNKNOWN 4", the.ask(the.connect(), append(the.newId()), read, append(the.newId())));
    }
  }

  @Test
  void aWriteThatTimedOutInItsLibrarysQueueIsLateOnTheSameConnection() {
    try (GatewayStory the = new GatewayStory()) {
      Conversation kept = the.connect();
      the.ask(kept, "CLIENT SETINFO LIB-NAME node-redis");
      the.story.run(Duration.ofSeconds(2));
      String first = the.newId();
      String second = the.newId();
      the.story.run(Duration.ofSeconds(5));
      assertEquals("1 LATE", the.ask(kept, append(second), append(first)));
    }
  }

  @Test
  void aFastClockHidesNoResend() {
    try (GatewayStory the = new GatewayStory()) {
      long ahead = the.story.client.client.clusterMillis() + 800;
      the.story.run(Duration.ofMillis(50));
      Conversation again = the.connect();
      the.story.run(Duration.ofMillis(10));
      assertEquals("1 LATE", the.ask(again, append("a-2-" + (ahead + 2)), append("a-1-" + ahead)));
    }
  }

  @Test
  void norOneWhoseLeadShowsOnlyAtTheEndOfItsBacklog() {
    try (GatewayStory the = new GatewayStory()) {
      long began = the.story.client.client.clusterMillis();
      Conversation again = the.connect();
      the.story.run(Duration.ofMillis(50));
      Runnable mend = the.story.world.cut(the.story.nodes(), List.of(the.machine));
      the.story.world.after(Duration.ofMillis(50), mend);
      assertEquals(
          "1 LATE 2",
          the.ask(
              again,
              append("a-2-" + (began + 40)),
              append("a-1-" + (began + 30)),
              append("a-3-" + (began + 800))));
    }
  }

  @Test
  void atTheFirstLevelAnExpiredIdClosesItsKeyForEveryLaterPrimary() {
    Object[] settings = {"settings.id_window", "20s"};
    try (GatewayStory the = new GatewayStory(new Story(settings, 1, Levels.FIRST))) {
      String old = the.newId();
      the.ask(the.connect(), append(the.newId()));
      the.story.run(Duration.ofSeconds(30));
      the.ask(the.connect(), append(the.newId()));
      String behind = the.newId();
      assertEquals("UNKNOWN ERR", the.ask(the.connect(), append(old), append(behind, old)));

      the.story.stop(the.story.config("bob").primary().node(), Machine::kill);
      the.story.run(Duration.ofSeconds(2));

      assertEquals("UNKNOWN 3", the.ask(the.connect(), append(behind), append(the.newId())));
    }
  }

  @Test
  void aSwapWithinOneMillisecondIsRefused() {
    try (GatewayStory the = new GatewayStory()) {
      String first = the.story.client.client.newId().toString();
      String second = the.newId();
      assertEquals("1 LATE", the.ask(the.connect(), append(second), append(first)));
    }
  }

  @Test
  void anExpiredWriteMakesNoneLateThatItShouldHaveFollowed() {
    try (GatewayStory the = new GatewayStory("settings.id_window", "5s")) {
      String old = expiredId(the);
      String a = the.newId();
      String b = the.newId();
      assertEquals(
          "UNKNOWN 3 4", the.ask(the.connect(), append(old, b), append(a, "NONE"), append(b, a)));
    }
  }

  @Test
  void aResentReadWithAfterSeesNoLaterWrite() {
    try (GatewayStory the = new GatewayStory()) {
      String[] pipeline = {"ID " + the.newId() + " AFTER NONE " + UNREAD, append(the.newId())};
      assertEquals("0 1", the.ask(the.connect(), pipeline));
      assertEquals("0 1", the.ask(the.connect(), pipeline));
    }
  }
}
