# An archive or a standby stood still for good behind one silent member

**Found by** a test for [another bug](full-copy-drops-kept-messages.md), whose standby never took its copy. It showed a growing lag and no warning.

**Cause.** If the primary has dropped the next entry, the reader asks the other members, and took a full copy only once all had said no. One that served its own cluster, but was cut off from the reader, never did.

**Fix.** The search ends with the first round after 15 s.

**Cost.** An archive may get a gap that the silent member could have filled later.

**Test.** `StandbyClaimsTest.aMemberThatItCannotReachDoesNotKeepItFromAFullCopy`.

## A run that only looked alike

In seed 10200002951 of 0ec07d58 the archive "stood still through 28 s". From 20 s to the run's end, its nodes lose two packets in five. One short answer did not arrive in 10 s, and the next held 1,224 entries and was still on its way at the end. With the loss ended at 37.8 s, the same run has that answer at 39.9 s and has caught up at 40.3 s. So it is the known [lossy link](../slow-hardware.md#lost-packets).
