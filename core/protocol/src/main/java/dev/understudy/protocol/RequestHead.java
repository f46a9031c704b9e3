package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** What reads and writes both begin with on the wire. */
record RequestHead(
    long tag,
    int partition,
    boolean relay,
    boolean chained,
    boolean conditional,
    boolean redated,
    long deadline) {
  private static final int RELAY = 1;
  private static final int TIMED = 4;

  /** Not 2, with which earlier gateways send a {@link Place} of another form. */
  private static final int CHAINED = 8;

  private static final int CONDITIONAL = 16;

  /** From level 4. */
  private static final int REDATED = 32;

  static Encoder encode(CallMessage.Request request, @Nullable Write write, Encoder out) {
    Place place = write == null ? null : write.place();
    int dateFlags = write != null && write.isRedated() ? REDATED : 0;
    int placeFlags = place == null ? 0 : CHAINED | (place.condition() == null ? 0 : CONDITIONAL);
    boolean timed = request.deadline() != ConnectionClock.NEVER;
    out.putVar(request.tag())
        .putVar(request.partition())
        .putByte((request.relay() ? RELAY : 0) | placeFlags | dateFlags | (timed ? TIMED : 0));
    return timed ? out.putVar(request.deadline()) : out;
  }

  static RequestHead decode(Decoder in) {
    long tag = in.getVar();
    int partition = in.getVarInt();
    int flags = in.getByte();
    if ((flags & ~(RELAY | TIMED | CHAINED | CONDITIONAL | REDATED)) != 0) {
      throw new MalformedException("a request of another release: upgrade the gateway or client");
    }
    long deadline = (flags & TIMED) == 0 ? ConnectionClock.NEVER : in.getVar();
    return new RequestHead(
        tag,
        partition,
        (flags & RELAY) != 0,
        (flags & CHAINED) != 0,
        (flags & CONDITIONAL) != 0,
        (flags & REDATED) != 0,
        deadline);
  }
}
