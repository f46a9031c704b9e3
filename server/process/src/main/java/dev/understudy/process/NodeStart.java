package dev.understudy.process;

import dev.understudy.process.options.TuningOptions;
import dev.understudy.workload.scenario.Settings;
import java.util.Map;
import java.util.TreeMap;

/** How a node was started. */
public record NodeStart(String service, Settings settings) {
  private static final String SERVICE = "service";

  /** A line for each, with times and sizes as plain numbers. */
  public String toText() {
    StringBuilder text = new StringBuilder(SERVICE + "=" + service);
    settings
        .values()
        .forEach((key, value) -> text.append('\n').append(key).append('=').append(value));
    return text.toString();
  }

  public static NodeStart fromText(String text) {
    Map<String, Object> values = new TreeMap<>();
    text.lines()
        .map(line -> line.split("=", 2))
        .forEach(pair -> values.put(pair[0], TuningOptions.typed(pair[1])));
    return new NodeStart(String.valueOf(values.remove(SERVICE)), new Settings(values));
  }
}
