# A bad sector in `charter`, `heard`, `store-list` or the newest segment stopped a node

**Found by** the tests of unreadable sectors, as what [earlier fixes](unreadable-identity.md) had left.

**Cause.** The small files had their record once, or twice in one sector. Any failed read of the newest segment counted as hiding the log's end.

**Fix.** Those files have their record in two sectors, where e2c9c0e7 still finds it. A place in the newest segment is not needed if a manifest follows it, or if it lies beyond an end that could be read.

**Not fixed.** A bad sector between the last manifest and the end still stops the node, which cannot know what it has acknowledged. Going on would be safe only with the managers' word that no partition needs it, and a node has no way to ask before its log is open.

**Tests.** `BadSectorTest.aSmallFileCanLoseASector` and `FailedReadsTest.ofTheNewestSegmentOnlyTheSectorsSinceItsLastManifestAreNeeded`, which fail without the fix.

**Cost.** Each such file takes at least 8 KiB.
