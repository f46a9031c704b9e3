package dev.understudy.manager.serve;

import dev.understudy.manager.work.Agenda;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Spreads work on many partitions over turns. A leader that did it in one would be deposed. */
record Slices(Agenda agenda) {
  private static final int SIZE = 200;
  private static final long PAUSE_NANOS = 500_000;

  <T> void forEach(List<T> all, Consumer<T> step, Runnable then) {
    goOn(all, 0, step, then);
  }

  <T> void filter(List<T> all, Predicate<T> wanted, Consumer<List<T>> then) {
    List<T> passed = new ArrayList<>();
    forEach(
        all,
        each -> {
          if (wanted.test(each)) {
            passed.add(each);
          }
        },
        () -> then.accept(passed));
  }

  private <T> void goOn(List<T> all, int from, Consumer<T> step, Runnable then) {
    int to = Math.min(all.size(), from + SIZE);
    all.subList(from, to).forEach(step);
    if (to == all.size()) {
      then.run();
    } else {
      agenda.after(PAUSE_NANOS, () -> goOn(all, to, step, then));
    }
  }
}
