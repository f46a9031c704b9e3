package dev.understudy.gateway.pipeline;

/** What a {@link Pipeline} needs of its connection. */
public interface Wire {
  /** False while the client is behind with its reading. */
  boolean takesReplies();

  /** Takes a {@link Reply}, a plain value or bytes, which may wait until {@link #flush}. */
  void write(Object reply, boolean resp3);

  /** Sends what has been written. */
  void flush();

  /** How long ago the client's last byte reached this machine, whenever it was read. */
  long inputAgeNanos();

  /** Says that {@link Pipeline#hasRoom} may have changed. */
  void adjustReading();

  /**
   * Drops whatever the client sends from now on.
   *
   * @param afterNonsense whether the client broke the protocol
   */
  void dropInput(boolean afterNonsense);

  /** Ends the connection in order, once the client has all replies. */
  void close();

  /** Ends it with an error that the client notices, once it has had time to read the replies. */
  void reset();

  /** Ends it at once, so that a bug does not stop the thread's other connections. */
  void fail(Throwable cause);
}
