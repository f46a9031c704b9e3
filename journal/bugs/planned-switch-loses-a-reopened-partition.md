# A planned switch lost the writes of a reopened partition

**Found by** a tester, on real processes. Two standbys ran `promote` at once. One gave up and reopened a partition, which took 20 writes. The other, cut off from the source, opened without them and exited with 0.

**Cause.** Once the first partition has its final seal, the source's role seals the rest for good, reopened or not. `promote` saw its own address in each, and took that for its own seal.

**Fix.** The standby opens only if each partition is still at the attempt for which it caught up. Otherwise the command fails, and its next run waits for the later writes. A second wait in the same run was not chosen, since every switch would pay for it.

**Cost.** In that case neither cluster serves until `promote` is run again.

**Test.** `StandbyClaimsTest.aSwitchKeepsTheWritesOfAPartitionThatARivalHasReopened`, seen to lose its write without the fix.
