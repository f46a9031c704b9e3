package dev.understudy.simulation;

import dev.understudy.protocol.Partitioning;
import dev.understudy.service.Schema;
import dev.understudy.simulation.check.Configurations;
import dev.understudy.workload.history.History;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Measures how the partitions that no fault reached fared meanwhile. */
final class Bystanders {
  private static final int DIGITS = 3;

  private Bystanders() {}

  /** The p99 of their writes in milliseconds, from the first send, or null if they had none. */
  static @Nullable Double writeP99(
      History history, Schema schema, Configurations configurations, long from, long to) {
    Histogram micros = new Histogram(DIGITS);
    history
        .shards()
        .parallel()
        .forEach(
            shard -> {
              List<Long> waits = new ArrayList<>();
              history.forEachKey(
                  shard,
                  (key, requests) -> {
                    if (!configurations.hasChanged(
                        Partitioning.partitionOf(key, configurations.partitions()))) {
                      requests.forEach(
                          request -> {
                            if (request.startNanos() >= from
                                && request.startNanos() < to
                                && schema.method(request.op()).write()) {
                              waits.add((request.endNanos() - request.startNanos()) / 1000);
                            }
                          });
                    }
                  });
              synchronized (micros) {
                waits.forEach(micros::recordValue);
              }
            });
    return micros.getTotalCount() == 0 ? null : micros.getValueAtPercentile(99) / 1000.0;
  }
}
