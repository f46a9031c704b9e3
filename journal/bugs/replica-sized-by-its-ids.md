# A replica of the disk store was as large as its request ids

**Found by** a tester of [the larger reserve](large-replica-cannot-shrink.md), which ignored a replica of 340 MB.

**Cause.** The size of the last checkpoint took the place of the store's own figure. The disk store's checkpoint holds only the request ids. So a node that was short of space named the replicas with the most ids as its largest.

**Fix.** The larger figure counts.

**Test.** `LargeReplicaTest.aSavedReplicaIsAsLargeAsItsRows`. The tester's script went by that reserve, which was undone.
