# A backup deleted the objects that a restore was reading

**Found by** a tester of release 0.7, on real processes. A restore that began during a backup's last listing failed after it had closed the partitions.

**Cause.** The backup looked for readers only before its commit. The reader also compared two fresh readings of the control object, and not the one by which it had found its files.

**Fix.** The backup looks again after its commit, and waits before it deletes. The reader appears, and then checks that its own manifest is still in force. So one of them sees the other.

**Cost.** A backup also waits for a restore of the new one that has begun in that moment.

**Test.** `BucketFaultsTest.aRestoreThatBeginsJustBeforeACommitKeepsItsBackup`.
