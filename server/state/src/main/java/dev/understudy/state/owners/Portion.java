package dev.understudy.state.owners;

import dev.understudy.protocol.Partitioning;
import dev.understudy.service.consumers.GroupRows;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one partition takes over from a cluster with as many partitions, or with a fraction of them.
 * Partitions are ranges of a hash, so all of it comes from one <i>parent</i>.
 */
public final class Portion {
  private static final byte[] DUE = DueIndex.group();
  private static final byte[] SETBACKS = OverdueCounts.group();

  private final int child;
  private final int children;
  private final int factor;

  /** Null if it takes all. */
  private final @Nullable Owners owners;

  /** Throws {@link IllegalArgumentException} if the service cannot pass to that many partitions. */
  public Portion(Schema schema, int parents, int children, int child) {
    if (parents <= 0 || children % parents != 0) {
      throw new IllegalArgumentException(
          "the data has %d partitions and this cluster has %d. Create it with --partitions %1$d, or with a multiple of that"
              .formatted(parents, children));
    }
    this.child = child;
    this.children = children;
    factor = children / parents;
    owners = factor == 1 ? null : new Owners(schema, parents);
  }

  public int parent() {
    return child / factor;
  }

  public boolean isWhole() {
    return owners == null;
  }

  /** False if the group is of another child's key. It throws as {@link Owners#keyOf} does. */
  public boolean takesFrom(byte[] group) {
    String key = owners == null ? null : owners.keyOf(group, parent());
    return key == null || Partitioning.partitionOf(key, children) == child;
  }

  /**
   * The same for a row of a group that it takes from. Each child has all of the feed, so that any
   * cursor of the parent holds there, and counts its own setbacks.
   */
  public boolean takes(byte[] group, byte[] row) {
    if (isWhole()) {
      return true;
    } else if (Arrays.equals(group, DUE)) {
      return takesFrom(DueIndex.Item.of(row).group());
    } else if (GroupRows.isSpace(group)) {
      return GroupRows.belongsIn(row, child, children);
    }
    return !Arrays.equals(group, SETBACKS) || Arrays.equals(row, OverdueCounts.pauseKey());
  }

  /** The rows that stand for one of the parent's marks, since its sender is divided too. */
  public List<byte[]> marksFor(byte[] row) {
    return Marks.dividedKeys(row, factor);
  }

  /**
   * Puts a parcel of the parent into the child's outbox, if one of the child's keys has sent it.
   */
  public void takeParcel(Parcel parcel, SystemRows rows) {
    new OutboxTable(rows).inherit(parcel, child, children, 0);
  }
}
