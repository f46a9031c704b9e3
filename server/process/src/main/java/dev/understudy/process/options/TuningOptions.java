package dev.understudy.process.options;

import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change timing, sizes and policies: the keys of a scenario's settings table. */
public final class TuningOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A TOML file whose [settings] table applies, such as a scenario.")
  private @Nullable Path file;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "One key of that table, such as lease=400ms.")
  private Map<String, String> changes = new TreeMap<>();

  public Settings settings() {
    // Most processes run on defaults, and are spared the memory of a TOML parser.
    if (file == null && changes.isEmpty()) {
      return new Settings(Map.of());
    }
    return applyTo(file == null ? Scenario.parse("") : Scenario.read(file)).settings();
  }

  public Scenario applyTo(Scenario scenario) {
    Scenario changed = scenario;
    for (Map.Entry<String, String> change : changes.entrySet()) {
      String key = change.getKey();
      changed = changed.with(key.contains(".") ? key : "settings." + key, typed(change.getValue()));
    }
    return changed;
  }

  /** A value as a scenario would hold it. */
  public static Object typed(String text) {
    if (text.matches("-?[0-9][0-9_]{0,17}")) {
      return Long.parseLong(text.replace("_", ""));
    }
    if (text.matches("[0-9]+\\.[0-9]+")) {
      return Double.parseDouble(text);
    }
    return text.equals("true") || text.equals("false") ? Boolean.valueOf(text) : text;
  }

  /** The same options, for a process that this one starts. */
  public List<String> arguments() {
    List<String> arguments = new ArrayList<>();
    if (file != null) {
      arguments.add("--config=" + file.toAbsolutePath());
    }
    changes.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
    return arguments;
  }
}
