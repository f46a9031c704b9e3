package dev.understudy.state.machine;

import dev.understudy.service.KeyedStore;
import dev.understudy.service.TimerRow;
import dev.understudy.service.TimerTable;

/**
 * Removes a timer of its call's key, and runs that call. If the timer is no longer set just so, it
 * does nothing and has an empty result.
 */
public record Fire(byte[] name, long atMillis, byte[] call) implements SystemCommand {
  /** What the timer's row holds while it is set. */
  public TimerRow timer() {
    return new TimerRow(atMillis, call, false);
  }

  @Override
  public boolean claim(KeyedStore store) {
    return new TimerTable(store).take(name, timer());
  }
}
