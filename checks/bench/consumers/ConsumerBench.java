import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Posts to uneven keys while three consumers read, and checks that each key's events are in order. */
public final class ConsumerBench {
  private static final int USERS = 300_000;
  private static final double ZIPF = 0.8;
  private static final int OPEN_CALLS = 2048;
  private static final int MOST_CALLS = 20_000_000;
  private static final long WARM_UP_NANOS = 12_000_000_000L;
  private static final String TEXT = "x".repeat(100);

  private static final long[] answeredNanos = new long[MOST_CALLS];
  private static final long[] handledNanos = new long[MOST_CALLS];
  private static final AtomicLongArray lastNumbers = new AtomicLongArray(USERS);
  private static final AtomicInteger handled = new AtomicInteger();
  private static final AtomicInteger repeats = new AtomicInteger();

  /** The way, the cluster, the gateway's port, the rate, the seconds, and the nodes' pids. */
  public static void main(String[] arguments) throws Exception {
    String way = arguments[0];
    long rate = Long.parseLong(arguments[3]);
    long nanos = Duration.ofSeconds(Long.parseLong(arguments[4])).toNanos();
    List<String> nodes = List.of(arguments).subList(5, arguments.length);
    for (int i = 0; i < 3; i++) {
      if (way.equals("java")) {
        Cluster.connect(arguments[1])
            .events(Chat.Posted.class)
            .consume("bench", 2, it -> onEvent(it.key(), it.value().number(), it.value().call()));
      } else if (way.equals("gateway")) {
        RedisConsumer consumer = new RedisConsumer(Integer.parseInt(arguments[2]));
        new Thread(consumer::run).start();
      }
    }

    Remote<Chat> chat = Cluster.connect(arguments[1]).service(Chat.class);
    SplittableRandom random = new SplittableRandom();
    Semaphore room = new Semaphore(OPEN_CALLS);
    long startNanos = System.nanoTime();
    int first = 0;
    int calls = 0;
    long busyBefore = 0;
    for (long now = 0; now < WARM_UP_NANOS + nanos; now = System.nanoTime() - startNanos) {
      if (first == 0 && now >= WARM_UP_NANOS) {
        first = calls;
        busyBefore = busyNanos(nodes);
      }
      if (rate > 0) {
        LockSupport.parkNanos(calls * 1_000_000_000L / rate - now);
      }
      room.acquire();
      int call = calls++;
      String user = "u" + (int) (USERS * Math.pow(random.nextDouble(), 1 / (1 - ZIPF)));
      chat.async(each -> each.post(user, call, TEXT))
          .thenRun(
              () -> {
                answeredNanos[call] = System.nanoTime();
                room.release();
              })
          .exceptionally(ConsumerBench::fail);
    }
    room.acquire(OPEN_CALLS);
    long endNanos = System.nanoTime();
    while (!way.equals("none") && handled.get() < calls) {
      if (System.nanoTime() - endNanos > 120_000_000_000L) {
        fail(new AssertionError(calls - handled.get() + " events have not come"));
      }
      Thread.sleep(1);
    }
    long behindMillis = (System.nanoTime() - endNanos) / 1_000_000;
    System.out.printf(
        "%.0f writes/s, %.1f us of the nodes for each",
        (calls - first) * 1e9 / nanos, (busyNanos(nodes) - busyBefore) / 1e3 / (calls - first));
    long[] waits =
        IntStream.range(first, calls).mapToLong(at -> handledNanos[at] - answeredNanos[at]).toArray();
    Arrays.sort(waits);
    System.out.println(
        way.equals("none")
            ? ""
            : "; events after %.1f/%.1f/%.0f ms, done %d ms after the last write, %d repeats"
                .formatted(
                    waits[waits.length / 2] / 1e6,
                    waits[waits.length / 100 * 99] / 1e6,
                    waits[waits.length - 1] / 1e6,
                    behindMillis,
                    repeats.get()));
    System.exit(0);
  }

  private static void onEvent(String user, long number, int call) {
    long last = lastNumbers.getAndAccumulate(Integer.parseInt(user.substring(1)), number, Math::max);
    if (number > last + 1) {
      fail(new AssertionError(user + " has got " + number + " after " + last));
    } else if (number <= last) {
      repeats.incrementAndGet();
    } else {
      handledNanos[call] = System.nanoTime();
      handled.incrementAndGet();
    }
  }

  private static long busyNanos(List<String> pids) {
    return pids.stream()
        .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
        .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  private static Void fail(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
    return null;
  }

  /** The manual's loop, on a plain socket. No text of the benchmark has a line break. */
  private static final class RedisConsumer {
    private final Socket socket;
    private final BufferedReader in;

    RedisConsumer(int port) throws IOException {
      socket = new Socket("127.0.0.1", port);
      socket.setTcpNoDelay(true);
      in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8), 1 << 16);
      ask("XGROUP CREATE feed bench 0");
    }

    void run() {
      try {
        while (true) {
          // The stream's name, and then for each entry its id and four pairs.
          List<String> words = ask("XREADGROUP GROUP bench one COUNT 1000 BLOCK 0 STREAMS feed >");
          StringBuilder ack = new StringBuilder("XACK feed bench");
          for (int at = 1; at < words.size(); at += 9) {
            onEvent(
                words.get(at + 2),
                Long.parseLong(words.get(at + 4)),
                Integer.parseInt(words.get(at + 6)));
            ack.append(' ').append(words.get(at));
          }
          ask(ack.toString());
        }
      } catch (IOException | RuntimeException failure) {
        fail(failure);
      }
    }

    private List<String> ask(String command) throws IOException {
      String[] words = command.split(" ");
      StringBuilder out = new StringBuilder("*" + words.length + "\r\n");
      for (String word : words) {
        out.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      }
      socket.getOutputStream().write(out.toString().getBytes(UTF_8));
      List<String> leaves = new ArrayList<>();
      for (int left = 1; left > 0; left--) {
        String line = in.readLine();
        if (line.startsWith("*")) {
          left += Integer.parseInt(line.substring(1));
        } else {
          leaves.add(line.startsWith("$") ? in.readLine() : line.substring(1));
        }
      }
      return leaves;
    }
  }
}
