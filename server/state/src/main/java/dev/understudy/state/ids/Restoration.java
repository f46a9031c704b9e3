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
 * @param ids what has arrived of the backup's request ids, while the stage is {@code LOADING}
 */
public record Restoration(Stage stage, long backup, long steps, byte[] ids) {
  static final Codec<Restoration> CODEC = Records.codec(Restoration.class);

  /** What a partition holds. It is stored by position. */
  public enum Stage {
    /** No write has ever run. */
    EMPTY,
    /** A restore has begun, and calls are refused. */
    LOADING,
    /** The backup's state, unchanged. */
    RESTORED,
    /** Writes have run. */
    USED
  }

  /** A partition that no restore has touched. */
  public static Restoration none(Stage stage) {
    return new Restoration(stage, 0, 0, new byte[0]);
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
