# `for-each` brought back keys that were erased while it ran

**Found by** a tester. Of 300 users who were erased after the listing, 276 had rows again.

**Cause.** A visit checked only its place in the job.

**Fix.** The listing notes one group of each key, and the visit passes over the key if that is empty (`VisitIfThere`). That alone would skip a key that has moved its rows to another table, and the memory store cannot list a key's tables. So the partition keeps the keys that it has passed over. The command lists it again, and calls those that have rows as a second job, which an interruption does not repeat either.

**Cost.** A partition with such keys is copied twice. The second job [looks too](for-each-calls-keys-that-moved-their-rows.md). It needs feature level 2.

**Test.** `KeyJobTest.aKeyWhoseRowsAreGoneIsCalledOnlyIfItIsListedAgain`, `MovingDataTest`, and `restore/for-each-brings-back-keys-erased-while-it-runs`.
