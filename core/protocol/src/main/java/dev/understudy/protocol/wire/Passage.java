package dev.understudy.protocol.wire;

/** A message at one end of a channel, as an event of the trace. */
public sealed interface Passage {
  record Sent(Object message) implements Passage {
    @Override
    public String toString() {
      return "send " + message;
    }
  }

  record Received(Object message) implements Passage {
    @Override
    public String toString() {
      return "receive " + message;
    }
  }
}
