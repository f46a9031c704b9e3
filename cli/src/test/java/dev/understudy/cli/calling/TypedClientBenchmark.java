package dev.understudy.cli.calling;

import dev.understudy.inbox.Inbox;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Appends through the typed client, for comparison with the gateway. Its arguments are the
 * cluster's address, {@code async} or {@code blocking}, and the number of open calls or of threads.
 */
final class TypedClientBenchmark {
  private static final String BODY = "m".repeat(200);
  private static final int USERS = 45_000;
  private static final int SECONDS = 8;

  private final Remote<Inbox> inbox;
  private final LongAdder done = new LongAdder();

  private TypedClientBenchmark(Remote<Inbox> inbox) {
    this.inbox = inbox;
  }

  public static void main(String[] arguments) throws InterruptedException {
    TypedClientBenchmark run =
        new TypedClientBenchmark(Cluster.connect(arguments[0]).service(Inbox.class));
    for (int i = Integer.parseInt(arguments[2]); i > 0; i--) {
      if (arguments[1].equals("async")) {
        run.appendAsync();
      } else {
        new Thread(run::appendBlocking).start();
      }
    }
    TimeUnit.SECONDS.sleep(SECONDS);
    long before = run.done.sum();
    long cpuBefore = cpuNanos();
    TimeUnit.SECONDS.sleep(SECONDS);
    long writes = run.done.sum() - before;
    System.out.printf(
        "%d writes/s, %d ns of this process's CPU a write%n",
        writes / SECONDS, (cpuNanos() - cpuBefore) / writes);
    System.exit(0);
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static String user() {
    return "u" + java.util.concurrent.ThreadLocalRandom.current().nextInt(USERS);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure ends its chain, and lowers the figure.
  private void appendAsync() {
    inbox
        .async(each -> each.append(user(), BODY))
        .thenRun(
            () -> {
              done.increment();
              appendAsync();
            });
  }

  private void appendBlocking() {
    while (true) {
      inbox.blocking().append(user(), BODY);
      done.increment();
    }
  }
}
