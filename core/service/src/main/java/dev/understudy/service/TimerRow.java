package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A timer as it is stored.
 *
 * @param call the command of a write
 * @param dueMillis where the due index lists it. That is later than its time if it has been put
 *     off.
 */
public record TimerRow(long atMillis, byte[] call, long dueMillis) {
  private static final int FORMAT = 1;

  /** Whether its call was dropped. It is then not listed, and kept only for an operator to see. */
  public boolean dropped() {
    return dueMillis == DueIndex.NEVER;
  }

  public byte[] encode() {
    return new Encoder(call.length + 24)
        .putByte(FORMAT)
        .putLong(atMillis)
        .putBytes(call)
        .putLong(dueMillis)
        .toBytes();
  }

  /** The timer in a row, if it is waiting to make that call at that time. */
  public static @Nullable TimerRow ifSet(byte @Nullable [] value, long atMillis, byte[] call) {
    TimerRow timer = value == null ? null : decode(value);
    return timer != null
            && !timer.dropped()
            && timer.atMillis == atMillis
            && Arrays.equals(timer.call, call)
        ? timer
        : null;
  }

  public static TimerRow decode(byte[] value) {
    Decoder in = new Decoder(value);
    int format = in.getByte();
    if (format != FORMAT) {
      throw new MalformedException("timer format " + format + " is not known");
    }
    return new TimerRow(in.getLong(), in.getBytes(), in.getLong());
  }
}
