package dev.understudy.process.code;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Store;
import dev.understudy.service.Versions;
import dev.understudy.service.saved.StateCheck;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's service outlives a static initialiser that fails for a passing reason. */
public class ReloadingServiceTest {
  /** What the next static initialiser meets. */
  public static final AtomicReference<@Nullable Runnable> TROUBLE = new AtomicReference<>();

  public static final AtomicInteger REGISTRATIONS = new AtomicInteger();

  private static final Store UNUSED =
      group -> {
        throw new UnsupportedOperationException();
      };

  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      interface Counts { @Read int count(@Key String key); }
      class Words {
        static final int count = Integer.parseInt("3");
        static { Runnable trouble = %1$s.TROUBLE.getAndSet(null); if (trouble != null) trouble.run(); }
      }
      class Base implements Counts { public int count(String key) { return key.isEmpty() ? 0 : Words.count; } }
      class Stored extends Base { Stored(Store store) {} }
      @Migrates(wholeState = true) class OnHeap extends Base implements HeapState<Long> {
        public Long save() { return 0L; }
        public void load(Long state) {}
      }
      class Registered extends OnHeap { static { %1$s.REGISTRATIONS.incrementAndGet(); } }
      """
          .formatted(ReloadingServiceTest.class.getName());

  @TempDir private Path root;

  private final List<HostedCode> nodes = new ArrayList<>();

  private HostedCode host(String className) throws IOException {
    nodes.add(new HostedCode(root, SOURCE, className, Duration.ofDays(1)));
    return nodes.get(nodes.size() - 1);
  }

  @AfterEach
  void close() {
    nodes.forEach(HostedCode::close);
  }

  private static void assertDropped(String cause, HostedCode node) {
    String answer = node.read(0, "count", "k").toString();
    assertTrue(answer.contains(cause), answer);
  }

  private static void findTheHeapFull() {
    throw new OutOfMemoryError("for now");
  }

  @SuppressWarnings("InfiniteRecursion")
  private static void overflow() {
    overflow();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Stored", "OnHeap"})
  void aClassOutlivesAFullHeapInItsStaticInitialiser(String className) throws IOException {
    HostedCode node = host(className);
    assertEquals(0, node.read(1, "count", ""));
    TROUBLE.set(ReloadingServiceTest::findTheHeapFull);
    assertDropped("OutOfMemoryError", node);

    assertEquals(3, node.read(1, "count", "k"));
    assertEquals(3, node.read(0, "count", "k"));
  }

  @Test
  void soDoesItOutliveAFullStack() throws IOException {
    HostedCode node = host("Stored");
    TROUBLE.set(ReloadingServiceTest::overflow);
    assertDropped("overflowed its stack", node);

    assertEquals(3, node.read(0, "count", "k"));
  }

  @Test
  void aServiceIsInitialisedOnce() throws IOException {
    assertEquals(0, host("Registered").read(0, "count", ""));

    assertEquals(1, REGISTRATIONS.get());
  }

  @Test
  void aHeapServiceIsHostedAgainOnceItsNodeHasBeenAdmitted() throws IOException {
    ((Versions) host("OnHeap").service).onAdmitted();

    assertEquals(3, host("OnHeap").read(0, "count", "k"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "12ab", "\u00ff\u0000 torn", "0123456789abcdef"})
  void aGarbledNameOfTheFirstVersionIsPointedOut(String garbled) throws IOException {
    ((Versions) host("OnHeap").service).onAdmitted();
    Path first = root.resolve("node/versions/first.txt");
    Files.writeString(first, garbled, StandardCharsets.ISO_8859_1);

    RuntimeException refusal =
        assertThrows(RuntimeException.class, () -> host("OnHeap").service.open(UNUSED));

    assertTrue(refusal.toString().contains(first + " is damaged"), refusal.toString());
  }

  @Test
  void aCallsInterruptDoesNotReachTheNext() throws IOException {
    HostedCode node = host("OnHeap");
    TROUBLE.set(() -> Thread.currentThread().interrupt());

    node.service.open(UNUSED).read(node.bound.contract().method("count").encode("k"));

    assertFalse(Thread.interrupted());
  }

  @Test
  void aHostedInstanceJudgesItsSavedStatesAsAPlainOneDoes() throws IOException {
    StateCheck check = host("OnHeap").service.open(UNUSED).check();

    assertEquals("the state", check.differingField(new byte[] {2}, new byte[] {0}));
    assertTrue(check.waivesAll());
  }
}
