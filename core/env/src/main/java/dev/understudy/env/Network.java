package dev.understudy.env;

import java.util.function.Function;

/** Ordered connections that carry whole frames and can break or go silent, as TCP does. */
public interface Network {
  /** No frame may be longer. A connection that brings a longer one is closed. */
  int MAX_FRAME_BYTES = 32 << 20;

  /** The same for a connection that is {@linkplain Connection#rationReading rationed}. */
  int MAX_CLIENT_FRAME_BYTES = 8 << 20;

  /**
   * Once a turn has taken this long, a connection delivers only one more frame in it. Heartbeats
   * leave at a turn's end, so a busy process would otherwise pass for a silent one.
   */
  long LONG_TURN_NANOS = 50_000_000;

  /** The same for the first frame of an accepted connection. */
  int MAX_GREETING_BYTES = 4 << 10;

  /** Accepts connections at this loop's address, asking for a receiver for each. */
  void listen(Function<Connection, Receiver> acceptor);

  /**
   * Dials. Frames may be sent at once and wait for the connection. A silent host gives no sign, so
   * the caller needs its own time-out.
   */
  Connection connect(Address address, Receiver receiver);

  default Obituaries obituaries() {
    return Obituaries.NONE;
  }
}
