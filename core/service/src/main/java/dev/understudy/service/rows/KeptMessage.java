package dev.understudy.service.rows;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The name under which a message is kept among its key's timers. It starts with the bytes 80 00, as
 * no name that a service gives can. Those of one sender form two queues, in the order in which they
 * were put off and in which they failed.
 *
 * @param from the key that sent it, in UTF-8
 */
public record KeptMessage(boolean hasFailed, byte[] from, long number) {
  /** Null if it is the name of a timer. */
  public static @Nullable KeptMessage of(byte[] name) {
    if (name.length < 2 || name[0] != (byte) 0x80 || name[1] != 0) {
      return null;
    }
    Decoder in = new Decoder(name, 2, name.length - 2);
    return new KeptMessage(in.getBoolean(), in.getBytes(), Long.reverseBytes(in.getLong()));
  }

  byte[] nameWith(long otherNumber) {
    return new Encoder(from.length + 16)
        .putByte(0x80)
        .putByte(0)
        .putBoolean(hasFailed)
        .putBytes(from)
        .putLong(Long.reverseBytes(otherNumber))
        .toBytes();
  }
}
