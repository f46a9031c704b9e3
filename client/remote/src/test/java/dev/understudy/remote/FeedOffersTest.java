package dev.understudy.remote;

import static java.util.concurrent.CompletableFuture.anyOf;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Named.named;

import dev.understudy.api.Cursor;
import dev.understudy.client.FeedCursor;
import dev.understudy.marks.ExpectedToFail;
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

class FeedOffersTest {
  interface Way extends Function<CompletableFuture<Batch<Integer>>, Future<?>> {}

  /** A feed of one number a batch, and the batches that a program has got. */
  private static final class Numbers {
    private final List<CompletableFuture<Batch<Integer>>> batches =
        IntStream.range(0, 20).mapToObj(n -> new CompletableFuture<Batch<Integer>>()).toList();
    private int asked;
    private int emitted;
    final FeedOffers<Integer> feed = new FeedOffers<>(cursor(0), () -> batches.get(asked++));
    final List<Batch<?>> got = new ArrayList<>();

    void emit() {
      int n = ++emitted;
      batches
          .get(n - 1)
          .complete(new Batch<>(List.of(new Event<>("k", new Cursor(1, n), n)), cursor(n)));
    }

    void await(Way way) throws InterruptedException {
      try {
        if (way.apply(feed.next()).get(0, MILLISECONDS) instanceof Batch<?> batch) {
          got.add(batch);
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
  private final FeedOffers<Integer> feed = numbers.feed;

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
        named("orTimeout", FeedOffersTest::timedOut),
        named("a stage that reads", next -> next.thenApply(FeedOffersTest::copied)),
        named(
            "orTimeout behind it", next -> timedOut(next.thenApply(FeedOffersTest::copied).copy())),
        named("anyOf", FeedOffersTest::orStop),
        named("anyOf of handle", next -> orStop(next.handle((batch, failure) -> batch))),
        named("anyOf of whenComplete", next -> orStop(next.whenComplete((batch, failure) -> {}))),
        named("a future of its own", FeedOffersTest::relayed),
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
  void aReturnedBatchStaysTakenThoughAStageIsUnfinished() {
    numbers.emit();
    var next = feed.next();
    var indexing = next.thenAcceptAsync(batch -> {}, neverRun -> {});
    next.join();
    assertFalse(indexing.isDone());
    assertFalse(feed.next().isDone());
  }

  @Test
  void aStageThatIsPolledUntilItIsDoneHasTakenItsBatch() {
    var work = feed.next().thenAccept(batch -> numbers.got.add(copied(batch)));
    assertFalse(work.isDone());
    numbers.emit();
    assertTrue(work.isDone());
    assertFalse(feed.next().isDone());
  }

  @Test
  void aCopyThatTimedOutBringsNoReturnedBatchBack() {
    var next = feed.next();
    assertTrue(timedOut(next.copy()).isDone());
    numbers.emit();
    next.join();
    assertFalse(feed.next().isDone());
  }

  private void queueTwoUnread() {
    for (int n = 0; n < 2; n++) {
      var unused = feed.next().thenApply(numbers.got::add);
      numbers.emit();
    }
  }

  @Test
  void batchesThatAreQueuedUnreadKeepTheirOwnEvents() {
    queueTwoUnread();
    assertEquals(List.of(1, 2), numbers.read());
    assertEquals(cursor(1), numbers.got.get(0).cursor());
  }

  @Test
  void noCursorPassesEventsThatALaterBatchHasTakenOver() {
    queueTwoUnread();
    assertEquals(cursor(2), numbers.got.get(1).cursor());
    assertEquals(cursor(0), numbers.got.get(0).cursor());
    assertEquals(List.of(1, 2), numbers.read());
  }

  static List<Way> waysThatMayDrop() {
    return List.of(
        next -> orStop(next.thenApply(FeedOffersTest::copied)),
        next -> {
          var unused = next.thenAccept(batch -> assertEquals(1, batch.events().size()));
          return orStop(next);
        },
        next -> {
          var converted = next.thenApply(FeedOffersTest::copied);
          var unused = converted.thenRun(() -> {});
          return orStop(converted);
        });
  }

  @ParameterizedTest
  @MethodSource("waysThatMayDrop")
  void aLoopThatMayDropWhatItsStageHasReadIsToldWhereToStartAgain(Way way) throws Exception {
    numbers.await(way);
    numbers.emit();
    numbers.await(way);

    var told = assertThrows(ExecutionException.class, () -> feed.next().get(0, MILLISECONDS));
    assertTrue(told.toString().endsWith("after " + cursor(0)), told::toString);
  }

  @Test
  @ExpectedToFail(
      value = "anyOf tells its sources nothing of a wait that was given up",
      with = "expected: <\\[1, 2]> but was: <\\[2]>")
  void soIsOneThatNeverHasAQuietTimeOut() throws Exception {
    Way way = waysThatMayDrop().get(0);
    numbers.await(way);
    numbers.emit();
    numbers.emit();
    numbers.await(way);

    if (!feed.next().isCompletedExceptionally()) {
      assertEquals(List.of(1, 2), numbers.read());
    }
  }

  @Test
  void aTimeOutFailsOnlyItsOwnFutureAndACancellationAllLaterOnes() {
    assertSame(feed.next(cursor(0)), timedOut(feed.next(cursor(0))));
    numbers.emit();
    assertEquals(cursor(1), feed.next(cursor(0)).join().cursor());
    feed.next(cursor(1)).cancel(false);
    numbers.emit();
    assertTrue(feed.next().isCancelled());
  }
}
