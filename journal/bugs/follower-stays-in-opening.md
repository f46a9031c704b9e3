# A follower could stay in `OPENING`

**Found by** a review of `Backup`. It was shown on one replica, and not in a cluster.

**Cause.** A new primary sends a member its fence and `IF_SAME` together. If that node has just heard that it is dropped, it puts its answer off until its log is synced. `IF_SAME` then moved it past the stage in which it answers, and the primary went on waiting.

**Fix.** Such a node withdraws, and is attached again.

**Test.** `ReplicaTest.oneThatWasDroppedMeanwhileFollowsNoPresumptionBeforeItHasAnswered`.
