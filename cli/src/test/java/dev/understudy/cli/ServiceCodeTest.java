package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.ServiceException;
import dev.understudy.api.Write;
import dev.understudy.client.Outcome;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A user's code on one real node, when its files, its speed or its callers are not as they were.
 */
@SuppressWarnings("SameNameButDifferent") // Versions of one service share their names.
public class ServiceCodeTest {
  @TempDir private Path scratch;

  private String address = "";

  private Path classes() {
    return scratch.resolve("classes");
  }

  private Run cluster(String command, Object... options) throws IOException {
    Object[] words = new Object[options.length + 3];
    words[0] = "cluster";
    words[1] = command;
    words[2] = "--dir=" + scratch.resolve("cluster");
    System.arraycopy(options, 0, words, 3, options.length);
    return Run.start(scratch, words);
  }

  private void start(String source) throws Exception {
    Path file =
        Files.writeString(
            scratch.resolve("Impl.java"),
            "import dev.understudy.api.*; import java.nio.file.*;\n" + source);
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-d", classes().toString(), file.toString()));
    address =
        cluster(
                "up",
                "--nodes=1",
                "--replicas=1",
                "--managers=1",
                "--partitions=1",
                "--small",
                "--set=call_time=2s",
                "--service=Impl",
                "--classpath=" + classes())
            .exits(0);
  }

  private Run call(String method, Object argument) throws IOException {
    return Run.start(scratch, "call", "--cluster", address, method, argument);
  }

  @AfterEach
  void stop() throws Exception {
    cluster("down").exits(0);
  }

  @Test
  void aStoreServiceOutlivesTheFilesThatItWasStartedWith() throws Exception {
    start(
        """
        interface Fees { @Write long fee(@Key String key); }
        class Tariff { static long usual() { return 7; } }
        public class Impl implements Fees {
          public Impl(Store store) {}
          public long fee(String key) { return Tariff.usual(); }
        }
        """);

    Files.writeString(classes().resolve("Tariff.class"), "half of the next version");

    assertEquals("7", call("fee", "k").exits(0));
  }

  @Test
  void anAnsweredHeapWriteMayTakeLongerThanACallWhenItIsRunAgain() throws Exception {
    start(
        """
        interface Count {
          @Write long add(@Key String slowIfThere) throws Exception;
          @Read long sum(@Key String key);
        }
        public class Impl implements Count, HeapState<Long> {
          private long sum;
          public long add(String slowIfThere) throws Exception {
            if (Files.exists(Path.of(slowIfThere))) Thread.sleep(4000);
            return ++sum;
          }
          public long sum(String key) { return sum; }
          public Long save() { return sum; }
          public void load(Long state) { sum = state; }
        }
        """);
    Path busy = scratch.resolve("busy");
    assertEquals("1", call("add", busy).exits(0));
    cluster("down").exits(0);

    Files.createFile(busy);
    cluster("up", "--timeout=60").exits(0);

    assertEquals("1", call("sum", "k").exits(0));
    String log = Files.readString(scratch.resolve("cluster/logs/node-0.log"));
    assertFalse(log.contains("ran for over"), log);
  }

  @Test
  void aDroppedHeapWriteDoesNotRunAllEarlierOnesAgain() throws Exception {
    start(
        """
        interface Count {
          @Write long add(@Key String key) throws Exception;
          @Write long fail(@Key String key);
          @Write long runs(@Key String key);
        }
        public class Impl implements Count, HeapState<Long> {
          private static long runs;
          private long sum;
          public long add(String key) throws Exception { runs++; Thread.sleep(800); return ++sum; }
          public long fail(String key) { throw new Error("dropped"); }
          public long runs(String key) { return runs; }
          public Long save() { return sum; }
          public void load(Long state) { sum = state; }
        }
        """);
    for (int sum = 1; sum <= 4; sum++) {
      assertEquals("" + sum, call("add", "k").exits(0));
    }

    call("fail", "k").refuses(1, "it changed nothing");

    assertTrue(Integer.parseInt(call("runs", "k").exits(0)) < 8);
  }

  private static final String QUEUE =
      """
      import java.util.*;
      enum Kind { TEXT, STICKER }
      record Item(Kind kind, Optional<String> email) {}
      interface Queue {
        @Write void put(@Key String key, String kind);
        @Write Item take(@Key String key);
        @Read Item peek(@Key String key);
      }
      abstract class Base implements Queue {
        abstract String get();
        public Item take(String key) { Item item = peek(key); put(key, "TEXT"); return item; }
        public Item peek(String key) { return new Item(Kind.valueOf(get()), Optional.of("a@b")); }
      }
      """;

  private static final String ON_A_STORE =
      """
      public class Impl extends Base {
        private final Store store;
        public Impl(Store store) { this.store = store; }
        public void put(String key, String kind) { store.rows("").put(Rows.key(0), Text.of(kind)); }
        String get() { return new String(store.rows("").get(Rows.key(0))); }
      }
      """;

  private static final String ON_THE_HEAP =
      """
      public class Impl extends Base implements HeapState<String> {
        private String held = "";
        public void put(String key, String kind) { held = kind; }
        String get() { return held; }
        public String save() { return held; }
        public void load(String state) { held = state; }
      }
      """;

  public enum Kind {
    TEXT
  }

  public record Item(Kind kind) {}

  /** As it was before the second kind and the second field. */
  public interface Queue {
    @Write
    void put(@Key String key, String kind);

    @Write
    Item take(@Key String key);

    @Read
    Item peek(@Key String key);
  }

  public static final class Other {
    public record Contact(Kind kind, Optional<String> phone) {}

    public interface Queue {
      @Read
      Contact peek(@Key String key);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {ON_A_STORE, ON_THE_HEAP})
  void anOldClientsCallWhoseResultHasANewConstantHasNoEffect(String code) throws Exception {
    start(QUEUE + code);
    try (Cluster cluster = Cluster.connect(address)) {
      Queue queue = cluster.service(Queue.class).blocking();
      queue.put("k", "TEXT");
      assertEquals(new Item(Kind.TEXT), queue.take("k"));
      queue.put("k", "STICKER");

      ServiceException dropped = assertThrows(ServiceException.class, () -> queue.take("k"));

      assertTrue(dropped.wasDropped() && dropped.detail().contains("STICKER"), dropped.detail());
      assertTrue(call("peek", "k").exits(0).contains("STICKER"));
      assertEquals(
          Outcome.REFUSED,
          assertThrows(CallFailedException.class, () -> queue.peek("k")).outcome());
    }
  }

  @Test
  void aClientWhoseOptionalFieldIsAnotherIsRefused() throws Exception {
    start(QUEUE + ON_A_STORE);
    try (Cluster cluster = Cluster.connect(address)) {
      assertThrows(IllegalArgumentException.class, () -> cluster.service(Other.Queue.class));
    }
  }
}
