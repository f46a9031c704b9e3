package dev.understudy.service.consumers;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;

/**
 * How often an operator has accepted a loss of a partition's writes. It is a row, because a
 * configuration does not move with the data to a standby or into a backup.
 *
 * @param cluster where the latest was
 * @param version that cluster's, at the latest
 */
public record Recoveries(long count, long cluster, long version) {
  static final Recoveries NONE = new Recoveries(0, 0, 0);
  static final Codec<Recoveries> CODEC = Records.growing(Recoveries.class);

  /** Whether that recovery has been counted. Version 0 stands for none. */
  public boolean include(long inCluster, long atVersion) {
    return atVersion <= (inCluster == cluster ? version : 0);
  }
}
