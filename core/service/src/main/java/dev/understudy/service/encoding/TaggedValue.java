package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;

/**
 * An event or a saved state, with the service whose type it has. The first service's stay as they
 * are. Another's follow ten bytes FF and its name. No value starts so: that is too long for a
 * number, and no record's length.
 *
 * @param service empty for the first
 * @param value empty for an event that its service has erased from among others' events
 */
public record TaggedValue(String service, byte[] value) {
  private static final byte[] MARK = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1};

  public byte[] encode() {
    return service.isEmpty()
        ? value
        : new Encoder(MARK.length + 1 + service.length() + value.length)
            .putRaw(MARK, 0, MARK.length)
            .putString(service)
            .putRaw(value, 0, value.length)
            .toBytes();
  }

  public static TaggedValue decode(byte[] bytes) {
    if (bytes.length <= MARK.length
        || !Arrays.equals(bytes, 0, MARK.length, MARK, 0, MARK.length)) {
      return new TaggedValue("", bytes);
    }
    Decoder in = new Decoder(bytes, MARK.length, bytes.length - MARK.length);
    return new TaggedValue(in.getString(), Arrays.copyOfRange(bytes, in.position(), bytes.length));
  }

  public boolean isErased() {
    return value.length == 0;
  }
}
