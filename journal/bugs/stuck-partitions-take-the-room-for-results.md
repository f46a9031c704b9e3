# Stuck partitions shut out the large results of healthy ones

**Found by** a tester of the core. With the managers and one node down, a method that returns 500 KB was refused on every healthy partition of the other nodes. It was a regression from [the limit on large results](large-results-end-nodes.md).

**Cause.** Open writes shared one budget for the loop, and those of a stuck partition never end.

**Fix.** Beyond the budget, one write at a time is taken for a partition that has none open and reaches all its members. It holds that place for at most 2 s. A reserve for each partition would have let a hundred large results in at once again.

**Cost.** While the budget is stuck, such writes go one at a time on each loop.

**Test.** `LargeResultsTest.thoseOfStuckPartitionsLeaveRoomForTheOthers`.
