# Partitions waited for a node whose disk was full

**Found by** exploration: seed 4200404292. Its scenario failed in 3 of 9 runs.

**Cause.** A disk filled to the last byte, so its node counted as down, and its partitions waited `copy_delay` for its return. Another member was nearly full, and a partition that lacks a member is not moved.
So writes were refused for lack of space beside three empty nodes.

**Fix.** A node that is heard to be short of space is not waited for, whatever its health. It would not be taken back anyway. None of 20 runs fails.

**Test.** `OpenSeedsTest.noPartitionWaitsForANodeWhoseDiskHasStoppedForBeingFull`.
