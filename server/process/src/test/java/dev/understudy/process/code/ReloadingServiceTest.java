package dev.understudy.process.code;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Store;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.Versions;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.saved.StateCheck;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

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
        static int count = 3;
        static { Runnable trouble = %1$s.TROUBLE.getAndSet(null); if (trouble != null) trouble.run(); }
      }
      class Base implements Counts { public int count(String key) { return key.isEmpty() ? 0 : Words.count; } }
      class Stored extends Base { Stored(Store store) {} }
      @Migrates class OnHeap extends Base implements HeapState<Long> {
        public Long save() { return 0L; }
        public void load(Long state) {}
      }
      class Registered extends OnHeap { static { %1$s.REGISTRATIONS.incrementAndGet(); } }
      """
          .formatted(ReloadingServiceTest.class.getName());

  @TempDir private Path root;

  private TypedMethod count;

  private Service host(String className) throws IOException {
    Path file = Files.writeString(root.resolve("Source.java"), SOURCE);
    String classes = root.resolve("classes").toString();
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler().run(null, null, null, "-d", classes, file.toString()));
    ServiceOptions options =
        CommandLine.populateCommand(
            new ServiceOptions(), "--service=" + className, "--classpath=" + classes);
    BoundService bound = options.bindCopyIn(root.resolve("node"));
    count = bound.contract().method("count");
    return options.host(bound, root.resolve("node"));
  }

  private @Nullable Object count(StateMachine machine, String key) {
    return count.decode(machine.read(count.encode(key)));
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
    Service service = host(className);
    TROUBLE.set(ReloadingServiceTest::findTheHeapFull);
    assertThrows(OutOfMemoryError.class, () -> count(service.open(UNUSED), "k"));

    assertEquals(3, count(service.open(UNUSED), "k"));
  }

  @Test
  void anErrorThatDoesNotShowTheInitialiserCostsOneMoreCall() throws IOException {
    Service service = host("Stored");
    TROUBLE.set(ReloadingServiceTest::overflow);
    assertThrows(StackOverflowError.class, () -> count(service.open(UNUSED), "k"));
    assertThrows(NoClassDefFoundError.class, () -> count(service.open(UNUSED), "k"));

    assertEquals(3, count(service.open(UNUSED), "k"));
  }

  @Test
  void aServiceIsInitialisedOnce() throws IOException {
    assertEquals(0, count(host("Registered").open(UNUSED), ""));

    assertEquals(1, REGISTRATIONS.get());
  }

  @Test
  void aHeapServiceIsHostedAgainOnceItsNodeHasBeenAdmitted() throws IOException {
    ((Versions) host("OnHeap")).onAdmitted();

    assertEquals(3, count(host("OnHeap").open(UNUSED), "k"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "12ab", "\u00ff\u0000 torn", "0123456789abcdef"})
  void aGarbledNameOfTheFirstVersionIsPointedOut(String garbled) throws IOException {
    ((Versions) host("OnHeap")).onAdmitted();
    Path first = root.resolve("node/versions/first.txt");
    Files.writeString(first, garbled, StandardCharsets.ISO_8859_1);

    RuntimeException refusal =
        assertThrows(RuntimeException.class, () -> count(host("OnHeap").open(UNUSED), "k"));

    assertTrue(refusal.toString().contains(first + " is damaged"), refusal.toString());
  }

  @Test
  void aHeapServicesNextInstanceHasNewClasses() throws IOException {
    Service service = host("OnHeap");
    StateMachine partition = service.open(UNUSED);
    TROUBLE.set(ReloadingServiceTest::findTheHeapFull);
    assertThrows(OutOfMemoryError.class, () -> count(partition, "k"));

    assertEquals(3, count(service.open(UNUSED), "k"));
  }

  @Test
  void aCallsInterruptDoesNotReachTheNext() throws IOException {
    StateMachine partition = host("OnHeap").open(UNUSED);
    TROUBLE.set(() -> Thread.currentThread().interrupt());

    count(partition, "k");

    assertFalse(Thread.interrupted());
  }

  @Test
  void theOtherPartitionsOfAStoreServiceLoseNoCall() throws IOException {
    Service service = host("Stored");
    StateMachine other = service.open(UNUSED);
    assertEquals(0, count(other, ""));
    TROUBLE.set(ReloadingServiceTest::findTheHeapFull);
    assertThrows(OutOfMemoryError.class, () -> count(service.open(UNUSED), "k"));

    assertEquals(3, count(other, "k"));
  }

  @Test
  void aHostedInstanceJudgesItsSavedStatesAsAPlainOneDoes() throws IOException {
    StateCheck check = host("OnHeap").open(UNUSED).check();
    byte[] zero = {0};

    assertEquals("the state", check.change(new byte[] {2}, zero, zero, zero).lostValues());
    assertTrue(check.migrates);
  }
}
