package dev.understudy.service.rows;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.encoding.ScopedName;
import org.jspecify.annotations.Nullable;

/**
 * The name under which a message is kept among its key's timers. It starts with the bytes 80 00, as
 * no name that a service gives can. Those of one sender form two queues, each in the order in which
 * they were sent.
 *
 * @param hasEverFailed if so, it keeps this name until it has run or is discarded. If not, it has
 *     only been put off, and is later than all that have failed.
 * @param from the key that sent it, in UTF-8
 */
public record KeptMessage(boolean hasEverFailed, byte[] from, long number) {
  /** Null if it is the name of a timer. */
  public static @Nullable KeptMessage of(byte[] name) {
    if (name.length < 2 || name[0] != (byte) 0x80 || name[1] != 0 || ScopedName.isPrefixed(name)) {
      return null;
    }
    Decoder in = new Decoder(name, 2, name.length - 2);
    return new KeptMessage(in.getBoolean(), in.getBytes(), Long.reverseBytes(in.getLong()));
  }

  byte[] nameWith(long otherNumber) {
    return new Encoder(from.length + 16)
        .putByte(0x80)
        .putByte(0)
        .putBoolean(hasEverFailed)
        .putBytes(from)
        .putLong(Long.reverseBytes(otherNumber))
        .toBytes();
  }
}
