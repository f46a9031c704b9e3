package dev.understudy.emulator;

import dev.understudy.env.Connection;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a connection's end, which behaves as TCP does: it keeps a window, takes turns
 * with other connections on the link, and retransmits with a doubling time-out. A packet that the
 * network would lose never leaves, so that the stream stays in order without sequence numbers.
 */
abstract class Transmitter {
  private static final long RETRANSMIT_NANOS = 200_000_000;
  private static final long REDIAL_NANOS = 1_000_000_000;
  private static final long LONGEST_BACKOFF_NANOS = 120_000_000_000L;
  private static final int MAX_RETRANSMITS = 15;
  static final int SEGMENT_BYTES = 1448;
  private static final int JUMBO_SEGMENT_BYTES = 8948;
  private static final int BURSTS_PER_WINDOW = 4;

  final Machine machine;
  final Machine remote;
  @Nullable Endpoint peer;

  /** When it was made, or when its last wait to retransmit ends. */
  long flowsSinceNanos;

  private final int segmentLimit;
  private int powerLosses;
  private @Nullable Packet head;
  private @Nullable Packet tail;
  private @Nullable Event timer;
  private long queuedBytes;
  private long unacknowledgedBytes;
  private long creditOwed;
  private long burstBytes;
  private long burstEndsAt;
  private long lastArrival;

  /** Frames that have waited together share a segment, and so its fate. */
  private long segmentRoomBytes;

  /** When the other machine last acknowledged or sent anything. */
  private long answeredAt;

  private boolean acknowledgementLost;
  private int failures;
  private long lostSegments;
  private boolean lostInPassing;

  Transmitter(Machine machine, Machine remote) {
    this.machine = machine;
    this.remote = remote;
    segmentLimit = Connection.segmentLimit(machine != remote).orElse(JUMBO_SEGMENT_BYTES);
    powerLosses = machine.powerLosses;
    answeredAt = machine.shard.now;
    flowsSinceNanos = machine.shard.now;
  }

  abstract Packet packet(Packet.Kind kind, long bytes);

  /** What the process has spent in this turn, which its frames have to wait for. */
  abstract long processingNanos();

  abstract void giveUp(String reason);

  public final long backlogBytes() {
    return queuedBytes;
  }

  public final long unacknowledgedNanos() {
    boolean owed = failures > 0 || (acknowledgementLost && !isAudible());
    return owed ? machine.shard.now - answeredAt : 0;
  }

  public final long lostSegments() {
    return lostSegments;
  }

  final void onArrival() {
    answeredAt = machine.shard.now;
  }

  private boolean isAudible() {
    return machine.world.fabric.carries(remote, machine, 0);
  }

  final void enqueue(Packet packet) {
    if (tail == null) {
      head = packet;
    } else {
      tail.next = packet;
    }
    tail = packet;
    queuedBytes += packet.bytes;
    if (lostInPassing) {
      retransmitFast();
    }
    pump();
  }

  final void discardQueue() {
    head = null;
    tail = null;
    timer = null;
    queuedBytes = 0;
    lostInPassing = false;
  }

  /** Whether the machine has lost power, and with it this connection, since this was last asked. */
  final boolean wasForgotten() {
    boolean forgotten = powerLosses != machine.powerLosses;
    powerLosses = machine.powerLosses;
    return forgotten;
  }

  final void onCredit(long bytes) {
    unacknowledgedBytes -= bytes;
    pump();
  }

  final void onConsumed(long bytes) {
    creditOwed += bytes;
    if (creditOwed >= burstLimit()) {
      pump();
    }
  }

  private long burstLimit() {
    return windowBytes() / BURSTS_PER_WINDOW;
  }

  private long windowBytes() {
    return machine.world.hardware.windowBytes(Math.min(machine.out.mbit, remote.in.mbit));
  }

  private void pump() {
    segmentRoomBytes = -1;
    while (timer == null && powerLosses == machine.powerLosses) {
      Packet first = head != null && mayLeave(head) ? head : null;
      if (first == null && creditOwed < burstLimit()) {
        return;
      }
      long now = machine.shard.now;
      if (now >= burstEndsAt) {
        burstBytes = 0;
      }
      if (burstBytes >= burstLimit()) {
        waitFor(burstEndsAt - now);
      } else if (!machine.world.fabric.carries(machine, remote, longestSegmentBytes(first))) {
        backOff();
      } else if (first == null) {
        transmit(packet(Packet.Kind.CREDIT, 0));
      } else if (!loses(first)) {
        transmit(takePiece(first));
      }
    }
  }

  private long longestSegmentBytes(@Nullable Packet packet) {
    return packet == null ? 0 : Math.min(packet.bytes, segmentLimit);
  }

  private boolean mayLeave(Packet packet) {
    if (peer == null) {
      return packet.kind == Packet.Kind.DIAL;
    }
    return packet.bytes == 0 || unacknowledgedBytes < windowBytes();
  }

  private boolean loses(Packet packet) {
    double loss = machine.packetLoss + remote.packetLoss;
    if (loss == 0 || machine == remote) {
      return false;
    }
    if (packet.bytes <= segmentRoomBytes) {
      segmentRoomBytes -= packet.bytes;
      return false;
    }
    // A retransmission resends only the segment that was lost.
    long segments = failures > 0 ? 1 : 1 + Math.min(packet.bytes, burstLimit()) / SEGMENT_BYTES;
    if (machine.random.nextDouble() < StrictMath.pow(Math.max(0, 1 - loss), (double) segments)) {
      segmentRoomBytes = SEGMENT_BYTES - packet.bytes % SEGMENT_BYTES;
      return false;
    }
    lostInPassing = failures == 0 && peer != null;
    backOff();
    if (lostInPassing && (segments > 1 || packet.next != null)) {
      retransmitFast();
    }
    return true;
  }

  /** Later segments reveal a loss within a round trip. Only a lone one waits for the time-out. */
  private void retransmitFast() {
    lostInPassing = false;
    waitFor(2 * pathNanos());
  }

  private void backOff() {
    if (failures >= MAX_RETRANSMITS) {
      giveUp("connection timed out");
      creditOwed = 0;
      return;
    }
    lostSegments++;
    long first = peer == null ? REDIAL_NANOS : RETRANSMIT_NANOS + 2 * pathNanos();
    long nanos = Math.min(first << failures++, LONGEST_BACKOFF_NANOS);
    flowsSinceNanos = Math.max(flowsSinceNanos, machine.shard.now + nanos);
    machine.stalledUntil.merge(remote, flowsSinceNanos, Math::max);
    waitFor(nanos);
  }

  private void waitFor(long nanos) {
    timer =
        new Event() {
          @Override
          void fire() {
            if (timer == this) {
              timer = null;
              pump();
            }
          }
        };
    machine.schedule(nanos, timer);
  }

  private Packet takePiece(Packet first) {
    Packet piece = first;
    if (first.bytes > burstLimit()) {
      piece = packet(Packet.Kind.DATA, burstLimit());
      first.bytes -= piece.bytes;
    } else {
      head = first.next;
      first.next = null;
      if (head == null) {
        tail = null;
      }
    }
    queuedBytes -= piece.bytes;
    return piece;
  }

  final void transmit(Packet packet) {
    long now = machine.shard.now;
    long wireBytes = packet.bytes + Packet.HEADER_BYTES;
    long linkNanos = machine.out.carry(now, wireBytes);
    if (machine.uplink != null && machine.rack() != remote.rack()) {
      linkNanos = Math.max(linkNanos, machine.uplink.out().carry(now, wireBytes));
    }
    failures = 0;
    lostInPassing = false;
    acknowledgementLost = !isAudible();
    answeredAt = acknowledgementLost ? answeredAt : now;
    burstBytes += wireBytes;
    burstEndsAt = now + linkNanos;
    unacknowledgedBytes += packet.bytes;
    packet.credit = creditOwed;
    creditOwed = 0;
    packet.receiver = peer;
    long jitter = machine.random.nextLong(1 + machine.world.hardware.latencyNanos() / 5);
    lastArrival = Math.max(lastArrival, now + processingNanos() + linkNanos + pathNanos() + jitter);
    machine.stamp(packet, lastArrival);
    machine.shard.post(packet, remote.shard);
  }

  private long pathNanos() {
    return machine.world.hardware.latencyNanos()
        + machine.zoneDelayNanosTo(remote)
        + machine.extraDelayNanos
        + remote.extraDelayNanos;
  }
}
