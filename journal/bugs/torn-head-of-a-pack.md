# Erasing one checkpoint could lose another in the same file

**Found by** reading the code. `ManyCheckpointsTest.aPowerLossWhileOneIsErasedCostsNoOtherInItsFile` failed on seed 50.
The earlier test of power loss had 12 partitions, whose slots all fit in one sector.

**Cause.** The head of a shared file was written again in place, with the later slots moved up by one. A power loss
could keep the old sector before a boundary and the new one after it, in both copies of the head. The slot that crossed the
boundary was then in neither, and a durable checkpoint was gone although the log had been trimmed to it.

**Kind of fault:** an overwrite in place changed bytes that had to survive it. A slot now stays where it is, and erasing one only zeroes it.
