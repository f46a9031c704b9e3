# A checker dropped an entry that a recovery had kept

**Found by** exploration, in seed 202801100559.

**How it showed.** After a `recover` that lost writes, the list of entries against which rows are compared had a gap: "entry 765 cannot follow 763".

**Cause.** The checker was wrong, and the replicas were right. `regroup` had no part in it, and the partition was a lone one. Two primaries had taken turns without a commit, so one log had the terms 592, 873, 888 and 897, and the other 592 and 885. The recovery kept the second. `AcceptedLosses` took every term from the first lost one on as given up, and so passed over entry 764, of term 885.

**Fix.** A term up to the one in which the source's log ended is given up only if the lost history had it. That excuses fewer entries than before.

**Cost.** None.

**Tests.** `CheckersTest.aRecoveredHistoryMayHaveATermBetweenThoseThatItGaveUp`, and the seed in `OpenSeedsTest`.
