package dev.understudy.state.heap;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SaveBudgetTest {
  private static final long SECOND = 1_000_000_000;

  private final SaveBudget budget = new SaveBudget();

  private long savesAt(long nanos, int stateBytes) {
    return IntStream.range(0, 10_000).filter(i -> budget.take(stateBytes, nanos) > 0).count();
  }

  @Test
  void itAllowsFourMegabytesASecondAndSavesUpForOne() {
    budget.onSaved(0, 0);

    assertEquals(400, savesAt(0, 10_000));
    assertEquals(200, savesAt(SECOND / 2, 10_000));
    assertEquals(400, savesAt(60 * SECOND, 10_000));
  }

  @Test
  void aTinyStateIsNotFreeAndALargeOneIsNeverSaved() {
    budget.onSaved(0, 0);

    assertEquals(0, savesAt(0, 1_100_000));
    assertEquals(3906, savesAt(0, 0));
  }

  @Test
  void fewSavesAreAllowedUntilOneHasBeenTimed() {
    assertEquals(4, savesAt(0, 0));
    assertEquals(0, savesAt(60 * SECOND, 0));
  }

  @Test
  void slowSavesGoOneAtATimeAndTakeATenthOfIt() {
    budget.onSaved(SECOND / 10, 0);

    assertEquals(0, savesAt(SECOND / 2, 10_000));
    assertEquals(1, savesAt(SECOND, 10_000));

    budget.onSaved(SECOND / 1000, SECOND);
    assertEquals(400, savesAt(2 * SECOND, 10_000));
  }
}
