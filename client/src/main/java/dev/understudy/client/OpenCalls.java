package dev.understudy.client;

import dev.understudy.protocol.CallMessage;
import java.util.HashMap;
import java.util.List;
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

  /** The compiler would drop reads whose sum went nowhere. */
  @SuppressWarnings("UnusedVariable")
  private long warmth;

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

  /**
   * Reads the calls that these messages answer into the processor's cache, and changes nothing. In
   * one short loop the misses overlap, where taking the answers would wait for each in turn.
   */
  void warm(List<CallMessage> messages) {
    long sum = 0;
    for (int i = 0; i < messages.size(); i++) {
      if (messages.get(i) instanceof CallMessage.Response response) {
        Call call = ring[slot(Call.serialOf(response.tag()))];
        sum += call == null ? 0 : call.warm();
      }
    }
    warmth += sum;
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
