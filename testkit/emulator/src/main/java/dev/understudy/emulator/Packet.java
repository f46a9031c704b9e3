package dev.understudy.emulator;

import org.jspecify.annotations.Nullable;

/** A piece of a connection's stream. It waits at the sender, travels, and waits at the receiver. */
final class Packet extends Event {
  static final int HEADER_BYTES = 66;

  final Kind kind;
  final Endpoint sender;

  /** The frame that this piece completes. Earlier pieces and ballast have only a size. */
  final byte @Nullable [] frame;

  long bytes;

  /** How many bytes of the opposite stream the sender has consumed since it last said so. */
  long credit;

  /** Only in an obituary. */
  long seal;

  /** Null in a dial. */
  @Nullable Endpoint receiver;

  /** The next in whichever queue holds this packet. */
  @Nullable Packet next;

  private final Machine destination;
  private boolean admitted;

  enum Kind {
    DIAL,
    ACCEPT,
    REFUSE,
    DATA,
    CREDIT,
    END,
    OBITUARY
  }

  Packet(Kind kind, Endpoint sender, byte @Nullable [] frame, long bytes) {
    this.kind = kind;
    this.sender = sender;
    this.frame = frame;
    this.bytes = bytes;
    destination = sender.remote;
  }

  @Override
  void fire() {
    if (!destination.powered) {
      return;
    }
    long waitNanos = admitted ? 0 : admit();
    if (waitNanos > 0) {
      time += waitNanos;
      destination.shard.add(this);
    } else if (kind == Kind.OBITUARY) {
      EmulatedObituaries.deliver(destination, seal);
    } else if (receiver == null) {
      Sockets.answer(destination, sender);
    } else {
      receiver.onPacket(this);
    }
  }

  /** Takes its turn on the links into the destination. The sender has paid for its own length. */
  private long admit() {
    admitted = true;
    long waitNanos = destination.in.waitNanos(time);
    destination.in.carry(time, bytes + HEADER_BYTES);
    Fabric.Uplink uplink = destination.uplink;
    if (uplink != null && sender.machine.rack() != destination.rack()) {
      waitNanos = Math.max(waitNanos, uplink.in().waitNanos(time));
      uplink.in().carry(time, bytes + HEADER_BYTES);
    }
    return waitNanos;
  }
}
