# A bad sector at the log's end stopped a node at every start

**Found by** the tests of unreadable sectors, as what [earlier fixes](bad-sector-in-a-small-file-stops-the-node.md) had left.

**Cause.** Without its end, a node cannot know what it has acknowledged. It can go on only as a new disk, and a passing error that all replicas share must not cost them all their logs.

**Fix.** The node raises an alarm, changes nothing, and waits. It reads the place every 2 s, and starts as usual once that works. Meanwhile it asks the managers whether it is spare. They say so if each partition that names it has dropped it, has committed in its present term, and has two whole members on different machines that have been heard since the question. The node then takes the place for damage, gets a new disk id, and is filled again.

**Tests.** `FailedReadsTest.aNodeStartsThoughItsNewestSegmentCannotBeRead` was expected to fail. It now grants that leave, since its neighbour rightly demands that nothing is cut without. `BadSectorTest` has stories for one, two and three such nodes.

**Cost.** With fewer than two copies elsewhere, or before feature level 2, the node waits for an operator to empty its directory. It still stops if `identity` is lost too.
