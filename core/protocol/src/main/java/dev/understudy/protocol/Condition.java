package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * When a write in a chain may run. One that has run gets its first result whatever this says. It
 * needs the second feature level.
 *
 * @param isLate whether its place has passed. It then does not run, and that becomes its id's
 *     result, so that no other copy runs either.
 * @param restIsLate whether the later writes of its chain that an expiry makes late say so
 * @param mayBeResent whether its library may have held it on an earlier connection. It is then late
 *     if a write on its key has expired since it was made.
 * @param closesKey whether its sender is about to be told, if its id has expired. Any other expired
 *     copy may be a stray one of a write that was answered long ago.
 * @param after the write that must have run before it, in the same partition
 */
public record Condition(
    boolean isLate,
    boolean restIsLate,
    boolean mayBeResent,
    boolean closesKey,
    @Nullable Predecessor after) {
  public static final Condition NONE = byDate(false, false);

  private static final byte[] EARLY = {1};

  /** The parts of a request id. */
  public record Predecessor(long client, long sequence, long issuedMillis) {}

  public static Condition byDate(boolean isLate, boolean mayBeResent) {
    return new Condition(isLate, false, mayBeResent, false, null);
  }

  public static Condition behind(Predecessor after) {
    return new Condition(false, false, false, false, after);
  }

  /** The effect of a write whose predecessor has not run. It leaves the id unused. */
  public static Effect early() {
    return new Effect(Effect.Kind.EXPIRED, EARLY);
  }

  /** Tells that from an expired id, by the result. */
  public static boolean saysEarly(byte[] result) {
    return Arrays.equals(result, EARLY);
  }

  /** The same behind an expired write of its chain, which may have made it late. */
  public Condition behindExpiry(boolean becameLate) {
    return new Condition(isLate || becameLate, true, mayBeResent, closesKey, after);
  }

  public Condition closingKey() {
    return new Condition(isLate, restIsLate, mayBeResent, true, after);
  }

  void encode(Encoder out) {
    out.putBoolean(isLate)
        .putBoolean(restIsLate)
        .putBoolean(mayBeResent)
        .putBoolean(closesKey)
        .putBoolean(after != null);
    if (after != null) {
      out.putLong(after.client).putVar(after.sequence).putLong(after.issuedMillis);
    }
  }

  static Condition decode(Decoder in) {
    return new Condition(
        in.getBoolean(),
        in.getBoolean(),
        in.getBoolean(),
        in.getBoolean(),
        in.getBoolean() ? new Predecessor(in.getLong(), in.getVar(), in.getLong()) : null);
  }
}
