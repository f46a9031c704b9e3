package dev.understudy.cli.calling;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.inbox.Inbox;
import dev.understudy.remote.Remote;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What the function that starts an asynchronous call may do with its result. */
@Execution(ExecutionMode.SAME_THREAD)
class AsyncFunctionTest {
  private static ServingCluster cluster;
  private static Remote<Inbox> inbox;

  private final AtomicLong count = new AtomicLong();

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    cluster = ServingCluster.start(directory);
    inbox = cluster.client().service(Inbox.class);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  private static long capped(Inbox service) {
    return Math.min(service.append("refused", "m"), 100);
  }

  private static void assertRefused(Function<Inbox, ?> function) {
    assertThrows(IllegalArgumentException.class, () -> inbox.async(function));
  }

  @Test
  void oneThatDependsOnTheResultIsRefusedBeforeAnythingIsSent() {
    Function<Inbox, Long> plain = each -> each.append("refused", "m");

    assertRefused(each -> Math.min(each.append("refused", "m"), 100L));
    assertRefused(each -> each.append("refused", "m") + 1);
    assertRefused(each -> each.append("refused", "m") / 100);
    assertRefused(each -> Math.max(0, each.unread("refused")));
    assertRefused(each -> each.delete("refused", 1) && count.get() > 0);
    assertRefused(each -> each.list("refused", 1) == null ? null : "some");
    assertRefused(AsyncFunctionTest::capped);
    assertRefused(plain.andThen(id -> Math.min(id, 100)));
    assertRefused(
        each -> {
          Object messages = each.list("refused", 1);
          return count.get() > 0 ? messages : null;
        });
    assertThrows(
        IllegalArgumentException.class,
        () -> inbox.asyncVoid(each -> count.set(each.append("refused", "m"))));

    assertEquals(0, inbox.blocking().unread("refused"));
  }

  @Test
  @SuppressWarnings("UnnecessaryMethodReference") // One class of function, with two bodies.
  void alsoOnAPathThatItsFirstRunDidNotTake() {
    Function<Inbox, Long> plain = each -> each.append("paths", "m");
    Function<Inbox, Long> spoilt = each -> Math.min(each.append("paths", "m"), 100);
    List<Function<Boolean, Function<Inbox, Long>>> forks =
        List.of(
            first -> each -> first ? each.append("paths", "m") : capped(each),
            first ->
                each -> first ? each.append("paths", "m") : Math.min(each.append("paths", "m"), 1),
            first -> (first ? plain : spoilt)::apply);
    for (var fork : forks) {
      assertEquals(count.incrementAndGet(), inbox.async(fork.apply(true)).join());
      assertRefused(fork.apply(false));
    }
  }

  private String next() {
    return "body " + count.incrementAndGet();
  }

  private long append(Inbox service) {
    return service.append("taken", next());
  }

  private Object reflect(Inbox service, boolean byHandle) {
    try {
      Method append = Inbox.class.getMethod("append", String.class, String.class);
      return byHandle
          ? MethodHandles.lookup().unreflect(append).invoke(service, "taken", next())
          : append.invoke(service, "taken", next());
    } catch (Throwable failed) {
      throw new IllegalStateException(failed);
    }
  }

  @Test
  void oneThatHandsItOnRunsOnceHoweverItIsWritten() {
    Function<Integer, Function<Inbox, Long>> curried = unused -> this::append;
    List<Function<Inbox, ?>> functions =
        List.of(
            each -> each.append("taken", next()),
            each -> each.append("taken", next() + inbox.blocking().append("other", "m")),
            each -> count.get() < 0 ? each.list("taken", 1) : each.append("taken", next()),
            each -> {
              long id = each.append("taken", next());
              Thread.onSpinWait();
              return id;
            },
            each -> {
              synchronized (this) {
                return append(each);
              }
            },
            this::append,
            each -> curried.apply(1).apply(each),
            each -> reflect(each, false),
            each -> reflect(each, true),
            new Function<Inbox, Long>() {
              @Override
              public Long apply(Inbox each) {
                return append(each);
              }
            });
    long id = 0;
    for (Function<Inbox, ?> function : functions) {
      assertEquals(++id, inbox.async(function).join());
      assertEquals(++id, inbox.async(function).join());
    }
    inbox.asyncVoid(each -> each.append("taken", next())).join();
    inbox.asyncVoid(this::append).join();

    assertEquals(id + 2, count.get());
    assertEquals("body " + count, inbox.blocking().list("taken", 1).get(0).body());
  }
}
