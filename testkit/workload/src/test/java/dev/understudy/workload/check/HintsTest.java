package dev.understudy.workload.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.workload.history.Request;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class HintsTest {
  @Test
  void noHintMovesAnAnsweredRequestOutOfItsOwnTime() {
    assertEquals(write(10, 10, Outcome.OK), at(3).narrow(write(10, 20, Outcome.OK)));
    assertEquals(write(15, 15, Outcome.OK), at(15).narrow(write(10, 20, Outcome.OK)));
    assertEquals(write(20, 20, Outcome.OK), at(99).narrow(write(10, 20, Outcome.OK)));
  }

  @Test
  void onlyAnUnansweredRequestCanBeHintedAway() {
    Hints never = request -> OptionalLong.empty();
    assertEquals(write(10, 20, Outcome.OK), never.narrow(write(10, 20, Outcome.OK)));
    assertEquals(write(10, 20, Outcome.REFUSED), never.narrow(write(10, 20, Outcome.UNKNOWN)));
  }

  @Test
  void aKeyWithHundredsOfUnknownWritesIsDecidedByItsHints() {
    Histories histories = manyUnknown();
    List<Request> requests = histories.make(1);
    assertNull(new InboxJudge(histories.keep).judge(hinted(histories, requests)));
  }

  @Test
  void noHintExplainsALostWrite() {
    Histories histories = manyUnknown();
    histories.unknown = 0.1;
    histories.stalled = 0;
    histories.lose = 60;
    List<Request> requests = histories.make(1);
    assertTrue(requests.get(histories.lose).answered());
    histories.tookEffectNanos.put("r" + histories.lose, requests.get(histories.lose).startNanos());
    Finding finding = new InboxJudge(histories.keep).judge(hinted(histories, requests));
    assertTrue(finding != null && finding.certain());
  }

  @Test
  void onePassExplainsASoundHistoryByItsTrueOrder() {
    for (long seed = 1; seed <= 200; seed++) {
      Histories histories = new Histories();
      histories.unknown = 0.2;
      List<Request> requests = histories.make(seed);
      assertTrue(inOnePass(histories, requests), "seed " + seed);
    }
  }

  @Test
  void onePassAcceptsNothingThatTheSearchRejects() {
    int rejected = 0;
    for (int seed = 1; seed <= 3000; seed++) {
      Histories histories = new Histories();
      histories.unknown = 0.1;
      histories.delay = histories.jitter = 1 + seed % 7 * 500;
      int step = 5 + seed % 20;
      switch (seed % 3) {
        case 0 -> histories.lose = step;
        case 1 -> histories.twice = step;
        default -> histories.stale = step;
      }
      List<Request> requests = histories.make(seed);
      Finding finding = new InboxJudge(histories.keep).judge(requests);
      if (finding != null && finding.certain()) {
        rejected++;
        assertFalse(inOnePass(histories, requests), "seed " + seed);
        // The hint that best hides a stale read puts the write that it missed after it.
        histories.tookEffectNanos.put("r" + (step - 1), requests.get(step).endNanos() + 1);
        assertFalse(inOnePass(histories, requests), "seed " + seed + " with a false hint");
      }
    }
    assertTrue(rejected > 1500, rejected + " rejected");
  }

  private static boolean inOnePass(Histories histories, List<Request> requests) {
    return HintedOrder.explainsAll(
        requests, hintsOf(histories), Reruns.unknown(histories.service()));
  }

  private static Histories manyUnknown() {
    Histories histories = new Histories();
    histories.requests = 2000;
    histories.stalled = 1500;
    histories.unknown = 0.6;
    return histories;
  }

  private static List<Request> hinted(Histories histories, List<Request> requests) {
    return HintedOrder.narrow(requests, hintsOf(histories), Reruns.unknown(histories.service()));
  }

  private static Hints hintsOf(Histories histories) {
    return request ->
        histories.tookEffectNanos.containsKey(request.id())
            ? OptionalLong.of(histories.tookEffectNanos.get(request.id()))
            : OptionalLong.empty();
  }

  private static Hints at(long nanos) {
    return request -> OptionalLong.of(nanos);
  }

  private static Request write(long start, long end, Outcome outcome) {
    return new Request(0, "id", "append", "alice", List.of("hi"), start, end, outcome, 1L, null);
  }
}
