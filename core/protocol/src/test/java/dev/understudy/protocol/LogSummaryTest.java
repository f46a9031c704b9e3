package dev.understudy.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogSummaryTest {
  /** A log from its base index and the term at each position from the base on. */
  private static LogSummary log(long base, int... terms) {
    List<LogSummary.Run> runs = new ArrayList<>();
    for (int i = 0; i < terms.length; i++) {
      if (i == 0 || terms[i] != terms[i - 1]) {
        runs.add(new LogSummary.Run(base + i, terms[i]));
      }
    }
    return new LogSummary(runs, base + terms.length - 1);
  }

  @Test
  void logsAgreeUpToWhereTheirTermsPart() {
    assertEquals(2, log(0, 0, 1, 1, 1, 1).commonIndex(log(0, 0, 1, 1, 3)));
    assertEquals(1, log(0, 0, 1, 2, 2).commonIndex(log(0, 0, 1, 3, 3, 3)));
    assertEquals(0, log(0, 0).commonIndex(log(0, 0, 1, 1)));
  }

  @Test
  void aBaseCountsAsAPosition() {
    assertEquals(3, log(3, 1, 2).commonIndex(log(0, 0, 1, 1, 1)));
  }

  @Test
  void logsThatDoNotOverlapHaveNothingInCommon() {
    assertEquals(-1, log(5, 1, 1).commonIndex(log(0, 0, 1, 1, 1)));
  }

  @Test
  void aLaterTermBeatsALongerLog() {
    assertTrue(log(0, 0, 1, 2).isBetterThan(log(0, 0, 1, 1, 1, 1)));
    assertTrue(log(0, 0, 1, 1).isBetterThan(log(0, 0, 1)));
    assertFalse(log(0, 0, 1).isBetterThan(log(1, 1)));
  }
}
