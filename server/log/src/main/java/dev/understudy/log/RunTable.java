package dev.understudy.log;

import dev.understudy.env.Slots;
import dev.understudy.protocol.Entries;

/** All of a log's runs that are in memory, by number. */
final class RunTable {
  private final Slots<Entries> runs = new Slots<>();

  /** The weight of all runs. */
  private long weightBytes;

  long weightBytes() {
    return weightBytes;
  }

  int add(Entries run) {
    weightBytes += run.weightBytes();
    return runs.add(run);
  }

  Entries get(int number) {
    return runs.get(number);
  }

  void remove(int number) {
    weightBytes -= runs.remove(number).weightBytes();
  }
}
