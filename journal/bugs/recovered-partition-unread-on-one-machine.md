# A recovered partition on the last machine answers no read until a write comes

**Found by** exploration with more lasting cuts than it usually draws. **It is not fixed.**

**How it shows.** `recover` restarted a partition on a node that reached no other machine. It had only reads from then on, and they waited for the rest of the run.

**Cause.** Reads wait until the recovered history has a floor, since another `recover` could still undo it. On one machine only going on alone sets a floor, and only a write starts the wait for that.

**Left to try.** Count such a read as waiting for a commit in `Primary.isCommitAwaited`, as a read behind an earlier term's write is. That one line passes the test, and has had no other check.

**Test,** expected to fail: `GoingAloneTest.aRecoveredPartitionOnTheLastMachineCanBeRead`.
