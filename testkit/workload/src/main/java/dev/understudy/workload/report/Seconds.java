package dev.understudy.workload.report;

import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** The waits of writes by the second in which they were due, which tells a run's faults apart. */
final class Seconds {
  private static final int DIGITS = 1;
  private static final long LEAST_MICROS = 64;

  /** One second's waits. */
  static final class Second {
    final Histogram micros = new Histogram(LEAST_MICROS, 2 * LEAST_MICROS, DIGITS);
    long longestMicros;

    Second() {
      micros.setAutoResize(true);
    }

    void add(Histogram more, long longest) {
      micros.add(more);
      longestMicros = Math.max(longestMicros, longest);
    }
  }

  final List<Second> all = new ArrayList<>();

  /** Makes room for that second and those before it. */
  Second at(int second) {
    while (all.size() <= second) {
      all.add(new Second());
    }
    return all.get(second);
  }

  void onWait(int second, long micros) {
    Second waits = at(second);
    waits.micros.recordValue(micros);
    waits.longestMicros = Math.max(waits.longestMicros, micros);
  }

  void add(Seconds other) {
    for (int second = 0; second < other.all.size(); second++) {
      Second theirs = other.all.get(second);
      at(second).add(theirs.micros, theirs.longestMicros);
    }
  }
}
