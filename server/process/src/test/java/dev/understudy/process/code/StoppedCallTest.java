package dev.understudy.process.code;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.CallMessage.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Classes in which a call was stopped midway serve no further call. */
@Isolated
public class StoppedCallTest {
  public static final Semaphore ARRIVED = new Semaphore(0);
  public static final Semaphore GO_ON = new Semaphore(0);
  public static final AtomicInteger REGISTRATIONS = new AtomicInteger();

  private static final Duration NO_LIMIT = Duration.ofDays(1);
  private static final String REFUSED = "keep being stopped midway";
  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.util.*;
      import dev.understudy.process.code.StoppedCallTest;
      interface Shop {
        @Read int fill(@Key String key, String trouble);
        @Read int size(@Key String key, String trouble);
        @Read int meet(@Key String key, String trouble);
      }
      class Table {
        static final List<Integer> ITEMS = new ArrayList<>();
        static int fill(String trouble) {
          if (ITEMS.isEmpty()) { ITEMS.add(1); Base.suffer(trouble); ITEMS.add(2); }
          return ITEMS.size();
        }
      }
      class Memo { static Error kept; }
      class Slow { static { Base.suffer("wait"); } static void use() {} }
      class Once {
        static { if (StoppedCallTest.REGISTRATIONS.incrementAndGet() > 1) throw new IllegalStateException("taken"); }
        static void use() {}
      }
      class Costly {
        static { if (StoppedCallTest.REGISTRATIONS.incrementAndGet() > 1) Base.suffer("wait"); }
        static void use() {}
      }
      enum Size { SMALL(1); final int number; Size(int number) { this.number = number; } }
      class Base implements Shop {
        static final String NAME = "constant".trim();
        static int suffer(String trouble) {
          switch (trouble) {
            case "time" -> { while (NAME != null) {} }
            case "stack" -> suffer(trouble);
            case "heap" -> { return new long[Integer.MAX_VALUE].length; }
            case "wait" -> { StoppedCallTest.ARRIVED.release(); StoppedCallTest.GO_ON.acquireUninterruptibly(); }
            case "slow class" -> Slow.use();
            case "costly" -> Costly.use();
            case "miss" -> { if (Memo.kept != null) throw Memo.kept; }
            case "wrapped miss" -> { if (Memo.kept != null) throw new IllegalStateException(Memo.kept); }
            case "keep" -> Memo.kept = new dev.understudy.state.rows.Miss() { public void fetch(Runnable done) {} };
            case "once" -> Once.use();
            default -> {}
          }
          return Size.SMALL.number;
        }
        public int fill(String key, String trouble) { return Table.fill(trouble); }
        public int size(String key, String trouble) { suffer(trouble); return Table.fill(""); }
        public int meet(String key, String trouble) { return suffer(trouble); }
      }
      class Stored extends Base { Stored(Store store) {} }
      class Registered extends Stored { static { Once.use(); } Registered(Store store) { super(store); } }
      class OnHeap extends Base implements HeapState<Long> {
        public Long save() { return 0L; }
        public void load(Long state) {}
      }
      class ByKey extends Base implements KeyState<Long> {
        public Long save() { return 0L; }
        public void load(Long state) {}
      }
      """;

  @TempDir private Path root;

  private final List<HostedCode> nodes = new ArrayList<>();

  private HostedCode host(String className, Duration callTime) throws IOException {
    REGISTRATIONS.set(0);
    nodes.add(new HostedCode(root, SOURCE, className, callTime));
    return nodes.get(nodes.size() - 1);
  }

  @AfterEach
  void close() {
    nodes.forEach(HostedCode::close);
  }

  private static void assertSays(String expected, Object answer) {
    assertTrue(answer.toString().contains(expected), answer.toString());
  }

  @ParameterizedTest
  @CsvSource({
    "Stored, time, a static initialiser has more time",
    "Stored, heap, OutOfMemoryError",
    "Stored, stack, overflowed",
    "ByKey, stack, overflowed",
    "OnHeap, stack, overflowed"
  })
  void noPartitionAnswersFromAHalfFilledTable(String className, String trouble, String cause)
      throws IOException {
    HostedCode node = host(className, trouble.equals("time") ? Duration.ofSeconds(2) : NO_LIMIT);
    assertEquals(1, node.read(1, "meet", "other", ""));

    assertSays(cause, node.read(0, "fill", "k", trouble));

    assertEquals(2, node.read(1, "size", "other", ""));
    assertEquals(2, node.read(0, "size", "k", ""));
  }

  @Test
  void aCallThatWasRunningInThemIsSentBack() throws IOException {
    HostedCode node = host("Stored", NO_LIMIT);
    CompletableFuture<Object> running = node.send(1, "size", "other", "wait");
    ARRIVED.acquireUninterruptibly();

    assertSays("overflowed", node.read(0, "fill", "k", "stack"));
    GO_ON.release();

    assertEquals(Status.OVERLOADED, running.join());
    assertEquals(2, node.read(1, "size", "other", ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"miss", "wrapped miss"})
  void aKeptMissCostsTheClassesOnce(String miss) throws IOException {
    HostedCode node = host("Stored", NO_LIMIT);
    assertEquals(1, node.read(0, "meet", "k", "keep"));

    assertEquals(Status.OVERLOADED, node.read(0, "meet", "k", miss));

    assertEquals(1, node.read(0, "meet", "k", miss));
    assertTrue(node.service.reloads().keepsMisses());
    assertEquals(1, node.read(0, "meet", "k", "keep"));
    assertSays("kept from another call", node.read(0, "meet", "k", miss));
  }

  @Test
  void classesWithOnlyConstantsAreKeptAndNothingIsRefused() throws IOException {
    HostedCode node = host("Stored", NO_LIMIT);
    assertEquals(1, node.read(0, "meet", "k", ""));

    for (int i = 0; i < 10; i++) {
      assertSays("overflowed", node.read(0, "meet", "k", "stack"));
    }

    assertEquals(0, node.service.reloads().generation());
  }

  @Test
  void aCallThatWaitedForAnInitialiserIsDroppedButNotStopped() throws IOException {
    HostedCode node = host("Stored", Duration.ofSeconds(2));
    assertEquals(2, node.read(0, "size", "k", ""));

    assertSays("ran for over", node.read(0, "meet", "k", "slow class"));
    ARRIVED.acquireUninterruptibly();
    GO_ON.release();

    assertEquals(1, node.read(0, "meet", "other", "slow class"));
    assertEquals(0, node.service.reloads().generation());
  }

  @Test
  void butItIsNotDroppedForAnInitialiserThatAStopHasRepeated() throws IOException {
    HostedCode node = host("Stored", Duration.ofSeconds(2));
    assertEquals(1, node.read(0, "meet", "k", "costly"));
    assertSays("overflowed", node.read(0, "fill", "k", "stack"));

    CompletableFuture<Object> waiting = node.send(1, "meet", "other", "costly");
    ARRIVED.acquireUninterruptibly();
    try {
      assertThrows(TimeoutException.class, () -> waiting.get(3, SECONDS));
    } finally {
      GO_ON.release();
    }

    assertEquals(1, waiting.join());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Stored", "OnHeap"})
  void oneBadKeyIsRefusedAlone(String className) throws IOException {
    HostedCode node = host(className, NO_LIMIT);
    for (int i = 0; i < 10; i++) {
      assertSays(i < 2 ? "overflowed" : REFUSED, node.read(0, "fill", "bad", "stack"));
    }

    assertEquals(2, node.read(0, "fill", "good", ""));
    assertEquals(2, node.read(0, "size", "bad", ""));
    assertEquals(2, node.service.reloads().generation());
  }

  @Test
  void aMethodThatIsBadForManyKeysIsRefusedAndOthersKeepTheirClasses() throws IOException {
    HostedCode node = host("Stored", NO_LIMIT);
    for (int i = 0; i < 10; i++) {
      assertSays(i < 4 ? "overflowed" : REFUSED, node.read(i, "fill", "k" + i, "stack"));
    }

    assertEquals(2, node.read(0, "size", "good", ""));
    assertEquals(4, node.service.reloads().generation());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Stored", "Registered"})
  void classesThatLoadOnlyOnceEndTheNodeButOneMethodCannotKeepDoingSo(String className)
      throws IOException {
    for (int start = 0; start < 2; start++) {
      HostedCode node = host(className, NO_LIMIT);
      assertEquals(1, node.read(0, "meet", "k", "once"));
      assertSays("overflowed", node.read(0, "fill", "k", "stack"));
      assertNull(node.service.reloads().reasonToExit());

      assertEquals(Status.OVERLOADED, node.read(0, "meet", "k", "once"));
      assertEquals(Status.OVERLOADED, node.read(1, "size", "k", ""));
      assertSays("initialiser of Once threw", "" + node.service.reloads().reasonToExit());
    }

    HostedCode third = host(className, NO_LIMIT);
    assertSays(REFUSED, third.read(0, "fill", "k", "stack"));
    assertEquals(1, third.read(0, "meet", "k", "once"));
  }

  @Test
  @ExpectedToFail(value = "a stop repeats every initialiser", with = "initialiser of Once threw")
  void oneStoppedCallEndsNoNode() throws IOException {
    HostedCode node = host("Stored", NO_LIMIT);
    assertEquals(1, node.read(0, "meet", "k", "once"));
    assertSays("overflowed", node.read(0, "fill", "k", "stack"));

    node.read(0, "meet", "k", "once");

    assertNull(node.service.reloads().reasonToExit());
  }
}
