package dev.understudy.protocol.wire;

/** A message at one end of a channel, as an event of the trace. */
public sealed interface TracedMessage {
  record Sent(Object message) implements TracedMessage {
    @Override
    public String toString() {
      return "send " + message;
    }
  }

  record Received(Object message) implements TracedMessage {
    @Override
    public String toString() {
      return "receive " + message;
    }
  }
}
