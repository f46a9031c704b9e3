package dev.understudy.emulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Actions that machines leave under a key. Those of one window run beside the machines' next one,
 * in order within each lane of keys. At fleet size they are too many for one thread.
 */
final class DeferredActions {
  private static final Comparator<Letter> ORDER =
      (one, other) ->
          one.time != other.time
              ? Long.compare(one.time, other.time)
              : Long.compare(one.order, other.order);

  private final List<AtomicReference<@Nullable Letter>> posted = new ArrayList<>();
  private final @Nullable Letter[] collected;

  private static final class Letter {
    final long time;
    final long order;
    final Runnable action;
    @Nullable Letter next;

    Letter(long time, long order, Runnable action) {
      this.time = time;
      this.order = order;
      this.action = action;
    }
  }

  DeferredActions(int lanes) {
    collected = new Letter[lanes];
    for (int lane = 0; lane < lanes; lane++) {
      posted.add(new AtomicReference<>());
    }
  }

  int lanes() {
    return collected.length;
  }

  void post(int key, long time, long order, Runnable action) {
    Letter letter = new Letter(time, order, action);
    AtomicReference<@Nullable Letter> lane = posted.get(Math.floorMod(key, collected.length));
    do {
      letter.next = lane.get();
    } while (!lane.compareAndSet(letter.next, letter));
  }

  /** Between windows: sets aside what has been posted, for {@link #deliver}. */
  void collect() {
    for (int lane = 0; lane < collected.length; lane++) {
      collected[lane] = posted.get(lane).get() == null ? null : posted.get(lane).getAndSet(null);
    }
  }

  void deliver(int lane) {
    if (collected[lane] == null) {
      return;
    }
    List<Letter> letters = new ArrayList<>();
    for (Letter letter = collected[lane]; letter != null; letter = letter.next) {
      letters.add(letter);
    }
    letters.sort(ORDER);
    letters.forEach(letter -> letter.action.run());
  }
}
