package dev.understudy.state.runs.file;

import dev.understudy.protocol.PartitionRanges;

/**
 * A place of a run that neither more tries nor its parity have made readable. The store's list and
 * copies carry it, so that a replica which has the place does not pass for whole.
 *
 * @param offset from the start of the run
 * @param isDamage whether it gave wrong bytes, and not an error
 * @param partitions those that are known to need it
 */
public record BadPlace(long offset, int length, boolean isDamage, PartitionRanges partitions) {
  /** A copy has zeros for what its source could not read. */
  BadPlace inACopy() {
    return new BadPlace(offset, length, true, partitions);
  }
}
