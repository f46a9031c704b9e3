package dev.understudy.state.machine;

import dev.understudy.env.ClusterAddress;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.ids.Restoration;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Changes a partition's part between two clusters, if it can. The result is its {@link Station}.
 */
public sealed interface Transition extends SystemCommand {
  /**
   * Makes an empty partition a standby. One that follows that cluster already takes the address.
   */
  record Enlist(String source, int sourcePartitions, boolean acceptsLoss) implements Transition {
    public Enlist {
      requireAddress(source);
    }
  }

  /**
   * Opens a standby's partition. A long outbox takes several.
   *
   * @param ownAddress that of its cluster, if its parent has yet to hear of it. Otherwise it is
   *     empty, and ends that duty.
   * @param resendSinceMillis it sends again the messages that were settled since then
   */
  record Promote(String ownAddress, long resendSinceMillis) implements Transition {
    /** For a partition whose parent has stopped for good. */
    public static Promote agreed() {
      return new Promote("", Long.MAX_VALUE);
    }
  }

  /** The same, and its timers wait for {@link ResumeTimers}. It needs feature level 3. */
  record PromotePaused(Promote promote) implements Transition {}

  /**
   * Closes a partition for a standby, or opens it again.
   *
   * @param attempt as {@link #attemptAt}, so that one which was delayed does nothing
   */
  record Seal(Kind kind, long attempt, String successor) implements Transition {
    /** It is logged by position. */
    public enum Kind {
      CLOSE,
      /** Ends the attempt, unless it has been made final. */
      REOPEN,
      /** Makes it final, if the partition is still closed for this attempt. */
      FORWARD,
      /** The same in any case, since the successor serves already. */
      EVICT
    }

    public Seal {
      if (kind == Kind.FORWARD || kind == Kind.EVICT) {
        requireAddress(successor);
      }
    }

    /** The attempt for which a partition is closed, or else its next. */
    public static long attemptAt(Restoration standing) {
      return standing.steps();
    }

    /** What it makes of a partition, or null if it does nothing. */
    public @Nullable Restoration after(Restoration before) {
      boolean isSealed = before.mode() == Mode.SEALED;
      if (before.stage() == Restoration.Stage.LOADING
          || before.successor().length > 0
          || (kind != Kind.EVICT && attempt != attemptAt(before))) {
        return null;
      }
      return switch (kind) {
        case CLOSE -> isSealed ? null : sealed(before, "");
        case REOPEN ->
            new Restoration(Restoration.Stage.USED, before.backup(), attempt + 1, new byte[0]);
        case FORWARD -> isSealed ? sealed(before, successor) : null;
        case EVICT -> sealed(before, successor);
      };
    }

    private static Restoration sealed(Restoration before, String address) {
      return new Restoration(
          Restoration.Stage.SEALED,
          before.backup(),
          before.steps(),
          address.getBytes(StandardCharsets.UTF_8));
    }
  }

  private static void requireAddress(String address) {
    try {
      ClusterAddress.idIn(address);
    } catch (IllegalArgumentException bad) {
      throw new MalformedException(String.valueOf(bad.getMessage()));
    }
  }
}
