# `status` showed some waits for an operator like a failover

**Found by** exploration, once each run ended by asking `status`: about one seed in 2,000 of 7361702e and 3f522fce.

**How it showed.** For 15 s a partition's status said only that it does not serve, or that replicas are missing.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 10400000317 | The primary's state had stopped, and no member could take over. Only the cluster's warnings said so. | The partition's note says it too. | `DamagedRowsTest.aLastCopyThatHasLostItsIdsKeepsItsRowsUntilItIsResumed` |
| 10400002386, 10600015753 | Managers' disks hung, so the leader could commit nothing. It answered from records that showed no failure. | After 3 s without a commit, a warning and the note say so. A first fix looked only at the leader's own disk, and missed the second seed. | `StatusOfWaitsTest` |
| 10600008181 | With `min_copies = 2`, a new primary reached no other node. Its members were alive, and so counted as a second machine. | A dismissed member does not count while the primary does not serve. | `StatusOfWaitsTest` |
| 10400003476 | The audit was wrong. An idle partition had an offer to go on alone, and waited only for a write. The checkers count a node as unheard, or a disk as harmed, whenever it may be. That suits an excuse, but not a demand. | The audit passes over such an offer. | `OpenSeedsTest.statusNamesEveryWaitForAnOperator` |
