# `status` advised giving up a finished switch

**Found by** a tester. After a switch, the old cluster's `status` suggested `promote --give-up`, which refuses that.

**Cause.** The warning went by the count of stopped partitions, which does not tell whether they have stopped for good.

**Fix.** Once the managers know a successor, the warning names it.

**Test.** `ClusterRoleTest.soDoesOneWhoseManagersAreImagesFromBeforeItsStandby`.
