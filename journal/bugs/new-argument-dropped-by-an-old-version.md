# A partition on the old version acknowledged a call without its new argument

**Found by** a tester of services. The new version's `load` failed for one partition, which stayed on the old version as it should.
`post(room, "secret", onlyFor = "ann")` was answered OK there, and posted for all.

**Cause.** The gate checks a call against the cluster's schema, and the old code's reader skips what follows its last parameter or field.

**Fix.** Each replica checks a heap call against the schema of the version that the partition runs, and drops it with the reason. The primary cannot refuse it
before logging, since it does not know yet whether a change of version ahead of it in the log will succeed.
Writes that earlier releases logged run as they did, since their callers were answered.

**Cost:** a heap call's arguments are walked once more on each replica.

**Tests:** `HeapReplicasTest.aPartitionThatStaysOnItsVersionDropsCallsThatUseTheNext` and `aWriteThatTheLastReleaseAcknowledgedWithoutItsNewArgumentStays`.
