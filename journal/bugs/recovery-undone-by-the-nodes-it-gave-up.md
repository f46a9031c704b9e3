# Under restored managers, a `recover` was undone by the nodes that it had given up

**Found by** exploration, once its operator was again allowed to run `recover` while every manager is an image: 11 of 6,001 seeds that all drew such images (7100287).

**How it showed.** The dry run said that the absent members' copies would be discarded. They came back, the managers rebuilt themselves, the partition stopped, and it went on from the writes that had been given up.

**Cause.** A recovery waives its nodes only in gaps that the configuration already has, and the managers' leap became a gap only at the later rebuild, with nobody waived.

**Fix.** The recovery of a held partition records the leap itself. A forgotten history with a waived member is never taken up, and so does not stop the partition; a node that the dry run did not name keeps its copy, with an alarm.

**A wrong first fix** took no history up after any recovery. That left a partition empty whose whole data had turned up on nodes that no dry run had named.

**The checker.** Another 37 of those seeds, of the kind for which the operator had been held back, failed the retention check because a recovery did not name a node that the images had never known. No manager can name it. The check now asks that such a node keeps its copy, as a named one must.

**Test.** `RestoredManagersTest.aRecoveryUnderRestoredManagersIsNotUndoneByTheNodesThatItGaveUp`.
