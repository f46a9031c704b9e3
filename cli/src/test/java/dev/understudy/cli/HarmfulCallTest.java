package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that could end the process of a real node. */
@Order(0)
class HarmfulCallTest {
  private static final String SERVICE =
      """
      import dev.understudy.api.*;
      import java.lang.invoke.*;
      import java.util.function.*;
      interface Deeds { @Read int act(@Key String how) throws Exception; }
      public class Impl implements Deeds {
        static final java.util.List<byte[]> KEPT = new java.util.ArrayList<>();
        public Impl(Store store) {}
        private int same(int number) { return number; }
        public int act(String how) throws Exception {
          switch (how) {
            case "thread" -> {
              class Failing {
                static void run() throws Exception {
                  Thread helper = new Thread(() -> Integer.parseInt("twelve"));
                  helper.start();
                  helper.join();
                }
              }
              Failing.run();
            }
            case "reference" -> ((IntConsumer) System::exit).accept(3);
            case "bound" -> ((IntConsumer) Runtime.getRuntime()::exit).accept(3);
            case "halt" -> Runtime.getRuntime().halt(3);
            case "reflection" -> System.class.getMethod("exit", int.class).invoke(null, 3);
            case "handle" -> MethodHandleProxies.asInterfaceInstance(IntConsumer.class, MethodHandles.lookup()
                .findStatic(System.class, "exit", MethodType.methodType(void.class, int.class))).accept(3);
            case "unreflected" -> MethodHandleProxies.asInterfaceInstance(IntConsumer.class, MethodHandles.lookup()
                .unreflect(Runtime.class.getMethod("halt", int.class)).bindTo(Runtime.getRuntime())).accept(3);
            case "private" -> { return (int) Impl.class.getDeclaredMethod("same", int.class).invoke(this, 2); }
            case "speechless" -> throw new AssertionError() {
              @Override public String getMessage() { throw new IllegalStateException(); }
            };
            case "hoard" -> { for (int i = 0; i < 300; i++) KEPT.add(new byte[100_000]); }
            case "kept" -> { return KEPT.size(); }
            case "split" -> { return java.util.regex.Pattern.compile(",").split("a,".repeat(20_000_000)).length; }
            case "tokens" -> { return java.util.Collections.list(new java.util.StringTokenizer("a ".repeat(20_000_000))).size(); }
            case "copies" -> { return java.util.Collections.nCopies(1 << 30, 1).stream().map(String::valueOf).filter(java.util.Objects::nonNull).toList().size(); }
            default -> {}
          }
          return 1;
        }
      }
      """;

  @TempDir private Path scratch;

  private String address = "";

  @BeforeEach
  void start() throws Exception {
    Path file = Files.writeString(scratch.resolve("Impl.java"), SERVICE);
    Path classes = scratch.resolve("classes");
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-d", classes.toString(), file.toString()));
    address =
        Run.start(
                scratch,
                "cluster",
                "up",
                "--dir=" + scratch.resolve("cluster"),
                "--nodes=1",
                "--replicas=1",
                "--managers=1",
                "--partitions=1",
                "--small",
                "--jvm=-Djava.io.tmpdir=" + Files.createDirectory(scratch.resolve("user=ann")),
                "--service=Impl",
                "--classpath=" + classes)
            .exits(0);
  }

  @AfterEach
  void stop() throws Exception {
    Run.start(scratch, "cluster", "down", "--dir=" + scratch.resolve("cluster")).exits(0);
  }

  private Run act(String how) throws IOException {
    return Run.start(scratch, "call", "--cluster", address, "act", how);
  }

  @Test
  void aThreadOfTheServiceFailsAlone() throws Exception {
    assertEquals("1", act("thread").exits(0));
    assertEquals("1", act("nothing").exits(0));
  }

  @Test
  void aCacheInAStaticFieldDoesNotFillTheHeap() throws Exception {
    for (int megabytes = 0; megabytes < 600; megabytes += 30) {
      act("hoard").exits(0);
    }
  }

  @Test
  void norDoesThatOfAServiceWithThreads() throws Exception {
    act("thread").exits(0);
    aCacheInAStaticFieldDoesNotFillTheHeap();
  }

  @Test
  void aStoppedCallCostsEvenAServiceWithThreadsItsStaticFields() throws Exception {
    act("thread").exits(0);
    act("hoard").exits(0);
    assertEquals("300", act("kept").exits(0));

    act("copies").refuses(1, "CallDropped");

    assertEquals("0", act("kept").exits(0));
  }

  @Test
  void callsThatFillTheHeapWithinTheJdkFailAlone() throws Exception {
    for (String how : new String[] {"split", "tokens", "copies"}) {
      act(how).refuses(1, "CallDropped");
    }
    // Since Java 21 the JVM warns of an agent that it was not told to expect.
    String log = Files.readString(scratch.resolve("cluster/logs/node-0.log"));
    assertFalse(log.contains("agent"), log);
    assertEquals("1", act("nothing").exits(0));
  }

  @Test
  void anErrorThatCannotDescribeItselfFailsOnlyItsCall() throws Exception {
    act("speechless").refuses(1, "threw Impl$1");
    assertEquals("1", act("nothing").exits(0));
  }

  @Test
  void everyWayToExitFailsOnlyItsCall() throws Exception {
    for (String how :
        new String[] {"reference", "bound", "halt", "reflection", "handle", "unreflected"}) {
      act(how).refuses(1, "a service may not");
    }
    assertEquals("2", act("private").exits(0));
    assertEquals("1", act("nothing").exits(0));
  }
}
