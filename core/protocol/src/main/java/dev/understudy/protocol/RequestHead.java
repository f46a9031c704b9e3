package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;

/** What reads and writes both begin with on the wire. */
record RequestHead(long tag, int partition, boolean relay, boolean chained, long deadline) {
  private static final int RELAY = 1;
  private static final int TIMED = 4;

  /** Not 2, with which earlier gateways send a {@link Place} of another form. */
  private static final int CHAINED = 8;

  static Encoder encode(CallMessage.Request request, boolean chained, Encoder out) {
    boolean timed = request.deadline() != ConnectionClock.NEVER;
    out.putVar(request.tag())
        .putVar(request.partition())
        .putByte((request.relay() ? RELAY : 0) | (chained ? CHAINED : 0) | (timed ? TIMED : 0));
    return timed ? out.putVar(request.deadline()) : out;
  }

  static RequestHead decode(Decoder in) {
    long tag = in.getVar();
    int partition = in.getVarInt();
    int flags = in.getByte();
    if ((flags & ~(RELAY | TIMED | CHAINED)) != 0) {
      throw new MalformedException("a request of another release: upgrade the gateway or client");
    }
    long deadline = (flags & TIMED) == 0 ? ConnectionClock.NEVER : in.getVar();
    return new RequestHead(tag, partition, (flags & RELAY) != 0, (flags & CHAINED) != 0, deadline);
  }
}
