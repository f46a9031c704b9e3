package dev.understudy.workload.load;

import dev.understudy.workload.scenario.Spelling;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Draws operations by weight. */
final class Mix {
  private final String[] operations;
  private final double[] cumulative;

  /** No weights means the workload's own. */
  Mix(Map<String, Double> weights, Workload workload) {
    Map<String, Double> known = new TreeMap<>(workload.mix());
    Map<String, Double> sorted = weights.isEmpty() ? known : new TreeMap<>(weights);
    operations = sorted.keySet().toArray(String[]::new);
    for (String operation : operations) {
      if (!known.containsKey(operation)) {
        throw Spelling.unknown("operation in the mix", operation, known.keySet());
      }
    }
    cumulative = sorted.values().stream().mapToDouble(weight -> weight).toArray();
    for (int i = 1; i < cumulative.length; i++) {
      cumulative[i] += cumulative[i - 1];
    }
  }

  String draw(RandomGenerator random) {
    double point = random.nextDouble() * cumulative[cumulative.length - 1];
    int chosen = 0;
    while (chosen < cumulative.length - 1 && cumulative[chosen] <= point) {
      chosen++;
    }
    return operations[chosen];
  }
}
