package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;

/**
 * A client's write, with its request id: client, sequence and time of issue.
 *
 * @param confirmedBelow the client has the outcome of all its writes with a lower sequence
 */
public record Write(
    long client, long sequence, long issuedMillis, long confirmedBelow, byte[] command) {
  /** No command, and no result, may be longer. */
  public static final int MAX_COMMAND_BYTES = 4 << 20;

  public void encode(Encoder out) {
    out.putLong(client).putVar(sequence).putLong(issuedMillis);
    out.putVar(sequence - confirmedBelow).putBytes(command);
  }

  public static Write decode(Decoder in) {
    long client = in.getLong();
    long sequence = in.getVar();
    return new Write(client, sequence, in.getLong(), sequence - in.getVar(), in.getBytes());
  }

  @Override
  public String toString() {
    return "%x-%d (%d bytes)".formatted(client, sequence, command.length);
  }
}
