package dev.understudy.workload.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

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

  private static Hints at(long nanos) {
    return request -> OptionalLong.of(nanos);
  }

  private static Request write(long start, long end, Outcome outcome) {
    return new Request(0, "id", "append", "alice", List.of("hi"), start, end, outcome, 1L, null);
  }
}
