package dev.understudy.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RedialsTest {
  private static final long SECOND = 1_000_000_000;
  private static final long START = 1000 * SECOND;

  private final Redials redials = new Redials();
  private final long[] tickets =
      LongStream.range(0, 4000).map(link -> redials.takeTicket(START)).toArray();

  private long due(long now) {
    return Arrays.stream(tickets).filter(ticket -> redials.isDue(ticket, now)).count();
  }

  @Test
  void failedLinksShareAFixedRate() {
    assertEquals(100, due(START));
    assertEquals(600, due(START + SECOND));
  }

  @Test
  void aFleetThatReturnsIsFoundInAFewRounds() {
    long dialled = 0;
    for (int round = 0; round < 3; round++) {
      for (long due = due(START); dialled < due; dialled++) {
        redials.onSuccess();
      }
    }
    assertEquals(tickets.length, due(START));
  }
}
