package dev.understudy.process;

import dev.understudy.env.Environment;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.workload.scenario.Settings;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The settings that a cluster is created with, which no later start can change. */
public record FixedSettings(Map<String, Integer> inForce) {
  public static final FixedSettings NONE = new FixedSettings(Map.of());
  private static final long CHECK_NANOS = 500_000_000;

  /** None until the cluster has been created. */
  public static FixedSettings of(Status status) {
    if (status.minCopies() == 0) {
      return NONE;
    }
    Map<String, Integer> fixed = new TreeMap<>();
    fixed.put("min_copies", status.minCopies());
    fixed.put("copysets", status.copysets());
    // Until the layout the count may still fall to 0, and any larger one means a stream for each.
    if (status.streams() < status.partitions()) {
      fixed.put("streams", status.streams());
    }
    return new FixedSettings(fixed);
  }

  /** Has a manager raise an alarm, once it knows its cluster, if it was started with others. */
  static void watch(Environment loop, ProcessRole manager, Settings given) {
    FixedSettings fixed = manager.fixedSettings();
    if (fixed.inForce.isEmpty()) {
      loop.schedule(CHECK_NANOS, () -> watch(loop, manager, given));
    } else if (!fixed.contradicting(given).inForce.isEmpty()) {
      loop.log(Environment.Level.ALARM, fixed.contradicting(given).complaint());
    }
  }

  /** Those for which the settings name another value. */
  public FixedSettings contradicting(Settings given) {
    Map<String, Integer> differing = new TreeMap<>(inForce);
    differing
        .entrySet()
        .removeIf(each -> given.count(each.getKey(), each.getValue()) == each.getValue());
    return new FixedSettings(differing);
  }

  public String complaint() {
    return inForce.entrySet().stream()
        .map(Object::toString)
        .collect(
            Collectors.joining(
                " and ",
                "the cluster was created with ",
                ", which cannot change, so the value that was given is NOT in force"));
  }
}
