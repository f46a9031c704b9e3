package dev.understudy.manager.serve;

import static dev.understudy.manager.serve.RestartTurns.Recovery.COMPLETE;
import static dev.understudy.manager.serve.RestartTurns.Recovery.SHORT_OF_REPLICAS;
import static dev.understudy.manager.serve.RestartTurns.Recovery.UNEVEN;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RestartTurnsTest {
  private final RestartTurns turns = new RestartTurns(0);

  private boolean gets(String group, int second, RestartTurns.Recovery recovery) {
    return turns.ask(group, second * 1_000_000_000L, recovery).done();
  }

  @Test
  void oneRackGoesAtATimeAndOnlyFromAWholeCluster() {
    assertFalse(gets("rack 0", 1, COMPLETE), "an earlier leader may have given a turn");
    assertTrue(gets("rack 0", 10, COMPLETE));
    assertFalse(gets("rack 1", 10, COMPLETE), "rack 0 is not yet seen to stop");
    assertTrue(gets("rack 0", 11, SHORT_OF_REPLICAS), "its second machine");
    assertFalse(
        gets("rack 0", 13, SHORT_OF_REPLICAS), "a late machine waits for a turn of its own");
    assertFalse(gets("rack 1", 60, SHORT_OF_REPLICAS));
    assertTrue(gets("rack 1", 61, COMPLETE));
  }

  @Test
  void aTurnWaitsForPrimariesToReturnButNotForEver() {
    assertFalse(gets("rack 0", 10, SHORT_OF_REPLICAS));
    assertFalse(gets("rack 0", 69, UNEVEN));
    assertTrue(gets("rack 0", 70, UNEVEN));
  }
}
