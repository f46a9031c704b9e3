package dev.understudy.simulation.explore;

import dev.understudy.emulator.Coverage;
import dev.understudy.simulation.Result;
import dev.understudy.simulation.Simulation;
import dev.understudy.simulation.Subject;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds, each with a scenario of its own, and shrinks the first failures. */
public final class Explorer {
  private static final long PROGRESS_NANOS = 5_000_000_000L;

  private final Subject subject;
  private final @Nullable Scenario base;
  private int threads = Runtime.getRuntime().availableProcessors();
  private int maxFailures = 1000;
  private int maxShrunk = 5;
  private boolean isCrowded;
  private UnaryOperator<Scenario> adjustment = scenario -> scenario;
  private Consumer<String> progress = text -> {};
  private Consumer<Failure> onFailure = failure -> {};

  /**
   * A seed that failed, and the scenario and seed with which to replay it.
   *
   * @param shrunk false if the scenario is as it was drawn
   */
  public record Failure(
      long seed,
      String rule,
      String violation,
      Scenario scenario,
      long replaySeed,
      boolean shrunk,
      @Nullable String traceHash) {
    public static Failure asDrawn(Scenario scenario, long seed, Result result) {
      return new Failure(
          seed,
          result.firstRule(),
          result.firstViolation(),
          scenario,
          seed,
          false,
          SavedTrace.hashOf(result.report()));
    }

    /** Writes the scenario into a directory, and gives the file. */
    public Path save(Path directory) throws IOException {
      Files.createDirectories(directory);
      String comment =
          "# "
              + violation.replaceAll("\\p{Cntrl}", " ")
              + "\n"
              + SavedTrace.commentOn(replaySeed, traceHash)
              + "\n";
      return Files.writeString(
          directory.resolve("seed-" + seed + ".toml"), comment + scenario.toToml());
    }
  }

  /**
   * The failures are in order of seed.
   *
   * @param excuses by seed, what a run that has passed left unjudged
   */
  public record Findings(
      long seeds,
      List<Failure> failures,
      Coverage coverage,
      SortedMap<Long, List<String>> excuses) {}

  /** With a base scenario only the faults are drawn. */
  public Explorer(Subject subject, @Nullable Scenario base) {
    this.subject = subject;
    this.base = base;
  }

  public Explorer threads(int count) {
    threads = count;
    return this;
  }

  /** Takes no more seeds after this many have failed. */
  public Explorer stopAfter(int failures) {
    maxFailures = failures;
    return this;
  }

  /** Shrinks this many failures, of different kinds as far as there are any. */
  public Explorer shrink(int failures) {
    maxShrunk = failures;
    return this;
  }

  public Explorer progress(Consumer<String> listener) {
    progress = listener;
    return this;
  }

  /** Tells of each failure as soon as it is found, as it was drawn, from the thread that ran it. */
  public Explorer onFailure(Consumer<Failure> listener) {
    onFailure = listener;
    return this;
  }

  /** Whether it was to check an application, and has excused that in every seed. */
  public boolean hasJudgedNothing(Findings findings) {
    return subject.hasActors()
        && findings.failures().isEmpty()
        && findings.coverage().counts().getOrDefault(Result.CHECKED, 0L) == 0;
  }

  /** The scenario that a seed stands for. */
  public Scenario scenario(long seed) {
    Scenario drawn = isCrowded ? StreamDraw.crowded(draw(seed), seed) : draw(seed);
    return adjustment.apply(subject.hasActors() ? ClientKills.addTo(drawn, seed) : drawn);
  }

  private Scenario draw(long seed) {
    boolean mayBeSpecial = base == null && subject.isInbox();
    if (mayBeSpecial && OverloadDraw.isFor(seed)) {
      return OverloadDraw.draw(seed);
    } else if (mayBeSpecial && SpaceDraw.isFor(seed)) {
      return SpaceDraw.draw(seed);
    }
    return ScenarioDraw.draw(seed, base, subject.isInbox());
  }

  /** Gives each scenario so many partitions that it gets streams by default. */
  public Explorer crowded(boolean wanted) {
    isCrowded = wanted;
    return this;
  }

  /** Changes each scenario once it is drawn. */
  public Explorer adjust(UnaryOperator<Scenario> change) {
    adjustment = change;
    return this;
  }

  /** Explores the seeds from the first through the last. */
  public Findings explore(long first, long last) {
    Search search = new Search(first, last);
    ForkJoinPool pool = new ForkJoinPool(threads);
    try {
      IntStream.range(0, threads)
          .mapToObj(i -> pool.submit(search::work))
          .toList()
          .forEach(task -> task.join());
      Branches.all().forEach(branch -> search.coverage.count(branch, 0));
      Set<Long> chosen = toShrink(search.failed);
      List<Failure> failures =
          pool.submit(
                  () ->
                      search.failed.entrySet().stream().toList().parallelStream()
                          .map(failed -> failure(failed.getKey(), failed.getValue(), chosen))
                          .toList())
              .join();
      return new Findings(search.done, failures, search.coverage, search.excuses);
    } finally {
      pool.shutdownNow();
    }
  }

  private Set<Long> toShrink(TreeMap<Long, Result> failed) {
    Map<String, Long> firstOfKind = new LinkedHashMap<>();
    failed.forEach((seed, result) -> firstOfKind.putIfAbsent(kind(result.firstViolation()), seed));
    Set<Long> seeds = new LinkedHashSet<>(firstOfKind.values());
    seeds.addAll(failed.keySet());
    return Set.copyOf(seeds.stream().limit(maxShrunk).toList());
  }

  /**
   * The start of a violation without its numbers and users, which tends to be the same for the same
   * bug.
   */
  public static String kind(String violation) {
    String words = violation.replaceAll("\\b(u|[0-9a-f]*)[0-9][0-9a-f.]*\\b", "N");
    return words.substring(0, Math.min(words.length(), 90));
  }

  private Failure failure(long seed, Result result, Set<Long> toShrink) {
    if (!toShrink.contains(seed)) {
      return Failure.asDrawn(scenario(seed), seed, result);
    }
    progress.accept("shrinking seed " + seed);
    return shrunk(scenario(seed), seed, result);
  }

  /** Shrinks a scenario that failed with that seed and result. */
  public Failure shrunk(Scenario scenario, long seed, Result result) {
    if (result.firstRule().equals(Result.ENDLESS_CALL)) {
      // Each attempt would wait as long, and leave another thread behind.
      return Failure.asDrawn(scenario, seed, result);
    }
    Shrinker shrinker = new Shrinker(this::run, new Shrinker.Attempt(scenario, seed), result);
    shrinker.shrink();
    Shrinker.Attempt best = shrinker.best();
    return new Failure(
        seed,
        result.firstRule(),
        shrinker.result().firstViolation(),
        best.scenario(),
        best.seed(),
        true,
        SavedTrace.hashOf(shrinker.result().report()));
  }

  private Result run(Shrinker.Attempt attempt) {
    return new Simulation(attempt.scenario(), subject, attempt.seed()).runOrFail();
  }

  private final class Search {
    final TreeMap<Long, Result> failed = new TreeMap<>();
    final Coverage coverage = new Coverage();
    final SortedMap<Long, List<String>> excuses = new TreeMap<>();
    private final TreeSet<Long> running = new TreeSet<>();
    private final long last;
    private long next;
    private long done;
    private boolean hasLostAThread;
    private long reportedAt = System.nanoTime();

    Search(long first, long last) {
      next = first;
      this.last = last;
    }

    void work() {
      for (Long seed = take(); seed != null; seed = take()) {
        try {
          onResult(seed, run(new Shrinker.Attempt(scenario(seed), seed)));
        } catch (IllegalArgumentException | UncheckedIOException badInput) {
          throw badInput;
        } catch (RuntimeException | Error broken) {
          throw new IllegalStateException("seed " + seed + " could not be run", broken);
        }
      }
    }

    private synchronized @Nullable Long take() {
      if (next > last || failed.size() >= maxFailures || hasLostAThread) {
        return null;
      }
      running.add(next);
      return next++;
    }

    private synchronized void onResult(long seed, Result result) {
      done++;
      running.remove(seed);
      hasLostAThread |= result.firstRule().equals(Result.ENDLESS_CALL);
      coverage.addAll(result.coverage());
      if (!result.report().ok()) {
        failed.put(seed, result);
        onFailure.accept(Failure.asDrawn(scenario(seed), seed, result));
      } else if (!result.report().excuses().isEmpty()) {
        excuses.put(seed, result.report().excuses());
      }
      if (System.nanoTime() - reportedAt > PROGRESS_NANOS) {
        reportedAt = System.nanoTime();
        // Otherwise nobody could name a seed that never ends.
        String oldest = running.isEmpty() ? "" : "; the oldest that runs is " + running.first();
        progress.accept(done + " seeds, " + failed.size() + " failed" + oldest);
      }
    }
  }
}
