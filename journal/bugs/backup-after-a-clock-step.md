# A step of the backup machine's clock lost messages

**Found by** a tester, on real processes. The clock went back by 60 s during a `backup` of a service with an outbox. The restore then lost messages, or was refused.

**Cause.** The wait for a moment common to all partitions compared the wall clock with its own earlier readings, and so did not wait.

**Fix.** It asks each primary for its position after the last partition is saved, and waits until the synced archive has those. Durations go by the monotonic clock. A restore of such a service refuses an archive that ends before a partition was saved.

**Cost.** One more question for each partition, and about half a second.

**Test.** `ArchiveCutTest.anArchiveThatEndsBeforeAPartitionWasSavedHasNoCommonMoment` shows the refusal. The wait was checked on real processes under libfaketime, which the tests do not have.
