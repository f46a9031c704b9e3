# A removed node joined again

**Found by** `ClusterTest`, once: `status` counted four nodes after `cluster remove` had succeeded.

**Cause.** The leader forgets a node when it proposes the removal, and tells the node only after the commit. A routine report in between came from a stranger, who was invited, and registered as new.
The node then stopped on its dismissal, and its dead entry stayed.

**Fix.** The leader remembers the processes that it removed, and refuses their registration. `OperationsTest` slows the managers' disks and tries seven phases, two of which fail without that.

**Again,** on a tester's real processes: a node that was frozen during its removal had no connection to be told on, and joined when it woke.
The replicated state now keeps the last record of each removed node, also through snapshots and rebuilds, and refuses that process. One that is started anew may join.
`RebuildTroublesTest.aRemovedNodeThatWasOnlyFrozenStaysOut` shows it.
