package dev.understudy.node.session;

import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's small files as earlier releases have them. */
final class ReleasedFormats {
  private static final Codec<SecondContents> SECOND = Records.codec(SecondContents.class);

  private record FirstCharter(byte[] plan, List<Charter.Run> roster) {}

  private record FirstContents(@Nullable FirstCharter charter, List<Long> promised) {}

  private record SecondCharter(
      byte[] plan, List<Charter.Run> roster, byte[] schema, long schemaVersion) {}

  private record SecondContents(@Nullable SecondCharter charter, List<Long> promised) {}

  private ReleasedFormats() {}

  static CharterFile.Contents secondCharter(Decoder in) {
    SecondContents contents = SECOND.decode(in);
    SecondCharter old = contents.charter;
    return new CharterFile.Contents(
        old == null
            ? null
            : new Charter(old.plan, old.roster, old.schema, old.schemaVersion, List.of()),
        contents.promised);
  }

  static void writeSecondCharter(CharterFile.Contents contents, Encoder out) {
    Charter now = contents.charter();
    SECOND.encode(
        new SecondContents(
            now == null
                ? null
                : new SecondCharter(now.plan(), now.roster(), now.schema(), now.schemaVersion()),
            contents.promised()),
        out);
  }

  static CharterFile.Contents firstCharter(Decoder in) {
    FirstContents contents = Records.codec(FirstContents.class).decode(in);
    FirstCharter old = contents.charter;
    return new CharterFile.Contents(
        old == null ? null : new Charter(old.plan, old.roster, new byte[0], 0, List.of()),
        contents.promised);
  }
}
