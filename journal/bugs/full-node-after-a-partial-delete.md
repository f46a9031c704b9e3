# A full node could stay out after a partial delete

**Found by** a tester, in one of two runs. The node had 22 MB free and 50 MB of log, and soon none.

**Causes.** There were four, and each was enough.

| Cause | Fix |
|---|---|
| A former replayed its log at its start, and flushed the rows. The log goes only once all of it is flushed. | It does so only if it has room for the whole log. |
| That question, and the store's first merges, came before the first reading of the space, and none counts as plenty. | The disk is read as it opens, and the gauge before the first configuration. |
| Files of up to 39 MB had runs of many partitions, and a file goes only with its last run. Five merges in a row each fitted in half of what was free, gave nothing back, and left 1 MB. | A flush or a merge begins no further run in a file that has a 128th of the free space, and at least 64 KB. Files then had at most 6 MB. |
| The other nodes had room, and so kept 127 MB for about 70 of live rows. At that size the managers saw no room on the full one, which had 121. | They recall it if the copies would leave it half of its reserve, as for any return. |

| On real processes, on busy cores | Whole again |
|---|---|
| No fix | 0 of 1 |
| The first alone, which had no effect for lack of a reading | 5 of 7 |
| The first two | 2 of 7 |
| The first three | 12 of 14 |

**A wrong guess.** After that lucky second row I took the replay for the whole cause. A log of each file's writer showed merges.

In the emulator, with 3 to 10% free, the first two fixes raised 13 of 16 runs to 16.

**Not chosen.** Letting a former delete a state that two members have overtaken needs no room at all. But a saved write could then be lost while a disk that acknowledged it still works.

**Cost.** With under 4 GB free, flushes and small merges write more files. Files that were written while the disk had room stay as large as they are.

**Tests.** `DiskSpaceTest.soDoesOneThatStopsBeforeItHasStoredItsLastWrites`, `SpacePlacementTest`, and `store/dropped-node-stays-full-after-a-partial-delete`.
