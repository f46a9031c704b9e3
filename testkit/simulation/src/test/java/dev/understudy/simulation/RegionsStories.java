package dev.understudy.simulation;

import dev.understudy.env.Environment;
import dev.understudy.service.BoundService;
import dev.understudy.workload.scenario.Scenario;

/** Stories of two clusters, which a subclass repeats with streams. */
abstract class RegionsStories {
  /** Says how partitions are replicated. */
  Scenario adapt(Scenario base) {
    return base;
  }

  final TwoRegions regions(long seed, int partitions, int factor) {
    return regions(seed, partitions, factor, TwoRegions.SERVICE, TwoRegions.scenario());
  }

  /** For a story in which each partition must have a log and a primary of its own. */
  final TwoRegions regionsApart(long seed, int partitions, Scenario base) {
    Scenario adapted = adapt(base);
    boolean hasStreams = adapted.settings().count("streams", 0) > 0;
    return new TwoRegions(
        seed,
        partitions,
        1,
        TwoRegions.SERVICE,
        hasStreams ? adapted.with("settings.streams", partitions) : adapted);
  }

  final TwoRegions regions(
      long seed, int partitions, int factor, BoundService service, Scenario base) {
    return new TwoRegions(seed, partitions, factor, service, adapt(base), Environment.BUILD_LEVEL);
  }
}
