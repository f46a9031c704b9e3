package dev.understudy.state.machine;

import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.TimerTable;

/**
 * Removes a timer of its call's key, and runs that call. If the timer is no longer set just so, it
 * does nothing. Then, or if it is put off, its result is empty.
 */
public record Fire(byte[] group, byte[] name, long atMillis, byte[] call) implements SystemCommand {

  @Override
  public boolean claim(KeyedStore store) {
    return new TimerTable(store).take(name, atMillis, call);
  }
}
