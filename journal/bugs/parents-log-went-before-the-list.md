# A parent's log went while the list that made it needless was not yet durable

**Found by** exploration, seed 202701340367. No release had it.

**Cause.** A child asked its parent how far the store's *next* list has it. A checkpoint had just reached the end, so the child needed none of the parent's log, and the node removed it. The store was slow, and the node was killed before that list was written. The start found the older list and no log, and called both children's copies damaged. On every member at once, that would have lost writes.

**Fix.** A child, and what is left of a parent, count from the last *durable* list. So does a lone partition that is gathered.

**Test.** `RegroupingTest.aParentsLogStaysUntilTheListOfItsLastCheckpointIsDurable`. The lone partition's case has none of its own.
