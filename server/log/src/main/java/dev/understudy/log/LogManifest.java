package dev.understudy.log;

import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.List;

/**
 * What a log knows apart from its partitions. A batch with a manifest also has the shape of every
 * partition, so recovery needs nothing but entries from the batches before it.
 *
 * @param segmentBytes the length that the segment's file had when it was taken into use
 */
record LogManifest(
    Member self, long cluster, List<Mark> earlierBoots, List<Mark> witnessed, long segmentBytes) {
  static final Codec<LogManifest> CODEC = Records.codec(LogManifest.class);

  /** Early releases stored other nodes' marks, here and in the manifest. Nothing uses them. */
  record Witnessed(List<Mark> marks) {
    static final Codec<Witnessed> CODEC = Records.codec(Witnessed.class);
  }
}
