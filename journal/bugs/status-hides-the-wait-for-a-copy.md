# `status` hid the wait for a second copy

**Found by** a tester on real processes (`checks/bugs/operator/status-hides-the-wait-for-a-second-copy`). With `min_copies = 2`, writes waited for a minute's copy while the partition counted as serving and fully replicated.

**Cause.** The warning still assumed that a named learner ends the wait. A dead member counted as a replica until it had been replaced.

**Fix.** Such a partition gets the warning and does not count as serving. A dismissed member counts as missing. `recover` keeps its own, narrower idea of a partition that does not serve, so that no consent reaches one that merely waits.

**Test.** `StandInTest.aPartitionThatWaitsForOneSaysSo`.
