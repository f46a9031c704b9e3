# A second rebuild went back to a dropped history

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/rebuild-goes-back-to-a-dropped-history`).

**How it showed.** Late nodes kept a history that a rebuild had missed, and the cluster went on. After another rebuild, partitions restarted from the old history unasked, and up to 300 of 300 newer writes were lost.

**Cause.** A gap outlives its rebuild, and any history inside one was taken up.

**Fix.** None is if the partition's floor, its last recovery or any log that answered is later (`ForgottenHistories.wasSucceeded`).

**Test.** `RebuildMemoryTest.aLaterRebuildDoesNotGoBackToIt`.
