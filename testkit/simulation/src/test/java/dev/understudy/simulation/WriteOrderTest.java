package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.simulation.gateway.Conversation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of one key's writes when a Redis library sends them out of order. */
class WriteOrderTest {
  private static final String UNREAD = "INBOX.UNREAD bob";

  private static String append(String id) {
    return append(id, "NONE");
  }

  private static String append(String id, String after) {
    return "ID %s AFTER %s INBOX.APPEND bob %s".formatted(id, after, id);
  }

  @Test
  void aWriteThatDoesNotStateItsOrderHasNoEffectAndLeavesItsIdUnused() {
    try (GatewayStory the = new GatewayStory()) {
      String id = the.newId();
      String unstated = "ID %s INBOX.APPEND bob hi".formatted(id);
      String next = append(the.newId(), id);
      Conversation sender = the.connect();
      assertEquals("ERR ERR", the.ask(sender, unstated, next));
      // Only that connection knows of the error, so here the partition is asked.
      assertEquals("EARLY", the.ask(the.connect(), next));
      assertEquals("0 1", the.ask(sender, UNREAD, append(id)));
    }
  }

  @Test
  @ExpectedToFail(value = "only commands that parse are noted", with = "but was: <ERR EARLY>")
  void aWriteBehindOneWithBadArgumentsIsNotToldToRepeatIt() {
    try (GatewayStory the = new GatewayStory()) {
      String id = the.newId();
      String bad = "ID %s AFTER NONE INBOX.MARKREAD alice many".formatted(id);
      assertEquals("ERR ERR", the.ask(the.connect(), bad, append(the.newId(), id)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PING", "CLIENT SETINFO LIB-NAME node-redis"})
  void writesThatFollowNoneRunInTheOrderInWhichTheyComeWhateverTheirDates(String greeting) {
    try (GatewayStory the = new GatewayStory()) {
      String first = the.newId();
      String second = the.newId();
      the.story.run(Duration.ofSeconds(6));
      String ahead = "a-1-" + (the.story.client.client.clusterMillis() + 800);
      Conversation shared = the.connect();
      the.ask(shared, greeting);
      assertEquals("1 2 3", the.ask(shared, append(ahead), append(second), append(first)));
    }
  }

  @Test
  void noWriteOvertakesItsPredecessorOnAnotherConnectionOrInAnotherTerm() {
    try (GatewayStory the = new GatewayStory()) {
      String first = the.newId();
      String second = "INBOX.APPEND bob hi ID %s AFTER %s".formatted(the.newId(), first);
      assertEquals("EARLY", the.ask(the.connect(), second));
      assertEquals("1", the.ask(the.connect(), append(first)));
      the.story.stop(the.story.config("bob").primary().node(), Machine::kill);
      assertEquals("2 1", the.ask(the.connect(), second, append(first)));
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
      assertEquals(
          "3 UNKNOWN REFUSED REFUSED",
          the.ask(
              slow,
              append(before),
              append(old, before),
              append(behind, old),
              append(the.newId(), behind)));
      assertEquals("4", the.ask(the.connect(), append(the.newId())));
      assertEquals("5 REFUSED", the.ask(slow, append(the.newId()), append(the.newId(), old)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "key", "heap"})
  void theRestOfAnExpiredWritesPipelineIsRefusedOnANewConnectionToo(String state) {
    try (GatewayStory the =
        new GatewayStory("settings.id_window", "5s", "settings.inbox_state", state)) {
      String old = expiredId(the);
      Conversation bystander = the.connect();
      String behind = the.newId();
      String unrelated = the.newId();
      assertEquals("UNKNOWN", the.ask(the.connect(), append(old)));

      the.story.stop(the.story.config("bob").primary().node(), Machine::kill);
      assertEquals("REFUSED 3", the.ask(the.connect(), append(behind, old), append(the.newId())));
      assertEquals("4", the.ask(bystander, append(unrelated)));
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
      deaf.send(append(the.newId(), old));
      assertEquals(50, deaf.read().size());
      the.story.await(() -> deaf.unreadReplies() == 2);
      assertEquals(List.of("UNKNOWN", "REFUSED"), deaf.read());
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
  void anExpiredReadStopsNoWrite() {
    try (GatewayStory the = new GatewayStory("settings.id_window", "5s")) {
      String read = "ID " + expiredId(the) + " AFTER NONE " + UNREAD;
      assertEquals(
          "3 UNKNOWN 4", the.ask(the.connect(), append(the.newId()), read, append(the.newId())));
    }
  }

  @Test
  void atTheFirstLevelAWriteCanFollowOnlyNone() {
    Object[] settings = {"settings.id_window", "5s"};
    try (GatewayStory the = new GatewayStory(new Story(settings, 1, Levels.FIRST))) {
      String old = expiredId(the);
      String behind = the.newId();
      assertEquals(
          "3 UNKNOWN ERR 4",
          the.ask(
              the.connect(),
              append(the.newId()),
              append(old),
              append(behind, old),
              append(behind)));
    }
  }

  @Test
  void anExpiredWriteStopsNoneThatItShouldHaveFollowed() {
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
