package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * When a write in a chain may run. One that has run gets its first result whatever this says. It
 * needs the second feature level.
 *
 * @param onlyRepeats whether it must not run if it has not. That then becomes its id's result, so
 *     that no other copy runs either.
 * @param expiresForGood whether its sender cannot date its id anew, so that its chain need not wait
 *     for it once that has expired
 * @param after the write that must have run before it, in the same partition
 */
public record Condition(boolean onlyRepeats, boolean expiresForGood, @Nullable Predecessor after) {
  public static final Condition NONE = new Condition(false, false, null);

  /** For a call that is sent again only for its result. */
  public static final Condition REPEAT = new Condition(true, true, null);

  private static final byte[] EARLY = {1};

  /** The parts of a request id. */
  public record Predecessor(long client, long sequence, long issuedMillis) {}

  /** For a call with a given id, which must follow that write, or none. */
  public static Condition behind(@Nullable Predecessor after) {
    return new Condition(false, true, after);
  }

  /** The effect of a write whose predecessor has not run. It leaves the id unused. */
  public static Effect early() {
    return new Effect(Effect.Kind.EXPIRED, EARLY);
  }

  /** Tells that from an expired id, by the result. */
  public static boolean saysEarly(byte[] result) {
    return Arrays.equals(result, EARLY);
  }

  void encode(Encoder out) {
    out.putBoolean(onlyRepeats)
        .putBoolean(expiresForGood)
        .putBoolean(false)
        .putBoolean(false)
        .putBoolean(after != null);
    if (after != null) {
      out.putLong(after.client).putVar(after.sequence).putLong(after.issuedMillis);
    }
  }

  static Condition decode(Decoder in) {
    boolean onlyRepeats = in.getBoolean();
    boolean expiresForGood = in.getBoolean();
    // With these two, gateways of 0.6 ask for an order by the dates of ids.
    in.getBoolean();
    in.getBoolean();
    return new Condition(
        onlyRepeats,
        expiresForGood,
        in.getBoolean() ? new Predecessor(in.getLong(), in.getVar(), in.getLong()) : null);
  }
}
