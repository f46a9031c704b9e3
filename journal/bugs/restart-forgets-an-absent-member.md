# A restart made the log forget an absent member

**Found by** an emulated zone that was away for 20 s, while the other two lost power for one. It took 116 full copies, though the logs had room for all that it had missed.

**Cause.** A log keeps the entries from the moment at which a member was dropped. After a start it took that moment to be its own last checkpoint, and trimmed all before.

**Fix.** After a start it keeps all that it has, from before the managers are heard until the partition is whole.

**Test.** `AbsenceTest.withinTheLogsReachItTakesNoCopyThoughAllOthersHaveLostPower`. Slow disks before a power loss cost no copy in three other emulated runs on nine nodes, also without this fix.
