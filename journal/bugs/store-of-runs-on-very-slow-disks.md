# More long waits on very slow disks

**Found by** exploration. Of 50,000 seeds, 40 break P4 on slow hardware, where 28 of another 50,000 did before the [store of runs](../store-of-runs.md). These three scenarios have syncs of 800 ms.
They were chosen because they fail now, which favours the old build.

| Scenario | Failing seeds of 40 on `4871a9af` | On `1de3ca10` |
|---|---|---|
| 3100029063 | 0 | 7, and 0 without rare branches |
| 3100028169 | 8 | 15 |
| 3100025769 | 7 | 36, and 26 without rare branches, against 11 |

**Cause.** Flushes shared the disk's lane for bulk work, which runs in order. So each step of a flush waited behind the three syncs of a new list of runs, and those of merges and of the log's next segment: 3 to 4.7 s a step in the trace of the third scenario.
The store stayed full meanwhile, its disk counted as stopped after 4.5 s, and the only whole copy lost its roles. RocksDB had flushed on a thread of its own.

**Fix.** Flushes have their own lane (`Disk.Lane.FLUSH`). Before that, 0e28f45c had stopped a partition from freezing a third memtable while two wait, since each takes a copy of the request ids. What that gained alone was not recorded.

| The third scenario | Failing seeds of 40 |
|---|---|
| 757b2252, which has 0e28f45c | 19 |
| With the lane | 1 |
| 757b2252 with the memory store | 0 |

All three pass with their own seeds. In the one that is left, no store counts as stopped: a stand-in joins on a disk of 800 ms, which is [a known issue](../../docs/known-issues.md#slow-disks-and-bad-links).

**Wrong guesses.** That a flush rests while writes wait for it; forbidding that changed no seed's outcome. And that the rare branch with steps of 512 bytes was the cause. It only multiplies the waits: a flush of one step took 4.7 s too.

**Test.** `SpaceTest.aFlushThatWritesWaitForPassesOtherBulkWork`.
