package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.ServiceException;
import dev.understudy.client.Chain;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Condition;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.simulation.StoryClient.Pending;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls in a chain are open together, and take effect in order. */
class ChainTest {
  @Test
  void aHundredWritesAndReadsTakeAFewSyncs() {
    try (Story story = new Story(1, "fleet.disk_sync", "100ms")) {
      long startNanos = story.client.env.nanos();
      assertInOrder(appendAndCount(story, 50));
      assertTrue(story.client.env.nanos() - startNanos < 1_500_000_000L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 9})
  void aReadThatIsSentAgainSeesNoLaterWrite(int millis) {
    try (Story story = new Story(millis, "fleet.disk_sync", "2ms")) {
      story.client.send("unread", Story.USER).result();
      List<Pending> calls = appendAndCount(story, 200);
      story.run(Duration.ofMillis(millis));
      story.stop(story.primary(), Machine::kill);
      assertInOrder(calls);
    }
  }

  @Test
  void nothingBehindAFailedCallTakesEffectThoughOneOfThemIsARepeat() {
    try (Story story = new Story(1)) {
      RequestId used = story.client.client.newId();
      story.client.sendAppend(used, "earlier").result();
      Chain chain = story.client.client.newChain();
      TypedMethod append = story.inbox.contract().method("append");
      List<Pending> calls = new ArrayList<>();
      calls.add(send(story, chain, append, null, new byte[] {1, 2, 3, 4}));
      calls.add(send(story, chain, append, used, append.encode(Story.USER, "earlier")));
      calls.add(send(story, chain, append, null, append.encode(Story.USER, "later")));
      calls.forEach(call -> assertEquals(Outcome.REFUSED, call.await()));
      assertEquals(List.of("earlier"), story.client.bodies());
    }
  }

  @Test
  void aChainGoesOnBehindAnExpiredWriteAndItsFollowerRunsInNoChainOrTerm() {
    try (Story story = new Story(1, "settings.id_window", "10s")) {
      RequestId old = story.client.client.newId();
      story.client.append("first");
      story.run(Duration.ofSeconds(12));
      RequestId used = story.client.client.newId();
      story.client.sendAppend(used, "used").result();
      RequestId near = story.client.client.newId();
      RequestId other = story.client.client.newId();
      Condition free = Condition.behind(null);
      Condition behindOld =
          Condition.behind(
              new Condition.Predecessor(old.client(), old.sequence(), old.issuedMillis()));

      Chain chain = story.client.client.newChain();
      Pending expired = append(story, chain, free, old, "expired");
      Pending repeated = append(story, chain, behindOld, used, "used");
      assertThrows(ServiceException.class, append(story, chain, behindOld, near, "near")::result);
      assertEquals(Outcome.UNKNOWN, expired.await());
      assertEquals(2L, repeated.result());
      story.stop(story.primary(), Machine::kill);

      assertThrows(
          ServiceException.class, append(story, Chain.ofOne(), free, near, "near")::result);
      append(story, Chain.ofOne(), free, other, "other").result();
      assertEquals(Set.of("first", "used", "other"), Set.copyOf(story.client.bodies()));
    }
  }

  private static Pending append(
      Story story, Chain chain, Condition condition, RequestId id, String body) {
    TypedMethod append = story.inbox.contract().method("append");
    StoryClient caller = story.client;
    Pending call = caller.new Pending(append);
    byte[] command = append.encode(Story.USER, body);
    caller.client.startIn(
        chain, condition, true, id, Story.USER, command, call, caller.env.nanos());
    return call;
  }

  private static List<Pending> appendAndCount(Story story, int rounds) {
    Chain chain = story.client.client.newChain();
    TypedMethod append = story.inbox.contract().method("append");
    TypedMethod unread = story.inbox.contract().method("unread");
    List<Pending> calls = new ArrayList<>();
    for (int round = 0; round < rounds; round++) {
      calls.add(send(story, chain, append, null, append.encode(Story.USER, "m" + round)));
      calls.add(send(story, chain, unread, null, unread.encode(Story.USER)));
    }
    return calls;
  }

  private static Pending send(
      Story story, Chain chain, TypedMethod method, @Nullable RequestId id, byte[] command) {
    StoryClient caller = story.client;
    Pending call = caller.new Pending(method);
    boolean write = method.signature().write();
    caller.client.startIn(
        chain, Condition.NONE, write, id, Story.USER, command, call, caller.env.nanos());
    return call;
  }

  /** The nth append gets the id n, and the read behind it finds n unread. */
  private static void assertInOrder(List<Pending> calls) {
    for (int i = 0; i < calls.size(); i++) {
      assertEquals(i / 2 + 1, ((Number) calls.get(i).result()).intValue());
    }
  }
}
