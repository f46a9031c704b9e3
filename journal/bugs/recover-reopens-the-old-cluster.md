# `recover` reopened the old cluster after a switch

**Found by** a tester, on real processes. It served empty partitions, and took 7 of 18 writes.

**Cause.** Only a partition's own state held the seal.

**Fix.** The managers keep the successor, and it closes every partition. See [the design](../cluster-roles.md).

**Test.** `ClusterRoleTest.aRecoveredOldClusterStillSendsCallersOn`, seen to fail without the fix.
