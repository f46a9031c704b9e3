package dev.understudy.env;

import java.util.Optional;
import java.util.function.IntConsumer;

/** One end of a connection. */
public interface Connection {
  /** A little more than Linux delays an acknowledgement on a local network. */
  long ACKNOWLEDGEMENT_NANOS = 50_000_000L;

  /** The least that Linux waits before it sends a lost segment again, if nothing follows it. */
  long RETRANSMISSION_NANOS = 200_000_000L;

  /**
   * No packet between two machines holds more, unless the real runtime has just seen a longer one
   * pass. A path may lose jumbo frames without a word, and no greeting is long enough to show that.
   */
  int LARGEST_SEGMENT_BYTES = 2000;

  /** What a dialler asks of TCP, on a real network and on an emulated one. */
  static Optional<Integer> segmentLimit(boolean leavesTheMachine) {
    return leavesTheMachine ? Optional.of(LARGEST_SEGMENT_BYTES) : Optional.empty();
  }

  /** Copies and queues a frame. Does nothing once closed. */
  void send(byte[] frame, int length);

  /** Makes the emulator charge the link for this many more bytes ahead of the next frame. */
  default void sendBallast(long bytes) {}

  /** Bytes queued here that the other end's transport has not taken yet. */
  long backlogBytes();

  /**
   * If something sent awaits the other machine's acknowledgement, for how long nothing has come
   * from that machine. Otherwise 0, as when the transport cannot tell. A kernel acknowledges for a
   * paused process too, within {@link #ACKNOWLEDGEMENT_NANOS}. Asking may cost a system call.
   */
  default long unacknowledgedNanos() {
    return 0;
  }

  /**
   * How many of the segments that this end sent were lost, or 0 if the transport cannot tell.
   * Asking may cost a system call.
   */
  default long lostSegments() {
    return 0;
  }

  /** Stops or resumes delivery to the receiver, which makes the sender's backlog grow. */
  void setReading(boolean reading);

  /**
   * Marks this as one of many client connections, which share a bounded part of each turn. If there
   * is no room for another client, it ends.
   */
  default void rationReading() {}

  /**
   * While a crowd keeps this rationed connection from being read out, the listener hears before
   * each of its turns for how many milliseconds that has been so.
   */
  default void onOverdue(IntConsumer listener) {}

  /** What the other end has proved to be. Known from its first frame on. */
  Identity identity();

  /** Closes after a best effort to deliver what was sent. The receiver hears nothing more. */
  void close();
}
