package dev.understudy.env;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Walks a long list a stretch at a time, so that the loop serves calls in between. Visiting
 * thousands of partitions in one turn would hold up every write for many milliseconds.
 *
 * @param later runs a task after so many nanoseconds
 * @param stretch how many items are visited in one turn
 */
public record SlicedWalk(BiConsumer<Long, Runnable> later, int stretch) {
  /** Well under a millisecond, even if each item misses the processor's cache several times. */
  public static final int USUAL_STRETCH = 512;

  private static final long REST_NANOS = 500_000;

  public SlicedWalk(Environment env) {
    this(env::schedule, USUAL_STRETCH);
  }

  /** Begins now. The list may grow at its end between turns, and those items are visited too. */
  public <T> void through(List<T> items, Consumer<T> visit, Runnable done) {
    from(0, items, visit, done);
  }

  public <T> void filter(List<T> all, Predicate<T> wanted, Consumer<List<T>> then) {
    List<T> passed = new ArrayList<>();
    through(
        all,
        each -> {
          if (wanted.test(each)) {
            passed.add(each);
          }
        },
        () -> then.accept(passed));
  }

  private <T> void from(int first, List<T> items, Consumer<T> visit, Runnable done) {
    int end = Math.min(items.size(), first + stretch);
    for (int i = first; i < end; i++) {
      visit.accept(items.get(i));
    }
    if (end == items.size()) {
      done.run();
    } else {
      later.accept(REST_NANOS, () -> from(end, items, visit, done));
    }
  }
}
