# Lost rows barred every copy of their partition, and of its stream

**Found by** a tester of release 0.7, and for a returning disk by a later one.

**How it showed.** One row was damaged beyond parity on all replicas. A replaced node never got the partition. On a stream's last member, or beside a node that returned on its old disk, none of the stream's partitions got a copy.

**Cause.** A copy was all or nothing.

**Fix.** From level 4 it goes [as it is](../lost-rows.md), and says what it lacks.

**Cost.** A fourth format of the store's list, only while a run has a bad place. A node that had an older state keeps its files until an operator deletes them.

**Tests.** In `DamagedRowsTest`, `theOtherRowsGetASecondCopyThoughSomeAreOnNoReplica`, `suchACopyKnowsWhatItLacksAfterARestartAndIsMendedByAFormerThatReturns` and `aStateThatIsTooOldToMendTakesSuchACopyAndKeepsItsOwnFiles`. Also `DamagedStreamsTest.theOtherPartitionsGetCopiesThoughOneIsDamagedOnTheLastMember`, and `streams/returning-disk-keeps-a-damaged-stream-undivided`.
