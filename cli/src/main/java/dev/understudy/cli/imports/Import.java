package dev.understudy.cli.imports;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.imports.Ledger;
import dev.understudy.state.imports.Line;
import dev.understudy.state.imports.LineJob;
import dev.understudy.state.imports.Part;
import dev.understudy.state.imports.Survey;
import dev.understudy.state.machine.ListLineJobs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads all files to learn what they hold, and only then runs their lines, one file after another.
 */
public final class Import {
  /** The further it reads ahead, the more lines of one partition travel together. */
  private static final long READ_AHEAD_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 4);

  private static final long POLL_NANOS = 1_000_000;

  private final Partitions partitions;
  private final Ledger ledger;
  private final BitSet writtenTo = new BitSet();
  private final ProgressLine progress = new ProgressLine();
  private final List<Surveyed> files = new ArrayList<>();
  private final AtomicLong applied = new AtomicLong();
  private final AtomicLong earlier = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final AtomicLong heldBytes = new AtomicLong();
  private long lines;

  /**
   * What has become of the files' lines, without blank ones.
   *
   * @param applied those that have taken effect, in this command or before it
   * @param earlier those of them that this command found done
   * @param failed those that are bad, or whose calls threw or were dropped
   */
  public record Report(long lines, long applied, long earlier, long failed) {}

  private record Surveyed(WritesFile file, Survey.Plan plan) {}

  /**
   * What the user has said of the files.
   *
   * @param startsOver that all earlier imports are to be disregarded
   * @param areNew that lines are new writes, though other files had the same
   * @param retries that the calls which have failed are to run again
   * @param otherThan the names of imports whose notes are lost, and which had none of these lines
   */
  public record Wishes(
      boolean startsOver, boolean areNew, boolean retries, List<String> otherThan) {}

  /** Reads the files, names their bad lines, and writes nothing. */
  public Import(Partitions partitions, List<Path> paths, Wishes wishes) throws IOException {
    this.partitions = partitions;
    Schema schema = partitions.schema;
    LineParser parser = new LineParser(schema, partitions.count);
    List<WritesFile> given = new ArrayList<>();
    for (Path path : paths) {
      given.add(new WritesFile(path, parser));
    }
    partitions.requireLevel(Levels.FOURTH);
    // This refuses a standby, or a cluster that is being restored.
    var unused = partitions.end(0);
    ledger = readLedger();
    if (wishes.startsOver) {
      ledger.startOver();
    }
    // A heap service changes over as a whole, and any other with each node.
    long code = schema.usesStore() ? schema.lineage().current() : schema.version();
    long wallMillis = 0;
    for (WritesFile file : given) {
      // The dates tell an erasing line which files come after its own.
      wallMillis = Math.max(wallMillis + 1, partitions.clusterTime().toEpochMilli());
      Survey.Occasion occasion =
          new Survey.Occasion(wallMillis, code, wishes.areNew, wishes.retries);
      try {
        files.add(new Surveyed(file, survey(file, new Survey(ledger, occasion))));
      } catch (IllegalArgumentException refusal) {
        throw refused(file, refusal.getMessage());
      }
    }
    if (!wishes.startsOver) {
      requireNoForgottenImport(wishes.otherThan);
    }
  }

  private Ledger readLedger() {
    return partitions.await((then, fail) -> Ledger.read(partitions.primaries, then, fail));
  }

  private static IllegalArgumentException refused(WritesFile file, @Nullable String reason) {
    return new IllegalArgumentException(
        "%s: %s. Nothing was written.".formatted(file.path, reason));
  }

  private Survey.Plan survey(WritesFile file, Survey survey) throws IOException {
    file.read(
        Long.MAX_VALUE,
        chunk -> {
          for (WritesFile.BadLine bad : chunk.bad()) {
            name(file, bad.number(), bad.reason());
            survey.addBad(bad.number());
          }
          for (Line line : chunk.lines()) {
            survey.add(line);
            writtenTo.set(line.partition());
          }
          lines += chunk.lines().size() + chunk.bad().size();
          progress.show("reading the files: %,d lines".formatted(lines));
        });
    Survey.Plan plan = survey.finish();
    plan.failedEarlier().forEach(line -> name(file, line, LineJob.FAILED_EARLIER));
    return plan;
  }

  /**
   * The ledger's partition may have lost a note to a recovery or a restore, while others still have
   * that part's lines. They would know it again by its name, but not a file that was changed since.
   * The waiver names each such part, so that a command which is repeated waives no later loss.
   */
  private void requireNoForgottenImport(List<String> waived) {
    if (files.stream().allMatch(each -> each.plan.newParts().isEmpty())) {
      return;
    }
    Set<Long> begun = new HashSet<>();
    var unused =
        partitions.readAll(
            writtenTo.stream().boxed().toList(),
            new ListLineJobs(),
            bytes -> begun.addAll(ListLineJobs.ANSWER.fromBytes(bytes)));
    Set<Long> forgotten = new HashSet<>(begun);
    forgotten.removeAll(ledger.jobs());
    if (!forgotten.isEmpty()) {
      // Another command may have begun meanwhile.
      forgotten.removeAll(readLedger().jobs());
    }
    List<String> names = forgotten.stream().map(Long::toHexString).sorted().toList();
    for (Surveyed each : files) {
      if (!waived.containsAll(names)
          && !each.plan.newParts().stream().map(Part::job).allMatch(begun::contains)) {
        throw refused(
            each.file,
            "the cluster has lines of an import whose note was lost, so they may be this file's."
                + " First import that file again, exactly as it was then. If these are other"
                + " writes, use --other-than "
                + String.join(",", names));
      }
    }
  }

  private void name(WritesFile file, long line, String reason) {
    failed.incrementAndGet();
    System.err.println(file.path + ":" + line + ": " + Json.escaped(reason));
  }

  public Report report() {
    return new Report(lines, applied.get(), earlier.get(), failed.get());
  }

  /**
   * From then on, a command that does not start over goes on with this one. Returns false if
   * another import has begun since the files were read, so that this one's plans are void.
   */
  public boolean tryBegin() {
    return partitions.await((then, fail) -> ledger.notePlanned(partitions.primaries, then, fail));
  }

  public void run() throws IOException {
    for (Surveyed each : files) {
      for (Survey.Job job : each.plan.jobs()) {
        new Feeder(each.file).feed(job);
      }
    }
  }

  /** Gives one job its lines. It hears of them on the loop. */
  private final class Feeder implements LineJob.Listener {
    private final WritesFile file;
    private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();

    Feeder(WritesFile file) {
      this.file = file;
    }

    void feed(Survey.Job planned) throws IOException {
      LineJob job = new LineJob(partitions.env, partitions.primaries, planned, this);
      file.read(
          planned.lastLine(),
          chunk -> {
            List<Line> own =
                chunk.lines().stream().filter(line -> planned.runs(line.number())).toList();
            await(() -> heldBytes.get() < READ_AHEAD_BYTES);
            heldBytes.addAndGet(own.stream().mapToLong(Line::heapBytes).sum());
            partitions.env.execute(() -> job.add(own));
          });
      partitions.env.execute(job::endOfLines);
      await(outcome::isDone);
      outcome.join();
    }

    private void await(BooleanSupplier condition) {
      for (; !condition.getAsBoolean(); LockSupport.parkNanos(POLL_NANOS)) {
        var unused = outcome.getNow(false);
        showProgress();
      }
      showProgress();
    }

    private void showProgress() {
      long done = applied.get() + failed.get();
      progress.show(ProgressLine.bar(done, lines, "lines"));
    }

    @Override
    public void onApplied(Line line, boolean now) {
      applied.incrementAndGet();
      earlier.addAndGet(now ? 0 : 1);
      heldBytes.addAndGet(-line.heapBytes());
    }

    @Override
    public void onFailed(Line line, String reason) {
      name(file, line.number(), reason);
      heldBytes.addAndGet(-line.heapBytes());
    }

    @Override
    public void onFinished() {
      outcome.complete(true);
    }

    @Override
    public void onStopped(String reason) {
      outcome.completeExceptionally(new Failure(file.path + ": " + reason));
    }
  }
}
