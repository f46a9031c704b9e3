package dev.understudy.node.session;

import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a node's small files as only earlier releases wrote them. */
final class ReleasedFormats {
  private record FirstCharter(byte[] plan, List<Charter.Run> roster) {}

  private record FirstContents(@Nullable FirstCharter charter, List<Long> promised) {}

  private ReleasedFormats() {}

  static CharterFile.Contents firstCharter(Decoder in) {
    FirstContents contents = Records.codec(FirstContents.class).decode(in);
    FirstCharter old = contents.charter;
    return new CharterFile.Contents(
        old == null ? null : new Charter(old.plan, old.roster, new byte[0], 0), contents.promised);
  }
}
