# A saturating load had healthy nodes set aside in turn

**Found by** `scenarios/many-users.toml`, whose preload alone was enough.

**Cause.** A node that refused writes for 0.4 s was set aside if its peers did not. In a closed loop the queue gathers at whichever node is slowest just then, and the others look idle.
The catch-up then added load, and outlasted the log, so that full copies followed.

**Fix.** See [Busy is not broken](../busy-is-not-broken.md).

**Tests.** `SaturationTest.aMachineThatIsFlatOutForAWhileKeepsItsRoles` and `aMachineThatNoneCouldReplaceKeepsItsRolesUnlessItCrawlsForLong`.
