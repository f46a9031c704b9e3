package dev.understudy.simulation;

import dev.understudy.workload.scenario.Scenario;
import java.nio.file.Path;

/** Scenarios as exploration once drew them, so that a test stays the same when the draw changes. */
final class Drawn {
  private Drawn() {}

  static Scenario by(long seed) {
    return Scenario.read(Path.of("src/test/resources/drawn", seed + ".toml"));
  }
}
