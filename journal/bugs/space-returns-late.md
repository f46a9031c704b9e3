# Space came back late, or not while a member was away

**Found by** two testers of release 0.7. The manual promises two minutes.

**On an idle node** a worker wrote out a quarter of its memtables' room every 30 s, and deletions waited in the rest. It now goes on with a quarter each second until no old memtable is left. That took the script from 120 s to 41.

**While a member was away,** the deletions stayed above the floor that is kept for its difference. The floor is now given up if a merge would shrink the shard by a quarter, which is the rule without a floor too.

**What failed.** At first I counted deletions, as the rule without a floor does. A busy inbox has many, of rows that never lay below the floor, and six cases of `AbsenceTest` took full copies. So only the samples of `GarbageEstimate` count. Then the script freed only half: the older tiers were merged first, and their new run had no sample. Now all tiers go at once, and a merge beside a floor asks for a new sample.

**Short rows still stayed,** as a tester of that fix found. All bytes above the lowest tier counted against the dead ones, but a deletion has 13 bytes where a compressed row of JSON has 17. With a member away, 59 MB grew to 68 when nine tenths were deleted one by one. With nobody away, so did a store that lost two fifths of such rows. Now only the rows above count against the samples. A run does not know how much of it is deletions, so each counts as an average item, and as 64 bytes at most.

**Cost.** A member that misses a large delete takes a full copy of what is left.

**Tests.** `SpaceTest.allOfAnIdleWorkersChangesReachTheFilesWithinAboutAMinute`, `SpaceTest.theSpaceOfManyDeletedRowsReturnsWithinTwoMinutes`, `SpaceTest.soDoesThatOfRowsAsShortAsTheirDeletions`, `MergeRuleTest.aLargeDeleteDoesNotWaitForAnAbsentReplica`; `checks/bugs/store/space-returns-late-on-an-idle-node`, `checks/bugs/store/small-deletes-free-no-space-while-a-member-is-away` and `checks/bugs/recovery/deletes-free-no-space-while-a-member-is-away`.
