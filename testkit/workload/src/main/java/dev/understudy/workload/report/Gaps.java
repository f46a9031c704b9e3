package dev.understudy.workload.report;

import dev.understudy.workload.scenario.ReportNumbers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The numbers that count what a run did not check. Each must be 0, unless it is given a limit. */
final class Gaps {
  private record Gap(String name, String meaning) {
    long in(Function<String, @Nullable Double> numbers) {
      return Objects.requireNonNullElse(numbers.apply(name), 0.0).longValue();
    }
  }

  private static final List<Gap> ALL =
      List.of(
          new Gap(
              ReportNumbers.UNREAD_KEYS,
              "written keys were not read back at the end, so their writes may be lost"),
          new Gap(ReportNumbers.UNDECIDED_KEYS, "keys were only partly checked"),
          new Gap(
              ReportNumbers.UNFINISHED_ACTIONS,
              "actions of the application had not ended after 30 s"),
          new Gap(
              ReportNumbers.UNFIRED_FAULTS,
              "faults never happened, since the run ended before their time"));

  private Gaps() {}

  private static Stream<Gap> failing(
      Function<String, @Nullable Double> numbers, Set<String> limited) {
    return ALL.stream().filter(gap -> gap.in(numbers) > 0 && !limited.contains(gap.name));
  }

  static @Nullable String first(Function<String, @Nullable Double> numbers, Set<String> limited) {
    return failing(numbers, limited).map(Gap::name).findFirst().orElse(null);
  }

  static List<String> describe(
      Function<String, @Nullable Double> numbers,
      Set<String> limited,
      @Nullable String undecidedExample) {
    return failing(numbers, limited)
        .map(
            gap ->
                "incomplete: %s %s. If that is meant, give %s a limit in [expect]"
                        .formatted(gap.in(numbers), gap.meaning, gap.name)
                    + (undecidedExample != null && gap.name.equals(ReportNumbers.UNDECIDED_KEYS)
                        ? ". One is " + undecidedExample
                        : ""))
        .toList();
  }

  /** The limits that allow just these gaps. */
  static Map<String, Double> allowing(Function<String, @Nullable Double> numbers) {
    Map<String, Double> limits = new LinkedHashMap<>();
    failing(numbers, Set.of()).forEach(gap -> limits.put(gap.name, (double) gap.in(numbers)));
    return limits;
  }
}
