# Passing read errors at a start erased a sound disk

**Found by** a tester, on real processes: `operator/passing-read-error-erases-a-sound-disk` and `operator/passing-read-error-erases-kept-writes`. No release had it.

**How it showed.** A node whose log gave read errors for 2 s gave up its log and its store. Once the other two disks were lost, so were 100 of 100 writes. The last node with writes that a rebuild had missed forgot them in the same way.

**Cause.** The fix for [an unreadable end of the log](unreadable-end-of-the-log.md) took a failed read for damage, and two copies for a whole partition.

**Fix.** That fix is undone. A longer wait would only be a later guess, since an error that will pass looks like one that will not. Waiting until every partition is whole elsewhere would not help three nodes, and the managers cannot know of kept writes that only this log tells of.

**Test.** `BadSectorTest.aNodeGivesNothingUpForAnEndThatItCannotRead`, and the two scripts.

**Cost.** Such a node needed an operator again, until a [narrower fix](unreadable-end-of-the-log.md) that keeps the store and the rest of the log.
