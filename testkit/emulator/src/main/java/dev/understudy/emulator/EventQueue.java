package dev.understudy.emulator;

import java.util.Arrays;

/** A four-way heap that keeps times in an array of their own, so that sifting touches no event. */
final class EventQueue {
  private long[] times = new long[64];
  private Event[] events = new Event[64];
  private int size;

  long firstTime() {
    return size == 0 ? Long.MAX_VALUE : times[0];
  }

  void add(Event event) {
    if (size == times.length) {
      times = Arrays.copyOf(times, size * 2);
      events = Arrays.copyOf(events, size * 2);
    }
    int hole = size++;
    while (hole > 0) {
      int parent = (hole - 1) >> 2;
      if (!precedes(event.time, event, parent)) {
        break;
      }
      put(hole, times[parent], events[parent]);
      hole = parent;
    }
    put(hole, event.time, event);
  }

  void releaseDead() {
    for (int slot = 0; slot < size; slot++) {
      events[slot].releaseIfDead();
    }
  }

  Event removeFirst() {
    Event first = events[0];
    long lastTime = times[--size];
    Event last = events[size];
    Arrays.fill(events, size, size + 1, null);
    int hole = 0;
    for (int child = 1; child < size; child = 4 * hole + 1) {
      int least = child;
      for (int other = child + 1; other < Math.min(child + 4, size); other++) {
        if (precedes(times[other], events[other], least)) {
          least = other;
        }
      }
      if (precedes(lastTime, last, least)) {
        break;
      }
      put(hole, times[least], events[least]);
      hole = least;
    }
    if (size > 0) {
      put(hole, lastTime, last);
    }
    return first;
  }

  private boolean precedes(long time, Event event, int slot) {
    return time < times[slot] || (time == times[slot] && event.order < events[slot].order);
  }

  private void put(int slot, long time, Event event) {
    times[slot] = time;
    events[slot] = event;
  }
}
