package dev.understudy.protocol.wire;

/** Bytes that are not what their format allows. */
public class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }
}
