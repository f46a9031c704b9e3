# A recovered partition on the last machine answered no read until a write came

**Found by** exploration with more lasting cuts than it usually draws.

**How it showed.** `recover` restarted a partition on a node that reached no other machine. It had only reads from then on, and they waited for the rest of the run.

**Cause.** Reads wait until the recovered history has a floor, since another `recover` could still undo it. On one machine only going on alone sets a floor, and only a write started the wait for that.

**Fix.** Such a read waits for a commit, as a read behind an earlier term's write does. `Primary.isHistorySettled` now decides both whether the read may be served and whether it waits for a commit.

**Cost.** After 8 s of such reads the partition goes on with one copy, so a later write does not wait 8 s itself. With `min_copies = 2` the reads still wait for a second machine.

**Test.** `GoingAloneTest.aRecoveredPartitionOnTheLastMachineCanBeRead`.
