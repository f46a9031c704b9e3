package dev.understudy.process.code;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.BoundService;
import dev.understudy.service.ClassReloads;
import dev.understudy.service.Services;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a call that is dropped leaves of the classes that it was the first to use. */
@Timeout(120)
public class LeashedLoaderTest {
  public static final CountDownLatch BEGUN = new CountDownLatch(1);
  public static final CountDownLatch DROPPED = new CountDownLatch(1);
  public static final Phaser PAUSE = new Phaser(2);

  @TempDir private Path classes;

  @BeforeAll
  static void checkTheJdkAsANodeDoes() throws IOException {
    JdkChecks.install();
  }

  private Callable<?> load(String source) throws IOException, ReflectiveOperationException {
    Path file =
        Files.writeString(
            classes.resolve("Call.java"),
            "import static " + getClass().getName() + ".*;\n" + source);
    assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, file.toString()));
    return (Callable<?>)
        new LeashedLoader(List.of(classes)).loadClass("Call").getConstructor().newInstance();
  }

  static String outcomeOf(Callable<?> call) {
    try {
      return String.valueOf(call.call());
    } catch (Exception | Error thrown) {
      return String.valueOf(thrown.getMessage());
    }
  }

  @Test
  void aDroppedCallEndsOnlyAfterTheStaticInitialiserThatItIsIn() throws Exception {
    Callable<?> call =
        load(
            """
            class Words {
              static int count;
              static {
                BEGUN.countDown();
                try { DROPPED.await(); } catch (InterruptedException e) { throw new Error(e); }
                for (int i = 0; i < 3; i++) count += Word.one();
              }
              static int count() { return count; }
            }
            class Word { static int one = "a".length(); static int one() { return one; } }
            public class Call implements java.util.concurrent.Callable<Integer> {
              public Integer call() { return Words.count(); }
            }
            """);
    CompletableFuture<String> first = new CompletableFuture<>();
    try (RealEnvironment env =
        RealEnvironment.start(
            RuntimeOptions.client(
                "test", new Security(null, false), first::completeExceptionally))) {
      env.execute(() -> env.offload(() -> outcomeOf(call), first::complete));
      BEGUN.await();
      Objects.requireNonNull(env.replaceWorker(0)).pull();
      DROPPED.countDown();

      assertEquals("the call has been dropped", first.join());
    }
    assertEquals("3", outcomeOf(call));
  }

  /** The outcome of that expression, in a call that is dropped just before it. */
  private String outcomeWhenDroppedBefore(String expression) throws Exception {
    Callable<?> call =
        load(
            """
            import java.util.stream.*;
            public class Call implements java.util.concurrent.Callable<Integer> {
              public Integer call() { PAUSE.arriveAndAwaitAdvance(); PAUSE.arriveAndAwaitAdvance(); return %s; }
            }
            """
                .formatted(expression));
    CompletableFuture<String> outcome = new CompletableFuture<>();
    try (RealEnvironment env =
        RealEnvironment.start(
            RuntimeOptions.client(
                "test", new Security(null, false), outcome::completeExceptionally))) {
      env.execute(() -> env.offload(() -> outcomeOf(call), outcome::complete));
      PAUSE.arriveAndAwaitAdvance();
      Objects.requireNonNull(env.replaceWorker(0)).pull();
      PAUSE.arrive();
      return outcome.join();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "IntStream.range(0, 1000).boxed().collect(Collectors.toList()).size()",
        "LongStream.rangeClosed(1, 1000).toArray().length",
        "new java.util.Random().doubles(1000).toArray().length",
        "Stream.generate(Object::new).limit(1000).toList().size()",
        "\"a\\n\".repeat(1000).lines().toList().size()",
        "\"a,\".repeat(100_000).split(\",\").length",
        "\"a,\".repeat(100_000).split(\",\", -1).length"
      })
  void aDroppedCallEndsInAStreamOrASplitThatRunsNoneOfItsCode(String expression) throws Exception {
    assertEquals("the call has been dropped", outcomeWhenDroppedBefore(expression));
  }

  @Test
  void aDroppedCallEndsInAnyLoopOfTheJdk() throws Exception {
    assertEquals(
        "the call has been dropped",
        outcomeWhenDroppedBefore(
            "java.util.regex.Pattern.compile(\",\").split(\"a,\".repeat(1_000_000)).length"));
  }

  /** Its array of references would fit, and the nodes would take a third of the heap. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "new LinkedList<>(copies).size()",
        "new ConcurrentLinkedQueue<>(copies).size()",
        "((List<Integer>) new LinkedList<Integer>()).addAll(copies)",
        "new LinkedBlockingQueue<Integer>().addAll(copies)"
      })
  void aLinkedCopyOfTooManyCopiesIsNotBegun(String expression) throws Exception {
    Callable<?> call =
        load(
            """
            import java.util.*;
            import java.util.concurrent.*;
            public class Call implements Callable<Object> {
              List<Integer> copies = Collections.nCopies((int) (Runtime.getRuntime().maxMemory() / 72), 0);
              public Object call() { return %s; }
            }
            """
                .formatted(expression));

    assertTrue(outcomeOf(call).contains("over a quarter of the heap"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new LinkedList<>(Collections.nCopies(3, absent))",
        "new LinkedList<>(List.of(1, 2)) {}",
        "new LinkedList<String>((List<String>) null)",
        "new HashMap<String, List<String>>().get(\"k\").addAll(List.of())",
        "new HashSet<>().addAll(Collections.nCopies(3, 0))"
      })
  void otherCopiesAreMadeAsTheJdkMakesThem(String expression) throws Exception {
    assertEndsAsWithoutALeash(expression);
  }

  private void assertEndsAsWithoutALeash(String expression) throws Exception {
    Callable<?> leashed =
        load(
            """
            import java.util.*;
            public class Call implements java.util.concurrent.Callable<Object> {
              String absent;
              String text = ",a,,b|".repeat(20_000) + ",,";
              public Object call() { return %s; }
            }
            """
                .formatted(expression));
    try (URLClassLoader plain = new URLClassLoader(new URL[] {classes.toUri().toURL()})) {
      assertEquals(
          outcomeOf((Callable<?>) plain.loadClass("Call").getConstructor().newInstance()),
          outcomeOf(leashed));
    }
  }

  @Test
  void aLongTextIsSplitAsTheJdkSplitsIt() throws Exception {
    assertEndsAsWithoutALeash(
        """
        List.of(",", "", "[|]", "[,|]+", "absent").stream()
            .map(r -> new String[][] {text.split(r), text.split(r, -1), text.split(r, 3)})
            .map(Arrays::deepToString)
            .toList()
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "absent.split(\",\")",
        "new HashMap<String, String>().get(\"k\").split(\",\", 2)",
        "text.split(absent)",
        "text.split(\"(\")"
      })
  void aSplitFailsInTheWordsOfTheJdk(String expression) throws Exception {
    assertEndsAsWithoutALeash(expression);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "static int count;| true",
        "static final int[] TABLE = new int[2];| true",
        "static final java.util.List<String> ALL = new java.util.ArrayList<>();| true",
        "enum Kind { ONE; int count; } Object kind = Kind.ONE;| true",
        "int count; static final String NAME = \" n\".trim();| false",
        "enum Kind { ONE; final int size = 1; } int n = switch (Kind.ONE) { case ONE -> 1; };| false"
      })
  void onlyConstantsProveThatAStoppedCallLeftNothing(String members, boolean isChangeable)
      throws Exception {
    Callable<?> call =
        load(
            "public class Call implements java.util.concurrent.Callable<Object> { %s public Object call() { return 1; } }"
                .formatted(members));
    ClassGenerations generations = new ClassGenerations(Path.of("unused"));
    generations.add((LeashedLoader) call.getClass().getClassLoader());

    generations.onStopped(0, new ClassReloads.Work("call", null));

    assertEquals(isChangeable, generations.isRetired(0));
  }

  interface Shelves {
    @Read
    int count(@Key String key, List<Set<String>> shelves);
  }

  /** It has no checks of its own, as no leashed loader has loaded it. */
  static final class Library implements Shelves {
    Library(Store store) {}

    @Override
    public int count(String key, List<Set<String>> shelves) {
      return shelves.size();
    }
  }

  public static int decodeManySets() {
    BoundService library = Services.bind(Library.class);
    Store unused =
        group -> {
          throw new UnsupportedOperationException();
        };
    byte[] command =
        library.contract().method("count").encode("k", Collections.nCopies(100_000, Set.of()));
    return new ReloadingService(library, new ClassGenerations(Path.of("unused")))
        .open(unused)
        .read(command)
        .length;
  }

  @Test
  void aDroppedCallEndsWhileItsArgumentsAreDecoded() throws Exception {
    assertEquals("the call has been dropped", outcomeWhenDroppedBefore("decodeManySets()"));
  }
}
