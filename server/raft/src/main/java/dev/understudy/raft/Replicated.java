package dev.understudy.raft;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The state that the managers replicate, and the events that its owner hears of. No method is
 * called from inside a call to {@link Raft}, and each may call {@link Raft} freely.
 */
public interface Replicated {
  /** Applies a committed command. Indexes rise, with gaps. Every manager sees the same sequence. */
  void apply(long term, long index, byte[] command);

  /**
   * Freezes the state as of the last command applied. The chunks are drawn over many turns while
   * later commands are applied, so this call should only copy references, and {@code next} should
   * do the encoding, about 100 KB to 1 MB at a time.
   */
  Iterator<byte[]> snapshot();

  /** Empties the state. The chunks of a snapshot follow, or the commands from the first on. */
  void reset();

  /** Takes the next chunk of a snapshot, exactly as {@link #snapshot} gave it. */
  void restore(byte[] chunk);

  /** The state is whole again after {@link #reset}. */
  default void onRestored() {}

  /** The cluster's id is known. Comes before any state, and with 0 after {@link Raft#abandon}. */
  default void onCluster(long cluster) {}

  /** The command, if any, with which a term opens that sure voters did not elect. */
  default byte @Nullable [] doubt() {
    return null;
  }

  /** How much longer than usual a leader whose machine answers may be silent, for its work. */
  default long busyNanos() {
    return 0;
  }

  /** This manager leads, and has applied every command of earlier terms. */
  default void onLeading(long term) {}

  /** It no longer leads. Commands that it proposed may yet be applied, or never. */
  default void onDeposed() {}

  /** {@link Raft#leader}, {@link Raft#seats} or {@link Raft#epoch} has changed. */
  default void onGroupChanged() {}

  /** On the leader: a follower has called {@link Raft#offerToLead} in this term. */
  default void onOffer(int follower, long weight) {}
}
