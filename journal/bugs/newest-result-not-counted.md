# A partition's newest result did not count towards its node's limit

**Found by** a tester. Ten writes a second with results of 1.5 MB, over 3,000 partitions, ran nodes with 512 MB out of memory after about 350 writes.

**Cause.** A partition reported the weight of its ids before it remembered the entry's result, so that result counted only with its next entry. A twin: once a large result was confirmed, its array stayed, uncounted, until the next sweep.

**Fix.** It reports after the entry, and trims a large array when its results are confirmed. The same run then took 700 writes.

**Test.** `PartitionIdsTest.theNodeCountsAResultAsSoonAsItIsKept`. The trimming has no test.
