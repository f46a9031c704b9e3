package dev.understudy.remote;

import static java.util.concurrent.CompletableFuture.anyOf;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Named.named;

import dev.understudy.api.Cursor;
import dev.understudy.client.FeedCursor;
import dev.understudy.remote.Feed.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CurrentBatchTest {
  interface Way extends Function<CompletableFuture<Batch<Integer>>, Future<?>> {}

  /** A feed of one number a batch, and the batches that a program has got. */
  private static final class Numbers {
    private final List<CompletableFuture<Batch<Integer>>> batches =
        IntStream.range(0, 20).mapToObj(n -> new CompletableFuture<Batch<Integer>>()).toList();
    private FeedCursor dealtWith = cursor(0);
    private int asked;
    private int emitted;
    final CurrentBatch<Integer> feed = new CurrentBatch<>(cursor(0), () -> batches.get(asked++));
    final List<Batch<?>> got = new ArrayList<>();

    void emit() {
      int n = ++emitted;
      batches
          .get(n - 1)
          .complete(new Batch<>(List.of(new Event<>("k", new Cursor(1, n), n)), cursor(n)));
    }

    void await(Way way) throws InterruptedException {
      try {
        if (way.apply(feed.behind(dealtWith)).get(0, MILLISECONDS) instanceof Batch<?> batch
            && !batch.events().isEmpty()) {
          got.add(batch);
          dealtWith = batch.cursor();
        }
      } catch (TimeoutException | ExecutionException e) {
        assertTrue(e.getCause() == null || e.getCause() instanceof TimeoutException, e::toString);
      }
    }

    List<?> read() {
      return got.stream().flatMap(batch -> batch.events().stream()).map(Event::value).toList();
    }
  }

  private final Numbers numbers = new Numbers();
  private final CurrentBatch<Integer> feed = numbers.feed;

  private static FeedCursor cursor(int n) {
    return new FeedCursor(List.of(new Cursor(1, n)));
  }

  private static Batch<Integer> copied(Batch<Integer> batch) {
    return new Batch<>(List.copyOf(batch.events()), batch.cursor());
  }

  private static Future<?> orStop(CompletableFuture<?> future) {
    return anyOf(future, new CompletableFuture<>());
  }

  private static Future<?> timedOut(CompletableFuture<?> future) {
    future.completeExceptionally(new TimeoutException());
    return future;
  }

  private static Future<?> relayed(CompletableFuture<?> future) {
    CompletableFuture<Object> own = new CompletableFuture<>();
    var unused = future.thenAccept(own::complete);
    return own;
  }

  static List<Named<Way>> ways() {
    CompletableFuture<Batch<Integer>> tick = completedFuture(new Batch<>(List.of(), cursor(0)));
    return List.of(
        named("get", next -> next),
        named("orTimeout", CurrentBatchTest::timedOut),
        named("a stage that reads", next -> next.thenApply(CurrentBatchTest::copied)),
        named(
            "orTimeout behind it",
            next -> timedOut(next.thenApply(CurrentBatchTest::copied).copy())),
        named("anyOf", CurrentBatchTest::orStop),
        named("anyOf of handle", next -> orStop(next.handle((batch, failure) -> batch))),
        named("anyOf of whenComplete", next -> orStop(next.whenComplete((batch, failure) -> {}))),
        named("anyOf of a stage", next -> orStop(next.thenApply(CurrentBatchTest::copied))),
        named(
            "anyOf beside a stage that reads",
            next -> {
              var unused = next.thenAccept(batch -> assertEquals(1, batch.events().size()));
              return orStop(next);
            }),
        named(
            "anyOf of a stage that has another behind it",
            next -> {
              var converted = next.thenApply(CurrentBatchTest::copied);
              var unused = converted.thenRun(() -> {});
              return orStop(converted);
            }),
        named("a future of its own", CurrentBatchTest::relayed),
        named("applyToEither", next -> next.applyToEither(tick, batch -> batch)),
        named(
            "a timer's applyToEither",
            next -> next.isDone() ? next : tick.applyToEither(next, batch -> batch)));
  }

  @ParameterizedTest
  @MethodSource("ways")
  void aLoopGetsEachEventOnceWheneverItComesAndIsRead(Way way) throws Exception {
    for (int story = 0; story < 2187; story++) {
      Numbers run = new Numbers();
      String steps = Integer.toString(story, 3);
      for (int at = 0; at < steps.length(); at++) {
        switch (steps.charAt(at)) {
          case '0' -> run.read();
          case '1' -> run.emit();
          default -> run.await(way);
        }
      }
      for (int more = 0; more < 20; more++) {
        run.await(way);
        run.read();
      }
      assertEquals(IntStream.rangeClosed(1, run.emitted).boxed().toList(), run.read(), steps);
    }
  }

  @Test
  void aStageMayAskForTheNextBatch() {
    var second = feed.behind(cursor(0)).thenCompose(first -> feed.behind(first.cursor()));
    numbers.emit();
    numbers.emit();
    assertEquals(cursor(2), second.join().cursor());
    assertThrows(IllegalArgumentException.class, () -> feed.behind(cursor(0)));
  }

  @Test
  void aFailureIsGivenFromThenOn() {
    var next = feed.behind(cursor(0));
    numbers.batches.get(0).completeExceptionally(new IllegalStateException());
    assertTrue(next.isCompletedExceptionally());
    assertTrue(feed.behind(cursor(0)).isCompletedExceptionally());
    assertEquals(1, numbers.asked);
  }

  @Test
  void soIsACancellation() {
    feed.behind(cursor(0)).cancel(false);
    numbers.emit();
    assertTrue(feed.behind(cursor(0)).isCancelled());
  }
}
