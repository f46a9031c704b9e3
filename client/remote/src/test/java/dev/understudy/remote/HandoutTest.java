package dev.understudy.remote;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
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

  @Test
  void aStageThatAsksForMoreHasTakenTheValue() {
    CompletableFuture<String> source = new CompletableFuture<>();
    Handout<String> next = Handout.of(source);
    CompletableFuture<Boolean> takenWithin = next.thenApply(batch -> next.wasTaken(false));
    source.complete("batch");

    assertFalse(next.wasTaken(false));
    assertTrue(takenWithin.join());
  }

  @Test
  void aUseThatNoStageCanHaveMadeOutweighsAnEarlyLook() {
    CompletableFuture<String> source = new CompletableFuture<>();
    Handout<String> plain = Handout.of(source);
    Handout<String> staged = Handout.of(source);
    assertFalse(plain.isDone());
    assertFalse(staged.thenApply(String::length).isDone());
    source.complete("batch");

    assertFalse(plain.wasTaken(false));
    assertTrue(plain.wasTaken(true));
    assertFalse(staged.wasTaken(true));
  }

  @Test
  void aTimeOutFailsOnlyItsOwnFuture() {
    CompletableFuture<String> source = new CompletableFuture<>();
    Handout<String> first = Handout.of(source);
    assertThrows(ExecutionException.class, first.orTimeout(1, TimeUnit.MILLISECONDS)::get);
    Handout<String> second = first.again(source);
    source.complete("batch");

    assertEquals("batch", second.join());
  }

  @Test
  void anObserverTakesNothingThatAnyOfAwaits() {
    CompletableFuture<String> source = new CompletableFuture<>();
    Handout<String> awaited = Handout.of(source);
    Handout<String> handedOn = Handout.of(source);
    var either =
        CompletableFuture.anyOf(
            awaited.whenComplete((batch, failure) -> {}), new CompletableFuture<>());
    var unused = handedOn.whenComplete((batch, failure) -> {}).exceptionally(failure -> "");
    assertThrows(TimeoutException.class, () -> either.get(1, TimeUnit.MILLISECONDS));
    source.complete("batch");

    assertFalse(awaited.wasTaken(false));
    assertTrue(awaited.wasTaken(true));
    assertTrue(handedOn.wasTaken(false));
  }
}
