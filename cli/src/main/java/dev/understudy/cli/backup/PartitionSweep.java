package dev.understudy.cli.backup;

import dev.understudy.cli.support.ProgressLine;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Does a job for every partition, a few at a time, and shows how far it has come. */
final class PartitionSweep {
  /** For the jobs that only ask each partition something. */
  static final int QUESTIONS_AT_ONCE = 16;

  private final int partitions;
  private final String unit;
  private final ProgressLine line = new ProgressLine();
  private final AtomicLong bytes = new AtomicLong();

  @FunctionalInterface
  interface Job<T> {
    T run(int partition) throws IOException;
  }

  PartitionSweep(int partitions) {
    this(partitions, "partitions");
  }

  /** For so many things of another kind. */
  PartitionSweep(int partitions, String unit) {
    this.unit = unit;
    this.partitions = partitions;
  }

  /** Counts bytes toward the progress that is shown. Any thread may call it. */
  void moved(long more) {
    bytes.addAndGet(more);
  }

  /** The results in the order of the partitions. The first failure is thrown at once. */
  <T> List<T> run(String activity, int atOnce, Job<T> job) {
    bytes.set(0);
    AtomicInteger next = new AtomicInteger();
    AtomicInteger done = new AtomicInteger();
    AtomicReferenceArray<T> results = new AtomicReferenceArray<>(partitions);
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Runnable worker =
        () -> {
          try {
            for (int at = next.getAndIncrement();
                at < partitions && !ended.isDone();
                at = next.getAndIncrement()) {
              results.set(at, job.run(at));
              if (done.incrementAndGet() == partitions) {
                ended.complete(true);
              }
            }
          } catch (IOException | RuntimeException | Error failure) {
            ended.completeExceptionally(failure);
          }
        };
    for (int thread = 0; thread < atOnce; thread++) {
      var unused = Waiting.inBackground(activity, Executors.callable(worker));
    }
    while (!ended.copy().completeOnTimeout(false, 250, TimeUnit.MILLISECONDS).join()) {
      String size = bytes.get() == 0 ? "" : ", " + bytes.get() / 1_000_000 + " MB";
      line.show("%s: %d of %d %s%s".formatted(activity, done.get(), partitions, unit, size));
    }
    List<T> all = new ArrayList<>();
    for (int at = 0; at < partitions; at++) {
      all.add(results.get(at));
    }
    return all;
  }
}
