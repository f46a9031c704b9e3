package dev.understudy.cli.calling;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An {@link Error} in one call must leave the client whole for all others. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallersErrorTest {
  private static ServingCluster cluster;

  public record Message(long id, String body, boolean read) {
    public Message {
      if (body.isEmpty()) {
        throw new AssertionError("empty");
      }
    }
  }

  public interface Inbox {
    @Write
    long append(@Key String user, String body);

    @Read
    List<Message> list(@Key String user, int limit);
  }

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    cluster = ServingCluster.start(directory);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void anErrorInAResultsConstructorFailsOnlyThatCall() throws IOException {
    try (Cluster client = Cluster.connect(cluster.address())) {
      Inbox inbox = client.service(Inbox.class).blocking();
      inbox.append("result", "");
      FutureTask<Throwable> caller =
          new FutureTask<>(() -> assertThrows(Throwable.class, () -> inbox.list("result", 1)));
      runAside(caller);
      assertEquals(2, inbox.append("result", "next"));
    }
  }

  @Test
  void aStackThatOverflowsAtAnyPointOfACallFailsOnlyThatCall() throws IOException {
    try (Cluster client = Cluster.connect(cluster.address())) {
      Remote<Inbox> inbox = client.service(Inbox.class);
      List<Runnable> calls =
          List.of(
              () -> inbox.blocking().list("stack", 1),
              () -> inbox.async(each -> each.list("stack", 1)).join(),
              client::newId);
      long appended = 0;
      for (Runnable call : calls) {
        call.run();
        runAside(new FutureTask<>(() -> tryFromTheDeepestFrameUp(call), true));
        assertEquals(++appended, inbox.blocking().append("stack", "m"));
      }
    }
  }

  /** Each frame has a little more room than the one before, until the call fits. */
  @SuppressWarnings("InfiniteRecursion")
  private static void tryFromTheDeepestFrameUp(Runnable call) {
    try {
      tryFromTheDeepestFrameUp(call);
    } catch (StackOverflowError full) {
      call.run();
    }
  }

  private static void runAside(FutureTask<?> task) {
    Thread thread = new Thread(null, task, "caller", 256 << 10);
    thread.setDaemon(true);
    thread.start();
    assertDoesNotThrow(() -> task.get());
  }
}
