package dev.understudy.runtime.net;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Identity;
import dev.understudy.env.Receiver;
import dev.understudy.env.Rights;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What a loop holds of a connection whose socket is on its {@link SocketThread}. */
final class HandedConnection implements Connection, Severable {
  private final SocketThread thread;

  /** Sent by the loop, and not yet given to the socket. */
  private final AtomicLong handedBytes = new AtomicLong();

  private volatile @Nullable NettyConnection socket;

  // The loop's.
  private final ArrayDeque<byte[]> frames = new ArrayDeque<>(2);
  private @Nullable Receiver receiver;
  private @Nullable Runnable ending;
  private Identity identity = Identity.any(Rights.CLIENT);
  private boolean reading = true;
  private boolean isSocketReading = true;
  private boolean isRationed;
  private boolean isDue;
  private boolean closed;

  HandedConnection(SocketThread thread) {
    this.thread = thread;
  }

  void open(Receiver listener) {
    receiver = listener;
    updateSocket();
  }

  /** On the socket thread. */
  void dial(NettyNetwork network, Address address) {
    socket = (NettyConnection) network.connect(address, new Forwarder(false));
  }

  /** On the socket thread. Nothing is read before the loop has heard of it. */
  Receiver accept(Connection accepted) {
    socket = (NettyConnection) accepted;
    accepted.setReading(false);
    isSocketReading = false;
    return new Forwarder(true);
  }

  private NettyConnection socket() {
    return Objects.requireNonNull(socket);
  }

  @Override
  public void send(byte[] frame, int length) {
    NettyConnection.requireFits(length);
    if (closed || ending != null) {
      return;
    }
    byte[] copy = Arrays.copyOf(frame, length);
    Runnable send =
        () -> {
          socket().send(copy, length);
          handedBytes.addAndGet(-length);
        };
    if (handedBytes.addAndGet(length) > UnsentBytes.MAX_HELD_BYTES) {
      thread.order(send);
      thread.post();
    } else {
      thread.orderForTick(send);
    }
  }

  /** As without this thread, what may be waiting for its tick does not count. */
  @Override
  public long backlogBytes() {
    long handed = handedBytes.get();
    NettyConnection known = socket;
    return (handed > UnsentBytes.MAX_HELD_BYTES ? handed : 0)
        + (known == null ? 0 : known.backlogBytes());
  }

  @Override
  public long unacknowledgedNanos() {
    NettyConnection known = socket;
    return known == null ? 0 : known.unacknowledgedNanos();
  }

  @Override
  public long lostSegments() {
    NettyConnection known = socket;
    return known == null ? 0 : known.lostSegments();
  }

  @Override
  public void setSevered(boolean severed) {
    thread.order(() -> socket().setSevered(severed));
  }

  @Override
  public void setReading(boolean now) {
    reading = now;
    if (now && (!frames.isEmpty() || ending != null)) {
      deliverSoon(false);
    }
    updateSocket();
  }

  /** The socket is read only while nothing that came from it waits here. */
  private void updateSocket() {
    boolean wanted = reading && frames.isEmpty();
    if (wanted != isSocketReading && !closed) {
      isSocketReading = wanted;
      thread.order(() -> socket().setReading(wanted));
    }
  }

  @Override
  public void rationReading() {
    isRationed = true;
    thread.order(() -> socket().rationReading());
  }

  @Override
  public void onOverdue(IntConsumer listener) {
    thread.order(() -> socket().onOverdue(millis -> thread.tell(() -> listener.accept(millis))));
  }

  @Override
  public Identity identity() {
    return identity;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      frames.clear();
      thread.order(() -> socket().close());
    }
  }

  private void deliverSoon(boolean isInBatch) {
    if (!isDue) {
      isDue = true;
      thread.deliverSoon(this, isInBatch);
    }
  }

  void deliver() {
    isDue = false;
    Receiver to = Objects.requireNonNull(receiver);
    while (isListening() && !frames.isEmpty()) {
      byte[] frame = frames.remove();
      to.onFrame(frame, 0, frame.length);
      if (!frames.isEmpty() && thread.isTurnLong()) {
        if (isRationed) {
          thread.onPostponed(frames.stream().mapToInt(left -> left.length).sum());
        }
        deliverSoon(false);
        break;
      }
    }
    if (isListening() && frames.isEmpty() && ending != null) {
      closed = true;
      ending.run();
    }
    updateSocket();
  }

  private boolean isListening() {
    return reading && !closed && !thread.loop.isStopped();
  }

  /** Hears from the socket, on its thread. */
  private final class Forwarder implements Receiver {
    /** A greeting decides what limits the next frame has, or that there is to be none. */
    private boolean awaitsGreeting;

    Forwarder(boolean awaitsGreeting) {
      this.awaitsGreeting = awaitsGreeting;
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      byte[] frame = Arrays.copyOfRange(bytes, offset, offset + length);
      Identity proved = socket().identity();
      boolean isGreeting = awaitsGreeting && !socket().sizes.isRationed();
      awaitsGreeting = false;
      if (isGreeting) {
        socket().setReading(false);
      }
      thread.tell(
          () -> {
            identity = proved;
            isSocketReading &= !isGreeting;
            if (!closed) {
              frames.add(frame);
              deliverSoon(true);
            }
          });
    }

    @Override
    public void onClosed(boolean refused, String reason) {
      thread.tell(
          () -> {
            ending = () -> Objects.requireNonNull(receiver).onClosed(refused, reason);
            deliverSoon(true);
          });
    }
  }
}
