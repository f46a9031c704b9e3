package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;

/**
 * The bytes of a name that a service gives, at seven bits a byte. UTF-8 would give one name to
 * strings that differ in a lone surrogate.
 */
public final class Names {
  private Names() {}

  public static byte[] encode(String text) {
    byte[] name = new byte[text.length()];
    int allBits = 0;
    for (int at = 0; at < name.length; at++) {
      char next = text.charAt(at);
      allBits |= next;
      name[at] = (byte) next;
    }
    if (allBits < 0x80) {
      return name;
    }
    Encoder wide = new Encoder(3 * name.length);
    text.chars().forEach(wide::putVar);
    return wide.toBytes();
  }

  public static String decode(byte[] name) {
    StringBuilder text = new StringBuilder(name.length);
    for (Decoder in = new Decoder(name); in.remaining() > 0; ) {
      text.append((char) in.getVarInt());
    }
    return text.toString();
  }
}
