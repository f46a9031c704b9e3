# After a forced switch the old cluster could serve for good

**Found by** a tester, on real processes. It did after `restore --give-up` had emptied some partitions, and after a second switch. No `status` warned.

**Cause.** Each promoted partition had the duty to stop its own parent, and lost it when it was emptied or sealed.

**Fix.** The managers keep the clusters that are yet to be stopped, and a successor inherits them. See [the design](../cluster-roles.md).

**Test.** `ClusterRoleTest.aPromotedClusterThatIsEmptiedStillStopsTheOldOneWhichRemembersThat` and `theDutyToStopTheOldClusterPassesOnWithASecondSwitch`, seen to fail without the fix.
