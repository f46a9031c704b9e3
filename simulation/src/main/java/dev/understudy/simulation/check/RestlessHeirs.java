package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** With no new fault, the managers must not appoint the same heir again and again. */
final class RestlessHeirs {
  /** A witness, a copy or another manager may each be a reason to try once more. */
  private static final int MOST_APPOINTMENTS = 3;

  private final Verdicts verdicts;
  private final Map<Heir, Integer> appointments = new HashMap<>();
  private BooleanSupplier excused = () -> false;

  private record Heir(int partition, int node) {}

  RestlessHeirs(Verdicts verdicts) {
    this.verdicts = verdicts;
  }

  void excuseWhile(BooleanSupplier condition) {
    excused = condition;
  }

  void onConfigured(Config config) {
    int node = config.primary().node();
    if (node != NodeIds.NONE
        && config.member(node) == null
        && config.term() == config.version()
        && !excused.getAsBoolean()
        && appointments.merge(new Heir(config.partition(), node), 1, Integer::sum)
            > MOST_APPOINTMENTS) {
      verdicts.broken("R7", config.partition(), "an heir is appointed without end, in " + config);
    }
  }

  void onDisturbance() {
    appointments.clear();
  }
}
