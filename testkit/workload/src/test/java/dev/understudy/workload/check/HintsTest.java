package dev.understudy.workload.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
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

  private static Histories manyUnknown() {
    Histories histories = new Histories();
    histories.requests = 2000;
    histories.stalled = 1500;
    histories.unknown = 0.6;
    return histories;
  }

  private static List<Request> hinted(Histories histories, List<Request> requests) {
    Hints truth =
        request ->
            histories.tookEffectNanos.containsKey(request.id())
                ? OptionalLong.of(histories.tookEffectNanos.get(request.id()))
                : OptionalLong.empty();
    return HintedOrder.narrow(requests, truth, Reruns.unknown(histories.service()));
  }

  private static Hints at(long nanos) {
    return request -> OptionalLong.of(nanos);
  }

  private static Request write(long start, long end, Outcome outcome) {
    return new Request(0, "id", "append", "alice", List.of("hi"), start, end, outcome, 1L, null);
  }
}
