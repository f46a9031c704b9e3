package dev.understudy.state.imports;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents by which some lines are noticed in another file: all of them while they are few, and
 * otherwise the first, the last and those at even steps between. So no copy of a beginning, of an
 * end or of a step's worth of lines in a row can pass.
 */
final class Fingerprints {
  /** They all stand in one row. */
  static final int MOST = 8192;

  private final List<Print> atSteps = new ArrayList<>();
  private long step = 1;
  private @Nullable Print first;
  private @Nullable Print last;

  private record Print(long place, long content) {}

  /** Among so many lines, every run of this length has a fingerprint. */
  static long longestStep(long lines) {
    return Math.max(1, 2 * Long.highestOneBit(Math.max(0, lines - 1) / MOST));
  }

  /** The place counts a file's valid lines, and rises. */
  void add(long place, long content) {
    add(new Print(place, content));
  }

  void addAll(Fingerprints later) {
    later.all().forEach(this::add);
  }

  private void add(Print print) {
    first = first == null ? print : first;
    last = print;
    if (print.place % step == 0) {
      atSteps.add(print);
    }
    while (atSteps.size() > MOST) {
      step *= 2;
      atSteps.removeIf(each -> each.place % step != 0);
    }
  }

  private Stream<Print> all() {
    return Stream.of(Stream.ofNullable(first), atSteps.stream(), Stream.ofNullable(last))
        .flatMap(some -> some)
        .distinct();
  }

  List<Long> contents() {
    return all().map(Print::content).distinct().toList();
  }
}
