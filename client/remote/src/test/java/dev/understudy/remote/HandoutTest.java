package dev.understudy.remote;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HandoutTest {
  @Test
  void aReturnedValueStaysTakenThoughAStageIsUnfinished() {
    Handout<String> next = Handout.of(CompletableFuture.completedFuture("batch"));
    CompletableFuture<Void> indexing = next.thenAcceptAsync(batch -> {}, neverRun -> {});

    assertEquals("batch", next.join());
    assertFalse(indexing.isDone());
    assertTrue(next.wasTaken(false));
  }
}
