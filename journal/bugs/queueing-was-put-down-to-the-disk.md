# A cold call's queueing was put down to the disk

**Found by** reading the code. No release has it.

**Cause.** The log of slow calls and the traces counted all the time between two runs of a call as "reading the disk". But a call whose rows have come queues for its worker again, so a busy worker looked like a slow disk.

**Fix.** The time at the disk ends with the fetch. For a call that waits behind another of its key, it ends when that call is resumed.

**Test.** `DiskTimeTest`, where 2 s behind a blocked worker had counted as the disk's.
