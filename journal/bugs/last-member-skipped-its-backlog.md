# The last member could not use the writes that it had acknowledged

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/last-member-skipped-its-backlog`).

**How it showed.** A returning node skipped its backlog and became the only backup. The primary's disk was lost before the backlog had come, and with it the 100 writes that both had acknowledged. Nothing had warned of one copy.

**Cause.** A stand-in's log counted as a second machine, also for `min_copies = 2`, though it is useless without the state before it.

**Fix.** With `min_copies = 2` a node becomes a member only with the whole state, which the primary and the managers both check. With 1, a write waits 3 s for that, and a returning node skips its backlog only after 6 s. Then the partition goes on as before, but counts as alone, and `status` does not list the stand-in as a backup. A dismissed member that works again is preferred to a stand-in.

**What is left.** With `min_copies = 1`, a copy that takes longer than the wait, and the loss of the only whole disk, those writes are still lost, as in any partition that is alone. The tester's script passes because the node is no longer called a backup, and `stand-in-without-the-state` beside it shows that `recover` names the loss. No rule can both resume within 15 s and have two copies, where a copy takes longer.

The wait has since become [8 s from the failure](../two-copies-or-15-seconds.md). `StandInTest.aWriteWaitsForAMemberThatRestartsAndThenSurvivesOnItAlone`, and the larger case of the first test below, failed before that.

**What failed.** The 8 s of going alone came on top of other waits. Writes took 17.5 s in `last-replica`, which the preference for a working member cured, over 15 s on lossy links, and 13 s on slow disks. Hence the 3 s, less ten syncs, and no wait after a recovery or on full disks.

**Cost.** A partition with one member left waits up to 3 or 6 s, where it took milliseconds. With two replicas that is every failure. `SecondFaultTest`'s longest wait rose from under 0.9 s to 1.9 s. With `min_copies = 2`, writes wait for the whole copy, which in one explored seed with syncs of 800 ms took 17 s.

**Test.** In `StandInTest`: `aWriteWaitsForItsCopyAndThenSurvivesOnItAlone`, `withTwoCopiesRequiredAWriteWaitsHoweverLongThatTakes` and `aPartitionThatGoesOnBesideOneIsAloneAndSaysSo`. On real processes, `checks/bugs/operator/two-copies-count-a-stand-in`.
