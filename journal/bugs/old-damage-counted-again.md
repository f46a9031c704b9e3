# Old damage cost a disk its id at every boot

**Found by** the outside check on real processes (`audit/run`, seed 204, memory store), as a breach of P4. No answer was wrong.

**Cause.** A bad tail beside other damage counts as a loss that cannot be traced, and the disk takes a new id. The node was copied anew, but the
damaged segment stayed in its log, and a recycled file always seems to have a bad tail. So the next boot gave up the repaired copies too, just
as another node's disk was emptied, and 2 of 48 partitions had no copy left that counted.

**The kind.** Judging old evidence as if it were new. Damage that lies before a change of the disk's id has been paid for, and no longer counts.
`RecoveryTest` has the story.

**Why exploration missed it.** We did not trace that. It takes damage, a repair, a second boot before that segment is dropped, and the loss of the
other copies just then.
