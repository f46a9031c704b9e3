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
record LogOrigin(long boot, long epoch, List<Long> writtenOff) {
  static final LogOrigin NONE = new LogOrigin(0, 0, List.of());

  LogOrigin inBoot(long newBoot) {
    return new LogOrigin(newBoot, epoch, writtenOff);
  }

  LogOrigin inEpoch(long newEpoch) {
    return newEpoch == epoch ? this : new LogOrigin(boot, newEpoch, List.of());
  }

  LogOrigin writingOff(List<Long> disks) {
    return new LogOrigin(
        boot, epoch, Stream.concat(writtenOff.stream(), disks.stream()).distinct().toList());
  }
}
