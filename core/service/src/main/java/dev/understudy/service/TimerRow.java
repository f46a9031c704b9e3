package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;

/**
 * A timer as it is stored.
 *
 * @param call the command of a write
 * @param dropped whether that call was dropped. It is then kept only for an operator to see.
 */
public record TimerRow(long atMillis, byte[] call, boolean dropped) {
  private static final int FORMAT = 1;

  public byte[] encode() {
    return new Encoder(call.length + 16)
        .putByte(FORMAT)
        .putLong(atMillis)
        .putBytes(call)
        .putBoolean(dropped)
        .toBytes();
  }

  public static TimerRow decode(byte[] value) {
    Decoder in = new Decoder(value);
    int format = in.getByte();
    if (format != FORMAT) {
      throw new MalformedException("timer format " + format + " is not known");
    }
    return new TimerRow(in.getLong(), in.getBytes(), in.getBoolean());
  }
}
