# Rows that no replica can read

A partition with such rows gives no copy and no backup. On a stream's last member it keeps its neighbours on one disk too. The aim was to store what is lost as a fact that checkpoints, copies and backups carry. **That is not built.** These options were worked out from the code, and only the last was run.

| Option | What stands in its way |
|---|---|
| Rewrite the runs without the holes, and mark those ranges as lost | A hole is the key range of a bad block, and one block of a small, new run can span most of a partition. Its filter lets nearly all of those keys be served today, from older runs. The rewrite would destroy them. |
| Drop only the bad block, and store its range and filter as a mark that fails reads | Nothing readable goes. But older values lie under the mark, so the memory store, `export`, restores and standbys must all obey it, or they answer wrongly. A standby or an archive that has the true rows would get the mark too. And a backup with holes would replace the last one that has those rows. |
| Copy a stream without the partition, and mark it as lacking | The receiver counts as a copy, so the managers may release or move the only replica that has the partition's readable rows. |
| Copy the runs as they are, bad block and all | It gives nothing up, and looks the most promising. The receiver must be told of the flaws, or it passes for whole and its source is replaced from it. Pieces that are cut cannot be rebuilt, and a partition that has lost its ids has entries that it cannot apply. |
| **[Divide the partition out](bugs/one-damaged-partition-keeps-its-streams-log.md), whatever `regroup` says** | Chosen for now. It stores no new format, and makes a stream no worse than lone partitions while two members have the state. |

Three marked tests show what is left: `DamagedRowsTest.theOtherRowsGetASecondCopyThoughSomeAreOnNoReplica`, and in `DamagedStreamsTest`, `theOtherPartitionsGetCopiesThoughOneIsDamagedOnTheLastMember` and `soDoesTheEndOfAFile`.
