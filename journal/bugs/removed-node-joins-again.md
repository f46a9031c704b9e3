# A removed node joined again

**Found by** `ClusterTest`, once: `status` counted four nodes after `cluster remove` had succeeded.

**Cause.** The leader forgets a node when it proposes the removal, and tells the node only after the commit. A routine report in between came from a stranger, who was invited, and registered as new.
The node then stopped on its dismissal, and its dead entry stayed.

**Fix.** The leader remembers the processes that it removed, and refuses their registration. `OperationsTest` slows the managers' disks and tries seven phases, two of which fail without that.

**Left.** A leader that takes over within that moment does not know of the removal's process. `remove-node` can be repeated.
