# A heap partition never went back to the history that it had missed

**Found by** a tester of the managers, on real processes.

**How it showed.** After a rebuild or a write-off, the nodes with the later history returned, and no client had written meanwhile. A `Store` service went back to it. A heap service stayed on the old data,
with a warning, and about 100 acknowledged writes were missing.

**Cause.** Any entry after a term's opening counted as a write. A heap primary logs a sample unasked if its log ends in a write that has none, so any partition that was in use had one.

**Fix.** A node reads the entries of the later terms, and counts only callers' writes. It reads in the background, and gives the cautious answer until then, since `recover` gives thousands of partitions half a second to answer.

**Cost.** Going back begins half a second later. An inspection reads the first entries of a log's last term.

**Test.** `OldDiskTest.aHeapPartitionGoesBackUnlessACallerHasWrittenSince`, whose first case failed before.
