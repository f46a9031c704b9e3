package dev.understudy.protocol;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;

/** What a node keeps of a configuration on its disk, from which lost managers can be rebuilt. */
public record StoredConfig(Config config) {
  private static final int FORMAT = 1;
  private static final Codec<StoredConfig> BODY = Records.codec(StoredConfig.class);

  public byte[] toBytes() {
    Encoder out = new Encoder(160).putByte(FORMAT);
    BODY.encode(this, out);
    return out.toBytes();
  }

  public static StoredConfig fromBytes(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    int format = in.getByte();
    if (format != FORMAT) {
      throw new MalformedException(
          "a stored configuration has format " + format + ", and this build reads " + FORMAT);
    }
    return BODY.decode(in);
  }
}
