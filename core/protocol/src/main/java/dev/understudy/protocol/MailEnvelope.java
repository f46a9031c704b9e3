package dev.understudy.protocol;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;

/** What one node says to another about messages between keys, on its way through a manager. */
public record MailEnvelope(int from, int to, byte[] message) {
  public static final Codec<MailEnvelope> CODEC =
      new Family<MailEnvelope>().with(0, MailEnvelope.class);

  @Override
  public String toString() {
    return "MailEnvelope[" + from + " to " + to + ", " + message.length + " bytes]";
  }
}
