package dev.understudy.service;

import dev.understudy.api.Rows;
import org.jspecify.annotations.Nullable;

/** The timers of the running call's key, kept in step with the {@link DueIndex}. */
public final class TimerTable {
  private final byte[] group;
  private final Rows rows;
  private final DueIndex due;

  public TimerTable(KeyedStore store) {
    group = SystemGroups.ofKey(store.key(), SystemGroups.Space.TIMERS);
    rows = store.system(group);
    due = new DueIndex(store.system(DueIndex.group()));
  }

  void set(byte[] name, TimerRow timer) {
    TimerRow old = get(name);
    // This has the longest key, so a name that is too long changes nothing.
    due.add(itemOf(name, timer));
    if (old != null && old.dueMillis() != timer.dueMillis()) {
      due.remove(itemOf(name, old));
    }
    rows.put(name, timer.encode());
  }

  void cancel(byte[] name) {
    TimerRow old = get(name);
    if (old != null) {
      remove(name, old);
    }
  }

  /** Removes a timer that is about to fire. Returns false if it is not set just so. */
  public boolean take(byte[] name, long atMillis, byte[] call) {
    TimerRow timer = TimerRow.ifSet(rows.get(name), atMillis, call);
    if (timer != null) {
      remove(name, timer);
    }
    return timer != null;
  }

  private void remove(byte[] name, TimerRow timer) {
    due.remove(itemOf(name, timer));
    rows.delete(name);
  }

  private @Nullable TimerRow get(byte[] name) {
    byte[] value = rows.get(name);
    return value == null ? null : TimerRow.decode(value);
  }

  private DueIndex.Item itemOf(byte[] name, TimerRow timer) {
    return new DueIndex.Item(timer.dueMillis(), group, name);
  }
}
