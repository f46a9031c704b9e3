package dev.understudy.workload.scenario;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A whole run, as a scenario file describes it. Times are in nanoseconds. Those of bursts and
 * faults count from the end of the warm-up.
 *
 * @param expect upper limits on numbers in the report, by name
 */
public record Scenario(
    Fleet fleet,
    Traffic workload,
    Settings settings,
    List<Burst> bursts,
    List<Fault> faults,
    Map<String, Double> expect) {

  /** Reads a file, or throws {@link ScenarioException} with the line and the cause. */
  public static Scenario read(Path file) {
    throw new UnsupportedOperationException();
  }

  /** Reads TOML. The empty text gives the defaults. */
  public static Scenario parse(String toml) {
    throw new UnsupportedOperationException();
  }

  /** The text that {@link #parse} turns into an equal scenario. */
  public String toToml() {
    throw new UnsupportedOperationException();
  }

  /**
   * Changes one key, checked as in a file: {@code with("fleet.nodes", 5)}, {@code
   * with("workload.duration", "3s")}. A time may also be a {@link Duration}. Null gives the
   * default.
   */
  public Scenario with(String key, @Nullable Object value) {
    throw new UnsupportedOperationException();
  }

  public Scenario withFaults(List<Fault> others) {
    return new Scenario(fleet, workload, settings, bursts, List.copyOf(others), expect);
  }

  public Scenario withBursts(List<Burst> others) {
    return new Scenario(fleet, workload, settings, List.copyOf(others), faults, expect);
  }
}
