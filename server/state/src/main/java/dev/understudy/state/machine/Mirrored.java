package dev.understudy.state.machine;

import dev.understudy.protocol.Role;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's partition follows, and how far it has come. The row stays after a promotion.
 *
 * @param source the address of that cluster, with its id
 * @param sourcePartitions how many that has
 * @param steps counts the changes to this row, so that a step made for an earlier one does nothing
 * @param position the parent's last entry that is here
 * @param throughMillis every write that the parent acknowledged before then is here, or 0
 * @param mayLose whether an operator lets it follow a history that lacks its position
 * @param ownAddress where its parent is to send callers, after a forced promotion
 * @param keptSinceMillis it still has every parcel that was settled since then
 */
public record Mirrored(
    String source,
    int sourcePartitions,
    long sinceMillis,
    long steps,
    Phase phase,
    Position position,
    long throughMillis,
    boolean mayLose,
    String ownAddress,
    long keptSinceMillis) {
  private static final Codec<Mirrored> CODEC = Records.growing(Mirrored.class);
  private static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.MIRRORED);
  private static final byte[] ROW = {0};
  private static final byte[] SCHEMA_ROW = {1};

  /** It is stored by position. */
  public enum Phase {
    FOLLOWING,
    /** Its rows are being replaced, and are of no use meanwhile. */
    COPYING,
    /** It takes nothing more from its parent. */
    PROMOTED
  }

  /** Null unless the partition is or was a standby. */
  public static @Nullable Mirrored in(SystemRows rows) {
    byte[] value = rows.system(GROUP).get(ROW);
    return value == null ? null : CODEC.fromBytes(value);
  }

  public void saveIn(SystemRows rows) {
    rows.system(GROUP).put(ROW, CODEC.toBytes(this));
  }

  /** What a service must be able to run, to read the rows. It is empty until there are any. */
  static byte[] schemaIn(SystemRows rows) {
    return Objects.requireNonNullElse(rows.system(GROUP).get(SCHEMA_ROW), new byte[0]);
  }

  public static void saveSchema(byte[] schema, SystemRows rows) {
    rows.system(GROUP).put(SCHEMA_ROW, schema);
  }

  /** False until it has first caught up, and while its rows or its parent's are being replaced. */
  public boolean isUsable() {
    return throughMillis > 0;
  }

  /** Whether it will become usable without its parent, from a {@link StagedCopy}. */
  public boolean isUnpacking() {
    return phase == Phase.COPYING && !position.equals(Position.EMPTY);
  }

  /** Its source, where the role has it. */
  public Role.Elder elderIn(Role role) {
    return new Role.Elder(role.latestAddressOf(source), sourcePartitions);
  }

  public Mirrored then(Phase next, Position reached, long reachedMillis) {
    return new Mirrored(
        source,
        sourcePartitions,
        sinceMillis,
        steps + 1,
        next,
        reached,
        reachedMillis,
        mayLose && reached.equals(position) && reachedMillis == throughMillis,
        "",
        keptSinceMillis);
  }

  public Mirrored promotedAs(String address) {
    return new Mirrored(
        source,
        sourcePartitions,
        sinceMillis,
        steps + 1,
        Phase.PROMOTED,
        position,
        throughMillis,
        false,
        address,
        keptSinceMillis);
  }

  public Mirrored keepingSince(long millis) {
    return new Mirrored(
        source,
        sourcePartitions,
        sinceMillis,
        steps,
        phase,
        position,
        throughMillis,
        mayLose,
        ownAddress,
        millis);
  }
}
