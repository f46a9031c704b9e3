package dev.understudy.remote;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

  @Test
  void aValueThatWasOnlyConvertedIsTakenOnceItIsUsed() {
    CompletableFuture<String> source = new CompletableFuture<>();
    Handout<String> next = Handout.of(source);
    var either =
        CompletableFuture.anyOf(next.thenApply(List::of).copy(), new CompletableFuture<>());
    assertThrows(TimeoutException.class, () -> either.get(1, TimeUnit.MILLISECONDS));
    source.complete("batch");

    assertFalse(next.wasTaken(false));
    assertTrue(next.wasTaken(true));
  }

  @Test
  void aStageThatAnotherFutureHasEndedTookNothing() {
    CompletableFuture<String> source = new CompletableFuture<>();
    Handout<String> next = Handout.of(source);
    assertEquals(
        "timer", next.applyToEither(CompletableFuture.completedFuture("timer"), it -> it).join());
    source.complete("batch");

    assertFalse(next.wasTaken(false));
  }
}
