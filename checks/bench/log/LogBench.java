import dev.understudy.env.Address;
import dev.understudy.log.LogSettings;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.log.SharedLog;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The shared log alone on a real disk: syncs, appends, recovery and replay. */
public final class LogBench implements NodeLog.Listener {
  private static final int PARTITIONS = 225;
  private static final int IN_FLIGHT = 2048;
  private static final long SECOND = 1_000_000_000;

  private final RealEnvironment env;
  private final NodeLog log;
  private final Write write = new Write(1, 1, 1, 0, new byte[200]);
  private final long[] durable = new long[PARTITIONS];
  private final Histogram stalls = new Histogram(3);
  private boolean checkpointing = true;
  private boolean running = true;
  private long saved;
  private long largestBytes;

  private LogBench(Path directory) {
    env =
        RealEnvironment.start(
            RuntimeOptions.server(
                "bench", new Address("127.0.0.1", 0), directory, Security.LOOPBACK));
    CompletableFuture<NodeLog> opened = new CompletableFuture<>();
    env.execute(
        () -> SharedLog.open(env, 0, LogSettings.DEFAULTS, Observer.NONE, opened::complete));
    log = opened.join();
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    timeSyncs(directory.resolve("growing"), false);
    timeSyncs(directory.resolve("filled"), true);
    new LogBench(directory.resolve("node")).append();
    long start = System.nanoTime();
    LogBench reopened = new LogBench(directory.resolve("node"));
    System.out.printf(
        "recovery of %d MB: %.2f s%n", reopened.log.sizeBytes() >> 20, secondsSince(start));
    reopened.replay(1);
    reopened.replay(PARTITIONS);
  }

  private static void timeSyncs(Path path, boolean filled) throws IOException {
    Histogram times = new Histogram(3);
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (int page = 0; filled && page < 3000; page++) {
        file.write(ByteBuffer.allocate(4096));
      }
      file.force(true);
      for (long page = 0; page < 3000; page++) {
        long start = System.nanoTime();
        file.write(ByteBuffer.allocate(4096), page * 4096);
        file.force(false);
        times.recordValue(System.nanoTime() - start);
      }
    }
    Files.delete(path);
    print("4 KB and fdatasync, " + path.getFileName() + " file", times);
  }

  private void append() throws InterruptedException {
    env.execute(
        () -> {
          log.listen(this);
          add(IN_FLIGHT);
          sample();
        });
    Thread.sleep(5000);
    long[] before = env.call(this::counters).join();
    env.execute(stalls::reset);
    Thread.sleep(10_000);
    long[] after = env.call(this::counters).join();
    long entries = after[0] - before[0];
    System.out.printf(
        "%d entries/s, %d ns of the loop for each; the log stayed under %d MB%n",
        entries / 10, (after[1] - before[1]) / entries, largestBytes >> 20);
    env.call(() -> print("age of the oldest unsynced entry", stalls)).join();
    env.execute(() -> checkpointing = false);
    while (env.call(log::sizeBytes).join() < LogSettings.DEFAULTS.limitBytes() * 3 / 4) {
      Thread.sleep(10);
    }
    env.execute(() -> running = false);
    Thread.sleep(500);
    env.close();
  }

  private long[] counters() {
    return new long[] {saved, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()};
  }

  private void sample() {
    stalls.recordValue(log.stalledNanos());
    largestBytes = Math.max(largestBytes, log.sizeBytes());
    env.schedule(SECOND / 1000, this::sample);
  }

  private void add(long count) {
    for (long i = 0; running && i < count; i++) {
      PartitionLog partition = log.partition(env.random().nextInt(PARTITIONS));
      partition.append(new Entry(1, partition.lastIndex() + 1, 0, 0, write));
    }
  }

  @Override
  public void onDurable(int number) {
    PartitionLog partition = log.partition(number);
    long more = partition.durableIndex() - durable[number];
    durable[number] += more;
    saved += more;
    partition.uncacheThrough(durable[number]);
    add(more);
  }

  @Override
  public void onCheckpointWanted(int number) {
    if (checkpointing) {
      log.partition(number).checkpointed(durable[number]);
    }
  }

  @Override
  public void onDamaged(int number) {
    throw new IllegalStateException("partition " + number + " is damaged");
  }

  private void replay(int partitions) {
    long start = System.nanoTime();
    AtomicLong entries = new AtomicLong();
    CompletableFuture<?>[] ends =
        IntStream.range(0, partitions)
            .mapToObj(
                number -> {
                  CompletableFuture<Void> end = new CompletableFuture<>();
                  env.execute(
                      () -> {
                        PartitionLog partition = log.partition(number);
                        readFrom(partition, partition.baseIndex() + 1, entries, end);
                      });
                  return end;
                })
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(ends).join();
    System.out.printf(
        "replay of %d partitions, %d entries: %.2f s%n",
        partitions, entries.get(), secondsSince(start));
  }

  private static void readFrom(
      PartitionLog partition, long index, AtomicLong entries, CompletableFuture<Void> end) {
    if (index > partition.lastIndex()) {
      end.complete(null);
      return;
    }
    partition.read(
        index,
        256 << 10,
        read -> {
          entries.addAndGet(read.size());
          readFrom(partition, index + read.size(), entries, end);
        });
  }

  private static Histogram print(String what, Histogram nanos) {
    System.out.printf(
        "%s: p50 %.2f ms, p99 %.2f ms, longest %.1f ms%n",
        what,
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6,
        nanos.getMaxValue() / 1e6);
    return nanos;
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
