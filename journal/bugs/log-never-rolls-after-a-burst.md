# A log that went idle at its bound never synced again

**Found by** a tester, on real processes, after the bound on segments was added.

**How it showed.** A burst grew a segment past 64 MiB and ended. The node then counted as having a stopped disk for good.

**Cause.** Writers wait for the next segment, but a batch without entries seemed to fit into the full one, so the log never moved on.

**Fix.** No batch fits into a file that is full.

**Tests.** `BulkLoadTest.aLogThatGoesIdleWhileItWaitsForItsNextSegmentSyncsAgain`, which fails without the fix.

**Cost.** None.
