# A handover kept a node with an unreadable log end stopped

**Found by** a tester, on real processes. No release had it.

**How it showed.** A node could not [read the end of its log](unreadable-end-of-the-log.md). Both other nodes had every partition, yet it stopped at each start. Nothing was lost.

**Cause.** The managers asked that each partition's floor be of its present term. A handover among the same members begins a term and raises no floor, so one such move after the node had left was enough.

**Fix.** A term that began with a handover also counts, if no former has to vouch for it.

**Test.** `BadSectorTest.alsoIfPrimariesHaveMovedAmongTheOthersMeanwhile`.
