package dev.understudy.emulator;

import dev.understudy.env.Connection;
import dev.understudy.env.Identity;
import dev.understudy.env.Network;
import dev.understudy.env.Pacing;
import dev.understudy.env.Receiver;
import dev.understudy.env.Work;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One end of a connection: its opening and closing, and delivery of what arrives. */
final class Endpoint extends Transmitter implements Connection, Runnable {
  /** One read takes about this much, so that a flooded connection cannot starve the others. */
  private static final int READ_BYTES = 64 << 10;

  @Nullable Receiver receiver;

  /** Null once closed. */
  private @Nullable EmulatedProcess process;

  private @Nullable Packet firstArrived;
  private @Nullable Packet lastArrived;
  private boolean reading = true;
  private boolean readDue;

  /** Null for a client's connection. */
  private Pacing.@Nullable Peer asPeer = new Pacing.Peer();

  private boolean streamEnded;

  Endpoint(Machine machine, Machine remote, @Nullable EmulatedProcess process) {
    super(machine, remote);
    this.process = process;
  }

  void dial() {
    enqueue(packet(Packet.Kind.DIAL, 0));
  }

  void sendObituary(long seal) {
    Packet datagram = packet(Packet.Kind.OBITUARY, 0);
    datagram.seal = seal;
    transmit(datagram);
  }

  void answer(Endpoint caller, Packet.Kind answer) {
    peer = caller;
    enqueue(packet(answer, 0));
  }

  @Override
  Packet packet(Packet.Kind kind, long bytes) {
    return new Packet(kind, this, null, bytes);
  }

  @Override
  long processingNanos() {
    return process == null ? 0 : process.spentNanos;
  }

  @Override
  public void send(byte[] frame, int length) {
    if (process != null && !streamEnded) {
      process.did(Work.FRAME);
      process.did(Work.BYTE, length);
      byte[] copy = Arrays.copyOf(frame, length);
      machine.framesSent++;
      machine.record(machine.shard.checksum(copy) << 20 ^ remote.index());
      enqueue(new Packet(Packet.Kind.DATA, this, copy, length));
    }
  }

  @Override
  public void sendBallast(long bytes) {
    if (process != null && !streamEnded && bytes > 0) {
      process.did(Work.BYTE, bytes);
      enqueue(packet(Packet.Kind.DATA, bytes));
    }
  }

  @Override
  public void setReading(boolean read) {
    reading = read;
    requestRead();
  }

  @Override
  public Identity identity() {
    return remote.identity;
  }

  @Override
  public void close() {
    if (process != null) {
      if (!streamEnded) {
        enqueue(packet(Packet.Kind.END, 0));
      }
      process = null;
      receiver = null;
      for (Packet unread = firstArrived; unread != null; unread = unread.next) {
        onConsumed(unread.bytes);
      }
      firstArrived = null;
      lastArrived = null;
    }
  }

  boolean isClosed() {
    return process == null;
  }

  /** The process has died. */
  void reset() {
    if (process != null) {
      if (peer != null && backlogBytes() > 0) {
        discardQueue();
      }
      close();
    }
  }

  @Override
  void giveUp(String reason) {
    discardQueue();
    streamEnded = true;
    if (process != null) {
      process.defer(() -> end(false, reason));
    }
  }

  void onPacket(Packet packet) {
    onArrival();
    if (wasForgotten()) {
      discardQueue();
      peer = packet.sender;
      enqueue(packet(Packet.Kind.END, 0));
      return;
    }
    if (packet.kind == Packet.Kind.END || packet.kind == Packet.Kind.REFUSE) {
      streamEnded = true;
      discardQueue();
    } else if (packet.kind == Packet.Kind.ACCEPT || packet.credit > 0) {
      peer = packet.sender;
      onCredit(packet.credit);
    }
    if (process == null) {
      onConsumed(packet.bytes);
    } else if (packet.kind != Packet.Kind.ACCEPT && packet.kind != Packet.Kind.CREDIT) {
      if (lastArrived == null) {
        firstArrived = packet;
      } else {
        lastArrived.next = packet;
      }
      lastArrived = packet;
      if (reading && !readDue) {
        readDue = true;
        process.ticks.read(this);
      }
    }
  }

  @Override
  public void rationReading() {
    asPeer = null;
  }

  private void requestRead() {
    if (process != null && reading && !readDue && firstArrived != null) {
      readDue = true;
      process.defer(this);
    }
  }

  /** Reads, in a turn of the process. */
  @Override
  public void run() {
    if (process != null && reading) {
      process.did(Work.FRAME);
    }
    long bytes = 0;
    while (process != null && reading && firstArrived != null && bytes < READ_BYTES) {
      Packet packet = firstArrived;
      firstArrived = packet.next;
      if (firstArrived == null) {
        lastArrived = null;
      }
      bytes += packet.bytes;
      process.did(Work.BYTE, packet.bytes);
      byte[] frame = packet.frame;
      if (packet.kind == Packet.Kind.REFUSE) {
        end(true, "connection refused");
      } else if (packet.kind == Packet.Kind.END) {
        end(false, "closed by the other end");
      } else if (frame != null && frame.length > Network.MAX_FRAME_BYTES) {
        end(false, "a frame of " + frame.length + " bytes is too long");
      } else if (frame != null) {
        machine.framesReceived++;
        Objects.requireNonNull(receiver).onFrame(frame, 0, frame.length);
        if (process != null && process.spentNanos >= Network.LONG_TURN_NANOS) {
          break;
        }
      }
    }
    if (process != null && asPeer != null) {
      process.ticks.onPeerRead(asPeer);
    }
    onConsumed(bytes);
    readDue = false;
    requestRead();
  }

  private void end(boolean refused, String reason) {
    Receiver last = receiver;
    close();
    if (last != null) {
      last.onClosed(refused, reason);
    }
  }
}
