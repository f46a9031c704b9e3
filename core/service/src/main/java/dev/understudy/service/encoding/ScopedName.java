package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;

/**
 * The name of a group, a table or a timer, with the service that gave it. The first service's are
 * stored as they are. Another's start with the bytes 80 00 02, as no name that a service gives can.
 *
 * @param service empty for the first
 */
public record ScopedName(String service, String name) {
  private static final byte[] MARK = {(byte) 0x80, 0, 2};

  public static byte[] encode(String service, String name) {
    byte[] plain = Names.encode(name);
    return service.isEmpty() ? plain : prefixed(service, plain);
  }

  /** Those bytes behind the service's name, even if it is the first. */
  public static byte[] prefixed(String service, byte[] name) {
    return new Encoder(MARK.length + 1 + service.length() + name.length)
        .putRaw(MARK, 0, MARK.length)
        .putString(service)
        .putRaw(name, 0, name.length)
        .toBytes();
  }

  public static boolean isPrefixed(byte[] name) {
    return name.length > MARK.length && Arrays.equals(name, 0, MARK.length, MARK, 0, MARK.length);
  }

  public static ScopedName decode(byte[] name) {
    if (!isPrefixed(name)) {
      return new ScopedName("", Names.decode(name));
    }
    Decoder in = new Decoder(name, MARK.length, name.length - MARK.length);
    return new ScopedName(
        in.getString(), Names.decode(Arrays.copyOfRange(name, in.position(), name.length)));
  }
}
