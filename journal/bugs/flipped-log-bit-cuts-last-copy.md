# One wrong bit in an early batch cut the log

**Found by** a tester, on real processes.

**How it showed.** One bit flipped early in the last copy's log, and `recover` could only drop the 1,000 writes after it.

**Cause.** Only a segment's last batch was mended, and only in the memory of that start.

**Fix.** A start tries to mend wherever a batch is due and none is found. The segment remembers the right byte for later reads. A read that finds a bad section has its segment searched the same way before anything is cut.

**Tests.** `MendingTest.aWrongBitInEachOfSomeEarlierBatchesCostsNothing`, which fails without the fix. Tests of what follows damage now flip two bits where they flipped one, and so do three in four explored faults.

**Cost.** A bad section costs one more read of its segment, during which other reads of the log wait.
