package dev.understudy.state.work;

import java.util.LinkedHashSet;
import java.util.function.BooleanSupplier;

/** Those who were told to wait, each of whom hears when the wait is over. */
public final class Backpressure {
  private final LinkedHashSet<Runnable> waiting = new LinkedHashSet<>();
  private final BooleanSupplier applies;

  public Backpressure(BooleanSupplier applies) {
    this.applies = applies;
  }

  /** The same asker must bring the same callback each time. */
  public boolean holdsBack(Runnable onReady) {
    boolean held = applies.getAsBoolean();
    if (held) {
      waiting.add(onReady);
    }
    return held;
  }

  /** One at a time, so that those who must wait again go to the back. */
  public void wake() {
    for (int left = waiting.size(); left > 0 && !applies.getAsBoolean(); left--) {
      Runnable next = waiting.iterator().next();
      waiting.remove(next);
      next.run();
    }
  }
}
