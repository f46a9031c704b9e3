package dev.understudy.simulation.explore;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.simulation.Result;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Origin;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a failing scenario smaller while it still breaks the same rule.
 *
 * <p>Any change shifts every later event, so a smaller scenario may need another seed to hit the
 * same race. Each candidate therefore gets a few, tried side by side.
 */
final class Shrinker {
  private static final int SEEDS_PER_CANDIDATE = 4;
  private static final int MOST_RUNS = 600;

  /** No candidate is begun after this. */
  private static final long LONGEST_NANOS = 120 * SECOND;

  private final Function<Attempt, Result> run;
  private final String rule;
  private final long startedAt = System.nanoTime();
  private int runsLeft = MOST_RUNS;
  private Attempt best;
  private Result result;

  /** A scenario with the seed to run it with. */
  record Attempt(Scenario scenario, long seed) {}

  Shrinker(Function<Attempt, Result> run, Attempt failing, Result result) {
    this.run = run;
    this.result = result;
    best = failing;
    rule = result.firstRule();
  }

  Attempt best() {
    return best;
  }

  Result result() {
    return result;
  }

  void shrink() {
    Attempt before;
    do {
      before = best;
      cutAfterFailure();
      dropFaults();
      dropCalls();
      simplify();
      simplifyFaults();
    } while (!best.scenario().equals(before.scenario()) && !isSpent());
  }

  private boolean isSpent() {
    return runsLeft <= 0 || System.nanoTime() - startedAt > LONGEST_NANOS;
  }

  private void cutAfterFailure() {
    long seen = result.failedAtNanos();
    Scenario scenario = best.scenario();
    accept(
        scenario.withFaults(
            scenario.faults().stream().filter(fault -> fault.atNanos() <= seen).toList()));
    long seconds = Math.max(1, seen / SECOND + 1);
    if (seconds * SECOND < scenario.workload().durationNanos()) {
      change("workload.duration", Duration.ofSeconds(seconds));
    } else {
      change(
          "workload.duration",
          Duration.ofSeconds(Math.max(1, scenario.workload().durationNanos() / SECOND / 2)));
    }
  }

  private void dropFaults() {
    drop(Scenario::faults, Scenario::withFaults, Integer.MAX_VALUE);
  }

  /** There may be thousands, so a round ends at eighths, and the next goes on with what is left. */
  private void dropCalls() {
    Origin origin = best.scenario().origin();
    if (!origin.calls().isEmpty()) {
      change("workload.rate", 0);
      long seen = result.failedAtNanos();
      accept(
          best.scenario()
              .withOrigin(
                  origin.withCalls(
                      origin.calls().stream().filter(call -> call.atNanos() <= seen).toList())));
      drop(
          scenario -> scenario.origin().calls(),
          (scenario, calls) -> scenario.withOrigin(origin.withCalls(calls)),
          3);
    }
  }

  /** Halves first, then ever smaller runs, for so many sizes. */
  private <T> void drop(
      Function<Scenario, List<T>> items, BiFunction<Scenario, List<T>, Scenario> with, int sizes) {
    int size = Math.max(1, items.apply(best.scenario()).size() / 2);
    for (int tried = 0; size > 0 && tried < sizes; size /= 2, tried++) {
      for (int from = items.apply(best.scenario()).size() - size; from > -size; from -= size) {
        List<T> fewer = new ArrayList<>(items.apply(best.scenario()));
        fewer.subList(Math.max(0, from), Math.min(from + size, fewer.size())).clear();
        accept(with.apply(best.scenario(), fewer));
      }
    }
  }

  private void simplify() {
    accept(best.scenario().withBursts(List.of()));
    change("fleet.partitions", 1);
    change("fleet.loops", 1);
    change("workload.clients", 1);
    change("workload.users", Math.max(1, best.scenario().workload().users() / 10));
    if (best.scenario().workload().rate() > 10) {
      change("workload.rate", Math.max(10, (long) best.scenario().workload().rate() / 4));
    }
    if (best.scenario().fleet().nodes() > best.scenario().fleet().replicas()) {
      change("fleet.nodes", best.scenario().fleet().nodes() - 1);
    }
    for (String key :
        List.of(
            "fleet.ballast",
            "fleet.latency",
            "fleet.disk_sync",
            "fleet.managers",
            "workload.body_bytes",
            "workload.keep")) {
      change(key, null);
    }
    for (String key : new TreeSet<>(best.scenario().settings().values().keySet())) {
      // Without that rule, a failure could turn into one that no system can avoid.
      if (!key.equals("disk_faults")) {
        change("settings." + key, null);
      }
    }
  }

  private void simplifyFaults() {
    for (int i = 0; i < best.scenario().faults().size(); i++) {
      Fault fault = best.scenario().faults().get(i);
      if (fault.target().size() > 1) {
        for (Target target : fault.target()) {
          replace(i, fault.withTarget(List.of(target)));
        }
      }
      fault = best.scenario().faults().get(i);
      replace(
          i,
          fault.withTimes(
              rounded(fault.atNanos()),
              fault.forNanos() == Fault.NEVER ? Fault.NEVER : rounded(fault.forNanos())));
    }
  }

  private static long rounded(long nanos) {
    long tenth = SECOND / 10;
    return nanos < tenth ? nanos : (nanos + tenth / 2) / tenth * tenth;
  }

  private void replace(int index, Fault fault) {
    List<Fault> faults = new ArrayList<>(best.scenario().faults());
    faults.set(index, fault);
    accept(best.scenario().withFaults(faults));
  }

  private void change(String key, @Nullable Object value) {
    try {
      accept(best.scenario().with(key, value));
    } catch (IllegalArgumentException contradiction) {
      // The rest of the scenario needs that key as it is.
    }
  }

  private void accept(Scenario candidate) {
    if (candidate.equals(best.scenario()) || isSpent()) {
      return;
    }
    runsLeft -= SEEDS_PER_CANDIDATE;
    long seed = best.seed();
    LongStream.range(seed, seed + SEEDS_PER_CANDIDATE)
        .parallel()
        .mapToObj(each -> new Attempt(candidate, each))
        .map(attempt -> Map.entry(attempt, run.apply(attempt)))
        .filter(tried -> tried.getValue().firstRule().equals(rule))
        .findFirst()
        .ifPresent(
            found -> {
              best = found.getKey();
              result = found.getValue();
            });
  }
}
