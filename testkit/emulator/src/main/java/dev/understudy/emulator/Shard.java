package dev.understudy.emulator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The machines that one thread runs together for a window, and their events. */
final class Shard {
  final Coverage coverage = new Coverage();
  final List<Notice> notices = new ArrayList<>();
  long now;
  long events;

  private final EventQueue queue = new EventQueue();
  private final AtomicReference<@Nullable Packet> inbox = new AtomicReference<>();
  private final CRC32C checksum = new CRC32C();
  private long earliestSent = Long.MAX_VALUE;

  /** An action that a machine left for the world's thread. */
  record Notice(long time, int machine, Runnable action) {}

  void add(Event event) {
    queue.add(event);
  }

  /** Hands over a packet. It is due after this window, so it may be collected at any moment. */
  void post(Packet packet, Shard destination) {
    if (destination == this) {
      queue.add(packet);
      return;
    }
    earliestSent = Math.min(earliestSent, packet.time);
    Packet head;
    do {
      head = destination.inbox.get();
      packet.next = head;
    } while (!destination.inbox.compareAndSet(head, packet));
  }

  /** The time of the first event that is queued here or was sent from here in the last window. */
  long nextTime() {
    return Math.min(queue.firstTime(), earliestSent);
  }

  void runBefore(long end) {
    earliestSent = Long.MAX_VALUE;
    Packet packet = inbox.get() == null ? null : inbox.getAndSet(null);
    while (packet != null) {
      Packet following = packet.next;
      packet.next = null;
      queue.add(packet);
      packet = following;
    }
    while (queue.firstTime() < end) {
      Event event = queue.removeFirst();
      now = event.time;
      events++;
      event.fire();
    }
    now = end;
  }

  void releaseDead() {
    queue.releaseDead();
  }

  long checksum(byte[] bytes) {
    checksum.reset();
    checksum.update(bytes, 0, bytes.length);
    return checksum.getValue();
  }
}
