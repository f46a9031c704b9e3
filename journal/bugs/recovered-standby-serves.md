# A recovered standby served beside its source

**Found by** a tester, on real processes. It answered 16 of 60 keys from an empty state, and `promote --force` then refused the whole cluster.

**Cause.** Only a partition's own state said that it was a standby's.

**Fix.** The managers keep the source. An empty partition is closed by that, and its primary enlists it again. One that is open no longer bars the promotion of the others. See [the design](../cluster-roles.md).

**Test.** `ClusterRoleTest.aRecoveredStandbyStaysClosedAndFollowsAgain`, seen to fail without the fix.
