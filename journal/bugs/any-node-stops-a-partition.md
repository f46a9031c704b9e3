# Any node's key could stop a cluster that never had a standby

**Found by** reading. A story confirmed it.

**Cause.** A primary believed whoever said that it had been promoted.

**Fix.** A new cluster yields to nobody until an operator has given it a standby. One from an earlier release may have a standby that its managers never heard of, and so stays as it was. See [the design](../cluster-roles.md).

**Test.** `ClusterRoleTest.aClusterThatNeverHadAStandbyYieldsToNone`, seen to fail without the fix.
