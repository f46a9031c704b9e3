# A learner stopped on a commit point below its log's base

**Found by** exploration, seed 1035953: one in 100,000. It is kept as `commit-below-the-base.toml`.

**Cause.** A learner's full copy can be ahead of the commit point that it has heard of. The copy counts as a checkpoint, so the log's
base rose past that point. The next prepare then named a commit point below the base, the replica asked the log for its term, and the
log's range check stopped the node. No data was at risk.

**The kind.** Code that assumes `base <= commit point` on a replica whose state came by copy. A primary cannot be in that state, since a replica
whose state is ahead of its commit point yields. The only other such use, aligning with a primary, already checked the base.
