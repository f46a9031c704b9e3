# Replicas that waited for a copy filled their disks

**Found by** a tester (`store/two-flipped-bits-fill-the-disks`). Mending ended that script's case, but not that of rows which are damaged everywhere.

**Cause.** The one state gives no copy, and a log without a state was never trimmed. Its node then refused the writes of all its partitions.

**Fix.** Such a log [keeps to the limit](../logs-without-a-state.md). The partition still stays on one machine.

**Test.** `DamagedRowsTest.thoseThatWaitForSuchACopyKeepTheirLogsToTheLimitAndTakeALaterOne` had 1.2 MB of log at a limit of 64 KB.
