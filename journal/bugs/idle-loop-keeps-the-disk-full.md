# An idle loop keeps its log for an absent node though the disk is full

**Found by** a tester of [the fix for one loop](log-for-an-absent-node-fills-the-disks.md), with `--loops 2` on disks of 500 MB. One loop kept 421 MB, the other found no room, and half of the partitions waited. Nothing was lost.

**Cause.** Only the loop whose write fails makes room. An idle one makes no file, so it never learns of the shortage.

**Fix.** Every loop reads the free space, and its log keeps to about half of its share. See [disk space](../disk-space.md).

**Tests.** `SharedLogTest.theyGoFromAnIdleLogWhoseDiskAnotherLoopHasFilled`, and `DiskSpaceTest`, where the node finds the shortage by itself.
