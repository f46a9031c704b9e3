# A message needed the managers once its target had moved

**Found by** a tester, on real processes. New nodes replaced all the old ones. Later, with the managers gone, a message between two serving partitions never arrived.

**Cause.** A node corrects the route of a partition that it does not hold only when a message fails. The search then asked the members that it knew, which had all left, and the managers.

**Fix.** A search that lasts also asks each other node that it has heard of, one in a round. In a fleet of more than 64 nodes, those are the first 64 and the ones that newer routes have named.

**Not chosen.** Loading all routes now and then. In a large fleet that is megabytes for each node, and it would still leave a window.

**Tests.** `MessageProgressTest.aSenderFindsAMovedPartitionWithoutTheManagers` and `stalls/messages-need-the-managers-after-a-replacement`.
