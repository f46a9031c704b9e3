package dev.understudy.process.code;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that is asked to end does so, and leaves static fields fit for the next. */
class EndedCallTest {
  private static final String DROPPED = "the call has been dropped";
  private static final String SOURCE =
      """
      import java.util.*;
      import java.util.concurrent.*;
      import java.util.stream.*;
      public record Call(Phaser pause) implements Callable<Object> {
        static int held;
        static PrimitiveIterator.OfInt zeros;
        static class Held implements AutoCloseable {
          Held() { held += 3; }
          public void close() { for (int i = 0; i < 3; i++) release(); }
        }
        static void release() { held--; }
        static void spin() { while (true) {} }
        static long recurse(int n) { return n == 0 ? 1 : recurse(n - 1) + recurse(n - 1); }
        public Object call() throws Exception {
          zeros = new Random().ints(0, 1).iterator();
          Object before = %s;
          try (Held all = new Held()) {
            pause.arriveAndAwaitAdvance();
            pause.arriveAndAwaitAdvance();
            if (held > 0) { %s }
            return "returned";
          }
        }
        public String toString() { return held + zeros.nextInt() + " held"; }
      }
      """;

  @TempDir private Path classes;

  private void assertEndsCleanly(String expected, String statement) throws Exception {
    assertEndsCleanly(expected, "null", statement);
  }

  /** It is asked to end between the expression and the statement. */
  private void assertEndsCleanly(String expected, String expression, String statement)
      throws Exception {
    Path file =
        Files.writeString(classes.resolve("Call.java"), SOURCE.formatted(expression, statement));
    assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, file.toString()));
    Phaser pause = new Phaser(2);
    CompletableFuture<String> outcome = new CompletableFuture<>();
    try (LeashedLoader loader = new LeashedLoader(List.of(classes));
        RealEnvironment env =
            RealEnvironment.start(
                RuntimeOptions.client("test", Security.LOOPBACK, outcome::completeExceptionally))) {
      Callable<?> call =
          (Callable<?>) loader.loadClass("Call").getConstructor(Phaser.class).newInstance(pause);
      env.execute(() -> env.offload(() -> LeashedLoaderTest.outcomeOf(call), outcome::complete));
      pause.arriveAndAwaitAdvance();
      Objects.requireNonNull(env.replaceWorker(0)).askToEnd();
      pause.arrive();

      assertEquals(expected, outcome.get(1, MINUTES));
      assertEquals("0 held", call.toString());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "spin();",
        "recurse(100);",
        "LongStream.range(0, Long.MAX_VALUE).sum();",
        "for (List<byte[]> kept = new ArrayList<>(); ; ) kept.add(new byte[1 << 20]);",
        "while (true) try { held++; } finally { release(); }",
        "while (true) try { Thread.sleep(1_000_000); } catch (InterruptedException e) {}"
      })
  void itReleasesWhatItHolds(String statement) throws Exception {
    assertEndsCleanly(DROPPED, statement);
  }

  @Test
  void soDoesOneThatItsInterruptEnds() throws Exception {
    assertEndsCleanly("null", "new CountDownLatch(1).await();");
  }

  @Test
  void oneThatCatchesEveryErrorEndsToo() throws Exception {
    assertEndsCleanly(DROPPED, "held = 0; while (true) try { spin(); } catch (Throwable t) {}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Stream.iterate(0, i -> i < 9999, i -> i + 1).parallel()",
        "IntStream.range(0, 9999).parallel()",
        "new ArrayList<>(List.of(1, 2)).parallelStream()",
        "StreamSupport.stream(List.of(1, 2).spliterator(), true)"
      })
  void itsStreamsStayWhereItsLimitsCount(String stream) throws Exception {
    assertEndsCleanly("false", stream + ".isParallel()", "return before;");
  }
}
