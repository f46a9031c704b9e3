package dev.understudy.state.ids;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.Arrays;

/**
 * What a partition remembers of the restore that filled it. It is kept with the request ids because
 * it does their job for the restore's own steps: each takes effect once.
 *
 * @param backup identifies the backup
 * @param steps how many steps have taken effect
 * @param ids what has arrived of the backup's request ids, while the stage is {@code LOADING}.
 *     While it is {@code SEALED}, the successor's address in UTF-8, once there is no way back.
 */
public record Restoration(Stage stage, long backup, long steps, byte[] ids) {
  static final Codec<Restoration> CODEC = Records.codec(Restoration.class);

  // These stand in place of a backup, whose id is odd.
  private static final long FOLLOWING = 4;
  private static final long SUCCEEDING = 6;

  /** What a partition holds. It is stored by position. */
  public enum Stage {
    /** No write has ever run. */
    EMPTY,
    /** A restore has begun, and calls are refused. */
    LOADING,
    /** The backup's state, unchanged. */
    RESTORED,
    /** Writes have run. */
    USED,
    /** It has stopped for a standby to take over, and calls are refused. */
    SEALED
  }

  /** A partition that no restore has touched. */
  public static Restoration none(Stage stage) {
    return new Restoration(stage, 0, 0, new byte[0]);
  }

  /** It counts as a restore that has loaded rows, so that it can be given up as one. */
  public static Restoration following(byte[] idsSoFar) {
    return new Restoration(Stage.LOADING, FOLLOWING, 2, idsSoFar);
  }

  public static Restoration promoted(boolean owesNotice) {
    return new Restoration(Stage.USED, owesNotice ? SUCCEEDING : 0, 0, new byte[0]);
  }

  public Mode mode() {
    return switch (stage) {
      case LOADING -> backup == FOLLOWING ? Mode.STANDBY : Mode.RESTORING;
      case SEALED -> Mode.SEALED;
      case EMPTY, RESTORED, USED -> backup == SUCCEEDING ? Mode.SUCCEEDING : Mode.OPEN;
    };
  }

  /** The address of the cluster that has taken over for good, in UTF-8. Otherwise it is empty. */
  public byte[] successor() {
    return stage == Stage.SEALED ? ids : new byte[0];
  }

  public Restoration loaded(long from, byte[] moreIds) {
    byte[] all = moreIds.length == 0 ? ids : Arrays.copyOf(ids, ids.length + moreIds.length);
    System.arraycopy(moreIds, 0, all, ids.length, moreIds.length);
    return new Restoration(Stage.LOADING, from, steps + 1, all);
  }

  public Restoration finished() {
    return new Restoration(Stage.RESTORED, backup, steps + 1, new byte[0]);
  }

  public Restoration used() {
    return stage == Stage.USED ? this : new Restoration(Stage.USED, backup, steps, ids);
  }
}
