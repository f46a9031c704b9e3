package dev.understudy.manager.serve;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RestartTurnsTest {
  private final RestartTurns turns = new RestartTurns(0);

  private boolean gets(String group, int second, boolean whole) {
    return turns.ask(group, second * 1_000_000_000L, () -> whole).done();
  }

  @Test
  void oneRackGoesAtATimeAndOnlyFromAWholeCluster() {
    assertFalse(gets("rack 0", 1, true), "an earlier leader may have given a turn");
    assertTrue(gets("rack 0", 10, true));
    assertFalse(gets("rack 1", 10, true), "rack 0 is not yet seen to stop");
    assertTrue(gets("rack 0", 11, false), "its second machine");
    assertFalse(gets("rack 0", 13, false), "a late machine waits for a turn of its own");
    assertFalse(gets("rack 1", 60, false));
    assertTrue(gets("rack 1", 61, true));
  }
}
