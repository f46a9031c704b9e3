package dev.understudy.cli;

import dev.understudy.process.support.Json;
import dev.understudy.simulation.Result;
import dev.understudy.simulation.explore.Explorer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code sim --explore}, and its report. */
final class SimExploration {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,18})(?:\\.\\.([0-9]{1,18}))?");
  private static final int EXAMPLES = 5;

  @Option(names = "--explore", description = "Draw a fleet, settings and faults from each seed.")
  private boolean explore;

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "The seeds to explore, both included. Default: 1..100.")
  private @Nullable String seeds;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where failing scenarios are saved. Default: failures.")
  private Path directory = Path.of("failures");

  @Option(
      names = "--shrink",
      paramLabel = "N",
      description = "Shrink this many failures, of different kinds first. Default: 5.")
  private int shrink = 5;

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Take no more seeds after this many failed. Default: 100.")
  private int maxFailures = 100;

  private record Saved(
      long seed,
      String rule,
      String violation,
      boolean shrunk,
      int faults,
      String scenario,
      String replay) {}

  private record Summary(
      boolean ok,
      long seeds,
      long excusedLosses,
      long undecided,
      long unread,
      Map<Long, List<String>> excuses,
      List<Saved> failures,
      Map<String, Long> coverage,
      List<String> neverReached,
      double wallS) {}

  boolean isWanted() {
    if (seeds != null && !explore) {
      throw new IllegalArgumentException("--seeds goes with --explore; a single run takes --seed");
    }
    return explore;
  }

  /** The arguments are those that a replay needs too. */
  int run(Explorer explorer, List<String> arguments, boolean json) {
    Matcher range = RANGE.matcher(seeds == null ? "1..100" : seeds);
    long first = range.matches() ? Long.parseLong(range.group(1)) : -1;
    long last = first >= 0 && range.group(2) != null ? Long.parseLong(range.group(2)) : first;
    if (first < 0 || last < first || shrink < 0 || maxFailures < 1) {
      throw new IllegalArgumentException(
          "--seeds takes a range such as 1..1000, --shrink at least 0, and --max-failures at least 1");
    }
    long start = System.nanoTime();
    Explorer.Findings findings =
        explorer
            .shrink(shrink)
            .stopAfter(maxFailures)
            .progress(System.err::println)
            .onFailure(failure -> save(failure, arguments))
            .explore(first, last);
    List<Saved> failures = findings.failures().stream().map(each -> save(each, arguments)).toList();
    Map<String, Long> coverage = findings.coverage().counts();
    List<String> never =
        coverage.keySet().stream()
            .filter(branch -> coverage.getOrDefault(branch, 0L) == 0)
            .toList();
    Summary summary =
        new Summary(
            failures.isEmpty() && !explorer.hasJudgedNothing(findings),
            findings.seeds(),
            coverage.getOrDefault(Result.EXCUSED_LOSS, 0L),
            coverage.getOrDefault(Result.UNDECIDED, 0L),
            coverage.getOrDefault(Result.UNREAD, 0L),
            findings.excuses(),
            failures,
            coverage,
            never,
            Duration.ofNanos(System.nanoTime() - start).toMillis() / 1000.0);
    System.out.println(json ? Json.line(summary) : text(summary));
    return summary.ok() ? 0 : 1;
  }

  /** A shrunk scenario takes the place of the one that was drawn. */
  private Saved save(Explorer.Failure failure, List<String> arguments) {
    try {
      Path file = failure.save(directory);
      List<String> words =
          new ArrayList<>(
              List.of(
                  "bin/understudy", "sim", file.toString(), "--seed", "" + failure.replaySeed()));
      words.addAll(arguments);
      String replay = String.join(" ", words.stream().map(SimExploration::quoted).toList());
      Files.writeString(file, "# " + replay.replace('\n', ' ') + "\n" + Files.readString(file));
      return new Saved(
          failure.seed(),
          failure.rule(),
          failure.violation(),
          failure.shrunk(),
          failure.scenario().faults().size(),
          file.toString(),
          replay);
    } catch (IOException unsaved) {
      throw new UncheckedIOException(unsaved);
    }
  }

  private static String text(Summary summary) {
    StringBuilder text = new StringBuilder();
    summary
        .excuses()
        .forEach(
            (seed, all) ->
                all.forEach(each -> text.append("seed " + seed + " EXCUSED: " + each + "\n")));
    Map<String, List<Saved>> kinds = new LinkedHashMap<>();
    summary
        .failures()
        .forEach(
            failure ->
                kinds
                    .computeIfAbsent(Explorer.kind(failure.violation()), kind -> new ArrayList<>())
                    .add(failure));
    for (List<Saved> alike : kinds.values()) {
      Saved smallest =
          Collections.min(
              alike,
              Comparator.comparing((Saved failure) -> !failure.shrunk())
                  .thenComparing(Saved::faults));
      text.append(
          alike.size()
              + " like this, first seeds "
              + alike.stream().limit(EXAMPLES).map(Saved::seed).toList()
              + "\n");
      text.append("  " + smallest.violation() + "\n");
      text.append(
          "  "
              + (smallest.shrunk() ? "shrunk to " : "as drawn, ")
              + smallest.faults()
              + " faults: "
              + smallest.replay()
              + "\n");
    }
    text.append(
        "rare branches reached: "
            + (summary.coverage().size() - summary.neverReached().size())
            + " of "
            + summary.coverage().size()
            + "\n");
    if (summary.failures().isEmpty()) {
      summary.neverReached().forEach(branch -> text.append("  never: " + branch + "\n"));
    }
    if (!summary.ok() && summary.failures().isEmpty()) {
      text.append("FAILED: the application's check has not passed in any seed\n");
    }
    return text
        + "seeds: "
        + summary.seeds()
        + ", failures: "
        + summary.failures().size()
        + ", excused losses: "
        + summary.excusedLosses()
        + ", undecided: "
        + summary.undecided()
        + ", not all read back: "
        + summary.unread()
        + ", with excuses: "
        + summary.excuses().size()
        + ", in "
        + summary.wallS()
        + " s";
  }

  private static String quoted(String word) {
    return word.matches("[\\w./:=,-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
