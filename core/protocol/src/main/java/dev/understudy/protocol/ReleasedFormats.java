package dev.understudy.protocol;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the configurations and entries that only earlier releases wrote. */
final class ReleasedFormats {
  private static final long SECOND_RULES = 1L << Integer.SIZE;

  private record FirstEvidence(
      EntryId floor, List<Integer> vouchers, List<EntryId> doubtedOpenings) {}

  private record FirstConfig(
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
    static final Codec<FirstConfig> CODEC = Records.codec(FirstConfig.class);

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

  private ReleasedFormats() {}

  static Config firstConfig(Decoder in) {
    return FirstConfig.CODEC.decode(in).upgraded();
  }

  /** Up to release 0.4, a term's first entry had them negated in place of its elapsed time. */
  static @Nullable IdRules idRules(long elapsed) {
    return elapsed < 0 ? new IdRules((int) -elapsed, elapsed <= -SECOND_RULES) : null;
  }
}
