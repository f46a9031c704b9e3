# A bad sector at the log's end stops a node at every start (open)

**Found by** the tests of unreadable sectors, as what [earlier fixes](bad-sector-in-a-small-file-stops-the-node.md) had left.

**Cause.** Without its end, a node cannot know what it has acknowledged. It can go on only as a new disk.

**A fix that was undone.** The node waited, and gave its log up once the managers had found two copies of each of its partitions elsewhere. That [lost writes](passing-read-error-erases-a-sound-disk.md). A pause of a peer also kept it waiting for good, with a `/health` of 200.

**Weighed again, and not built.** Taking one bad sector for damage, while a whole unreadable file still stops the node, would pass every script. But a sector's error can pass too, so that only narrows the loss.
A fix that loses nothing must be able to take its step back: keep the segment, go on from the readable part with every partition flagged, and let a later start that can read the end give it to those that are still flagged.
That needs a new record in the log, and a way for the managers to count a disk as intact again after it has been behind its mark.

**Now.** The node says which file it cannot read, stops, and changes nothing. A supervisor's restart brings it back once the error has passed. Otherwise an operator empties its directory.

**Tests.** `FailedReadsTest.aNodeStartsThoughItsNewestSegmentCannotBeRead` and `store/unreadable-end-of-the-log-stops-a-node` are expected to fail.
