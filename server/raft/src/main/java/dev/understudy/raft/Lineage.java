package dev.understudy.raft;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where a log comes from.
 *
 * @param boot the run that wrote it
 * @param epoch 0, or the first term of a group that was rebuilt. A log of a lower epoch is void.
 * @param writtenOff the disks that an operator has declared gone for good, or whose successors have
 *     answered for them in an election
 */
record Lineage(long boot, long epoch, List<Long> writtenOff) {
  static final Lineage NONE = new Lineage(0, 0, List.of());

  Lineage inBoot(long newBoot) {
    return new Lineage(newBoot, epoch, writtenOff);
  }

  Lineage inEpoch(long newEpoch) {
    return newEpoch == epoch ? this : new Lineage(boot, newEpoch, List.of());
  }

  Lineage writingOff(List<Long> disks) {
    return new Lineage(
        boot, epoch, Stream.concat(writtenOff.stream(), disks.stream()).distinct().toList());
  }
}
