package dev.understudy.client;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The open calls by serial. Serials come in order and most calls end soon, so they sit in a ring,
 * which spares each answer the cache misses of a hash table. A call that the ring laps moves aside.
 */
final class OpenCalls {
  private @Nullable Call[] ring = new Call[16];
  private final Map<Long, Call> lapped = new HashMap<>();
  private int size;

  int size() {
    return size;
  }

  void add(Call call) {
    if (++size > ring.length / 4) {
      @Nullable Call[] old = ring;
      ring = new Call[2 * old.length];
      for (Call each : old) {
        if (each != null) {
          ring[slot(each.serial)] = each;
        }
      }
    }
    Call slow = ring[slot(call.serial)];
    if (slow != null) {
      lapped.put(slow.serial, slow);
    }
    ring[slot(call.serial)] = call;
  }

  @Nullable Call get(long serial) {
    Call call = ring[slot(serial)];
    return call != null && call.serial == serial ? call : lapped.get(serial);
  }

  void remove(long serial) {
    size--;
    Call call = ring[slot(serial)];
    if (call != null && call.serial == serial) {
      ring[slot(serial)] = null;
    } else {
      lapped.remove(serial);
    }
  }

  private int slot(long serial) {
    return (int) serial & (ring.length - 1);
  }
}
