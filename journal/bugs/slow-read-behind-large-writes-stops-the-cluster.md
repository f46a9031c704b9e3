# A slow read behind large writes stopped all writes

**Found by** a tester, on real processes.

**Showed as** small calls of other partitions that took seconds.

**Cause.** The writes' entries waited behind the read to be applied, and filled the worker's queue. The node then held up every primary that it backs.

**Fix.** Up to 32 MB of entries behind clients' slow calls no longer count. The budget for uncommitted writes already bounds them.

**Tests.** `WatchdogTest.entriesBehindASlowCallDoNotFillTheQueueForOthers` and `checks/bugs/stalls/slow-read-behind-large-writes-stops-the-cluster`.
