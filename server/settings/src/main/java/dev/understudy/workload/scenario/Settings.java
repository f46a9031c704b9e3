package dev.understudy.workload.scenario;

import java.util.Map;

/**
 * The {@code [settings]} table: where a run departs from the product's defaults. The defaults stay
 * with the code that uses them, so each getter takes one. Times are in nanoseconds, sizes in bytes.
 */
public record Settings(Map<String, Object> values) {
  public static boolean exists(String key) {
    return ScenarioKeys.SETTINGS.containsKey(key);
  }

  /** Whether real servers take that setting. The others steer the emulator. */
  public static boolean isForServers(String key) {
    return ScenarioKeys.SERVER_SETTINGS.containsKey(key);
  }

  public long number(String key, long otherwise) {
    return (Long) values.getOrDefault(key, otherwise);
  }

  public int count(String key, int otherwise) {
    return Math.toIntExact(number(key, otherwise));
  }

  public double share(String key, double otherwise) {
    return (Double) values.getOrDefault(key, otherwise);
  }

  public boolean flag(String key, boolean otherwise) {
    return (Boolean) values.getOrDefault(key, otherwise);
  }

  public String text(String key, String otherwise) {
    return (String) values.getOrDefault(key, otherwise);
  }
}
