# `deleteRange` counted the rows of short ranges

**Found by** a tester of services. A write that cleared 1,500 groups of 64 rows was dropped for changing over 16 MiB. With 65 rows in each group it succeeded.

**Cause.** A short range is logged row by row, since each deleted range slows the disk store's reads. Those rows counted towards the limit, which the manual says they do not.

**Fix.** They no longer count. A call logs at most 1 MiB of them, which a frame has room for, and then logs ranges.

**Test.** `SlowCallTest.theRowsOfShortRangesDoNotCountTowardsTheLimitOfChanges`.
