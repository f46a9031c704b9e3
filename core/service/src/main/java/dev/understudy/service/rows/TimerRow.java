package dev.understudy.service.rows;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;

/**
 * A timer as it is stored. A message that has arrived and could not run is kept as one too.
 *
 * @param atMillis of a message, when it arrived, or 0 if release 0.5 kept it
 * @param call the command of a write
 * @param dueMillis where the due index lists it. That is later than its time if it has been put
 *     off, and never if it has failed.
 * @param failure what its call did, or empty
 */
public record TimerRow(long atMillis, byte[] call, long dueMillis, String failure) {
  private static final int FORMAT = 2;

  /** One that has yet to be tried. */
  public TimerRow(long atMillis, byte[] call) {
    this(atMillis, call, atMillis, "");
  }

  /** Then it waits for an operator. */
  public boolean hasFailed() {
    return dueMillis == DueIndex.NEVER;
  }

  boolean isPutOff() {
    return dueMillis != atMillis && !hasFailed();
  }

  TimerRow dueAt(long millis) {
    return new TimerRow(atMillis, call, millis, "");
  }

  TimerRow failedWith(String what) {
    return new TimerRow(atMillis, call, DueIndex.NEVER, what);
  }

  public byte[] encode() {
    return new Encoder(call.length + 24)
        .putByte(FORMAT)
        .putLong(atMillis)
        .putBytes(call)
        .putLong(dueMillis)
        .putString(failure)
        .toBytes();
  }

  public static TimerRow decode(byte[] value) {
    Decoder in = new Decoder(value);
    int format = in.getByte();
    if (format != FORMAT) {
      throw new MalformedException("timer format " + format + " is not known");
    }
    return new TimerRow(in.getLong(), in.getBytes(), in.getLong(), in.getString());
  }
}
