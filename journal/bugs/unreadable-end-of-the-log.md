# A bad sector at the log's end stops a node at every start (open)

**Found by** the tests of unreadable sectors, as what [earlier fixes](bad-sector-in-a-small-file-stops-the-node.md) had left.

**Cause.** Without its end, a node cannot know what it has acknowledged. It can go on only as a new disk.

**A fix that was undone.** The node waited, and gave its log up once the managers had found two copies of each of its partitions elsewhere. That [lost writes](passing-read-error-erases-a-sound-disk.md). A pause of a peer also kept it waiting for good, with a `/health` of 200.

**Now.** The node says which file it cannot read, stops, and changes nothing. A supervisor's restart brings it back once the error has passed. Otherwise an operator empties its directory.

**Tests.** `FailedReadsTest.aNodeStartsThoughItsNewestSegmentCannotBeRead` and `store/unreadable-end-of-the-log-stops-a-node` are expected to fail.
