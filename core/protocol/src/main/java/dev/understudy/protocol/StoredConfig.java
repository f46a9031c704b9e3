package dev.understudy.protocol;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.List;

/** What a node keeps of a configuration on its disk, from which lost managers can be rebuilt. */
public record StoredConfig(Config config) {
  private static final int FORMAT = 2;
  private static final Codec<StoredConfig> BODY = Records.codec(StoredConfig.class);

  private record FirstEvidence(
      EntryId floor, List<Integer> vouchers, List<EntryId> doubtedOpenings) {}

  private record FirstFormat(
      int partition,
      long version,
      long term,
      Member primary,
      List<Member> members,
      List<Config.Learner> learners,
      List<Member> formers,
      List<Integer> filling,
      List<Integer> dismissed,
      FirstEvidence evidence,
      boolean released,
      int successor,
      Config.Solo solo,
      long forcedAt) {
    static final Codec<FirstFormat> CODEC = Records.codec(FirstFormat.class);

    Config upgraded() {
      return new Config(
          partition,
          version,
          term,
          primary,
          members,
          learners,
          formers,
          filling,
          dismissed,
          new Config.Evidence(evidence.floor, evidence.vouchers, evidence.doubtedOpenings),
          released,
          successor,
          solo,
          forcedAt);
    }
  }

  public byte[] toBytes() {
    Encoder out = new Encoder(160).putByte(FORMAT);
    BODY.encode(this, out);
    return out.toBytes();
  }

  public static StoredConfig fromBytes(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    int format = in.getByte();
    if (format == 1) {
      return new StoredConfig(FirstFormat.CODEC.decode(in).upgraded());
    } else if (format != FORMAT) {
      throw new MalformedException(
          "a stored configuration has format " + format + ", and this build reads 1 to " + FORMAT);
    }
    return BODY.decode(in);
  }
}
