# Reads counted towards the 8 s that a write must wait

**Found by** a tester of replication, on real processes. Two of three nodes were killed under 2,000 reads a second. The first write, 12 s later, was saved on one disk after 0.02 s.

**Cause.** The primary started its clock at any request, and stopped it only at a tick that found no read waiting. While the managers confirm each read, one always waits.

**Fix.** The clock runs only while a caller waits for a commit: a write, a read behind an earlier term's open write, or a heap service's answer that waits for its digest.

The same mistake had two more forms, found by reading and mended with it. An entry that shortens the id window counted as a waiting write, although reads pass it. And a wait that a node carried into its next term stayed on after its write had been turned away unlogged. Neither has a test of its own.

**Test.** `GoingAloneTest.readsDoNotCountTowardsTheWaitOfAWrite`. On real processes the write now waits 8.07 s.
