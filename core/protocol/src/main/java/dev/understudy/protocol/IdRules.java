package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;

/**
 * How a partition remembers request ids from some entry on.
 *
 * @param areSecond false only in logs from before 31de97cf, whose ids follow the first rules
 */
public record IdRules(int windowMillis, boolean areSecond) {
  void encode(Encoder out) {
    out.putInt(windowMillis).putBoolean(areSecond);
  }

  static IdRules decode(Decoder in) {
    return new IdRules(in.getInt(), in.getBoolean());
  }
}
