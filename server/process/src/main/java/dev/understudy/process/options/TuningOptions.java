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
  public static final String SETTINGS_TABLE = "settings.";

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

  private @Nullable Settings ofFile;

  public Settings settings() {
    // Most processes run on defaults, and are spared the memory of a TOML parser.
    if (file == null && changes.isEmpty()) {
      return new Settings(Map.of());
    }
    return applyTo(Scenario.parse("")).settings();
  }

  /** The file's settings outrank the scenario's, and {@code --set} outranks both. */
  public Scenario applyTo(Scenario scenario) {
    Map<String, Object> merged = new TreeMap<>(scenario.settings().values());
    merged.putAll(settingsOfFile().values());
    Scenario changed = scenario.withSettings(new Settings(merged));
    for (Map.Entry<String, String> change : changes.entrySet()) {
      changed = changed.with(withTable(change.getKey()), typed(change.getValue()));
    }
    return changed;
  }

  /** Those of {@code --set}, each with its table. */
  public List<String> keysSet() {
    return changes.keySet().stream().map(TuningOptions::withTable).toList();
  }

  /** Those of {@code --config}, each with its table. */
  public List<String> keysInFile() {
    return settingsOfFile().values().keySet().stream().map(TuningOptions::withTable).toList();
  }

  private static String withTable(String key) {
    return key.contains(".") ? key : SETTINGS_TABLE + key;
  }

  /** It is read once, since it may be a pipe, and exploration asks for every seed. */
  private synchronized Settings settingsOfFile() {
    if (ofFile == null) {
      ofFile = file == null ? new Settings(Map.of()) : Scenario.read(file).settings();
    }
    return ofFile;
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
