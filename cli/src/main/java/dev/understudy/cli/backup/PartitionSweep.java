package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;

/** Does a job for every partition, a few at a time, and shows how far it has come. */
final class PartitionSweep {
  /** For the jobs that only ask each partition something. */
  static final int QUESTIONS_AT_ONCE = 16;

  private static final int ASKED_AT_ONCE = 256;

  private final int partitions;
  private final String unit;
  private final ProgressLine line = new ProgressLine();
  private final AtomicLong bytes = new AtomicLong();

  @FunctionalInterface
  interface Job<T> {
    T run(int partition) throws IOException;
  }

  /** Does one or more of the partitions, and says how many. 0 means that none is left. */
  @FunctionalInterface
  interface Step {
    int run() throws IOException;
  }

  /** Begins on a loop, and there gives either its answer or the reason why there is none. */
  @FunctionalInterface
  interface Question<T> {
    void ask(int partition, Consumer<T> then, Consumer<String> failed);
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
    AtomicInteger next = new AtomicInteger();
    AtomicReferenceArray<T> results = new AtomicReferenceArray<>(partitions);
    repeat(
        activity,
        atOnce,
        partitions,
        () -> {
          int at = next.getAndIncrement();
          if (at >= partitions) {
            return 0;
          }
          results.set(at, job.run(at));
          return 1;
        });
    return listOf(results);
  }

  /** The same for steps that choose their partitions themselves, until so many are done. */
  void repeat(String activity, int atOnce, int total, Step step) {
    bytes.set(0);
    AtomicInteger done = new AtomicInteger();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Runnable worker =
        () -> {
          try {
            for (int more = 1; more > 0 && !ended.isDone(); ) {
              more = step.run();
              if (done.addAndGet(more) == total) {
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
    await(activity, done, total, ended);
  }

  /** As {@link #run}, with hundreds under way at once, and no thread for any. */
  <T> List<T> ask(String activity, Executor loop, Question<T> question) {
    bytes.set(0);
    Asking<T> asking = new Asking<>(question);
    loop.execute(asking::askMore);
    await(activity, asking.done, partitions, asking.ended);
    return listOf(asking.answers);
  }

  private final class Asking<T> {
    final AtomicInteger done = new AtomicInteger();
    final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    final AtomicReferenceArray<T> answers = new AtomicReferenceArray<>(partitions);
    private final Question<T> question;
    private int asked;
    private boolean isAsking;

    Asking(Question<T> question) {
      this.question = question;
    }

    /** An answer may come at once. */
    void askMore() {
      if (isAsking) {
        return;
      }
      isAsking = true;
      while (asked < partitions && asked - done.get() < ASKED_AT_ONCE && !ended.isDone()) {
        int at = asked++;
        question.ask(
            at,
            answer -> {
              answers.set(at, answer);
              done.incrementAndGet();
              askMore();
            },
            reason -> ended.completeExceptionally(new Failure(reason)));
      }
      isAsking = false;
      if (done.get() == partitions) {
        ended.complete(true);
      }
    }
  }

  private void await(
      String activity, AtomicInteger done, int total, CompletableFuture<Boolean> ended) {
    while (!ended.copy().completeOnTimeout(false, 250, TimeUnit.MILLISECONDS).join()) {
      String size = bytes.get() == 0 ? "" : ", " + bytes.get() / 1_000_000 + " MB";
      line.show("%s: %d of %d %s%s".formatted(activity, done.get(), total, unit, size));
    }
  }

  private static <T> List<T> listOf(AtomicReferenceArray<T> results) {
    List<T> all = new ArrayList<>();
    for (int at = 0; at < results.length(); at++) {
      all.add(results.get(at));
    }
    return all;
  }
}
