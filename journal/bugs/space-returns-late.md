# Space came back late, or not while a member was away

**Found by** two testers of release 0.7. The manual promises two minutes.

**On an idle node** a worker wrote out a quarter of its memtables' room every 30 s, and deletions waited in the rest. It now goes on with a quarter each second until no old memtable is left. That took the script from 120 s to 41.

**While a member was away,** the deletions stayed above the floor that is kept for its difference. The floor is now given up if a merge would shrink the shard by a quarter, which is the rule without a floor too.

**What failed.** At first I counted deletions, as the rule without a floor does. A busy inbox has many, of rows that never lay below the floor, and six cases of `AbsenceTest` took full copies. So only the samples of `GarbageEstimate` count. Then the script freed only half: the older tiers were merged first, and their new run had no sample. Now all tiers go at once, and a merge beside a floor asks for a new sample.

**Cost.** A member that misses a large delete takes a full copy of what is left.

**Tests.** `SpaceTest.allOfAnIdleWorkersChangesReachTheFilesWithinAboutAMinute`, `SpaceTest.theSpaceOfManyDeletedRowsReturnsWithinTwoMinutes`, `MergeRuleTest.aLargeDeleteDoesNotWaitForAnAbsentReplica`; `checks/bugs/store/space-returns-late-on-an-idle-node` and `checks/bugs/recovery/deletes-free-no-space-while-a-member-is-away`.
