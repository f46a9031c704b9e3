package dev.understudy.runtime;

import static dev.understudy.runtime.Loops.next;
import static dev.understudy.runtime.Loops.on;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoopTest {
  @AutoClose private final Loops loops = new Loops();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @Test
  void endOfTurnTasksFollowReadyWorkInOrder() throws Exception {
    RealEnvironment env = loops.start((Address) null);
    on(
        env,
        () -> {
          env.atEndOfTurn(
              () -> {
                events.add("first");
                env.atEndOfTurn(() -> events.add("added"));
              });
          env.atEndOfTurn(() -> events.add("second"));
          env.execute(() -> events.add("ready"));
          env.schedule(1, () -> events.add("cancelled")).cancel();
          env.schedule(50_000_000, () -> env.offload(() -> "worker " + env.inLoop(), events::add));
        });
    for (String expected : List.of("ready", "first", "second", "added", "worker false")) {
      assertEquals(expected, next(events));
    }
  }

  @Test
  void aLoopThatSpinsStillRunsItsWorkAndThenSleeps() throws Exception {
    RealEnvironment env = loops.start((Address) null);
    env.setSpin(100_000_000);
    on(env, () -> env.atEndOfTurn(() -> env.schedule(1_000_000, () -> events.add("timer"))));
    assertEquals("timer", next(events));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Thread.sleep(200);
    long before = env.call(threads::getCurrentThreadCpuTime).join();
    Thread.sleep(200);
    assertTrue(env.call(threads::getCurrentThreadCpuTime).join() - before < 20_000_000);
  }

  @Test
  void anEscapedErrorIsFatalAndNothingRunsAfterIt() throws Exception {
    RealEnvironment env = loops.start((Address) null);
    env.execute(
        () -> {
          env.atEndOfTurn(() -> events.add("ran"));
          throw new AssertionError("broken invariant");
        });
    assertEquals("broken invariant", next(loops.fatal).getMessage());
    assertNull(events.poll(100, TimeUnit.MILLISECONDS));
  }

  @Test
  void filesSurviveARestartAndTheDirectoryHasOneUser(@TempDir Path directory) throws Exception {
    RuntimeOptions options = loops.options(null, directory.resolve("new/data"), Security.LOOPBACK);
    RealEnvironment first = loops.start(options);
    assertThrows(SetupException.class, () -> loops.start(options));
    Completion note = failure -> events.add(failure == null ? "done" : "failed");
    on(
        first,
        () -> {
          DiskFile file = first.disk().open("a", Lane.LOG);
          file.writeAndSync(2, "hello!".getBytes(UTF_8), 5, note);
          first.disk().rename("a", "b", Lane.LOG, note);
          first.disk().rename("absent", "c", Lane.LOG, note);
          first.disk().syncDirectory(Lane.LOG, note);
          file.read(3, 100, bytes -> events.add(new String(bytes, UTF_8)), note::onComplete);
        });
    for (String expected : List.of("done", "done", "failed", "done", "ello")) {
      assertEquals(expected, next(events));
    }
    first.close();
    assertEquals(Map.of("b", 7L), loops.start(options).disk().filesAtStart());
  }
}
