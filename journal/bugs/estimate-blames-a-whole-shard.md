# One bad block stopped all of a stream's partitions on a node

**Found by** `DamagedStreamsTest.membersThatAreEachDamagedInAnotherPartitionAllBecomeWhole`, once a change elsewhere had shifted its timing.

**How it showed.** Three members were each damaged in another partition. Two of them counted all 40 partitions as damaged, so they could mend nobody, and the stream never became whole.

**Cause.** The count of deleted rows met the block first. Unlike calls, merges and the scrubber, it did not say which groups needed it.

**Fix.** It names the group that it was reading, or those under a block of the directory.
