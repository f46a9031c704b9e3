package dev.understudy.state.machine;

import dev.understudy.env.ClusterAddress;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.ids.Restoration;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Where a partition stands between two clusters, as of a position.
 *
 * @param schema as {@link Mirrored#schemaIn}, if it was asked for
 */
public record Station(
    Restoration restoration, Position position, @Nullable Mirrored mirrored, byte[] schema) {
  public static final Codec<Station> CODEC = Records.growing(Station.class);

  public Mode mode() {
    return restoration.mode();
  }

  /** Whether the cluster with that address has taken over for good. */
  public boolean isSucceededBy(String address) {
    return !successor().isEmpty()
        && ClusterAddress.idIn(successor()) == ClusterAddress.idIn(address);
  }

  /** Whether it has been promoted by force, and has yet to tell the cluster at that address. */
  public boolean mustStop(String address) {
    return mode() == Mode.SUCCEEDING
        && mirrored != null
        && ClusterAddress.idIn(mirrored.source()) == ClusterAddress.idIn(address);
  }

  /** Whether it takes nothing more from its parent. A long outbox may still keep it closed. */
  public boolean isPromoted() {
    return mirrored != null && mirrored.phase() == Mirrored.Phase.PROMOTED;
  }

  /** Whether it is closed, and a promotion would open it. */
  public boolean isPromotable() {
    return mode() == Mode.STANDBY && mirrored != null && mirrored.isUsable();
  }

  public boolean isUnpacking() {
    return mode() == Mode.STANDBY && mirrored != null && mirrored.isUnpacking();
  }

  /** As {@link Restoration#successor}. */
  public String successor() {
    return new String(restoration.successor(), StandardCharsets.UTF_8);
  }
}
