package dev.understudy.env;

/** Hears from one connection. */
public interface Receiver {
  /** Begins the reason for which a connection was not made, if the host's name did not resolve. */
  String UNKNOWN_HOST = "unknown host ";

  /** A whole frame. The bytes are valid only during the call. */
  void onFrame(byte[] bytes, int offset, int length);

  /**
   * The connection ended, or could not be made. Called at most once.
   *
   * @param refused whether the host answered that nothing listens at the address
   */
  void onClosed(boolean refused, String reason);
}
