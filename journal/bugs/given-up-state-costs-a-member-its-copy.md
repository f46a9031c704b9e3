# A given-up state cost an intact member its copy

**Found by** exploration, in one seed of 2,000: "is intact, yet lost".

**Showed as** a member that reported its copy damaged after a power loss, though its log held all 604 entries. It lost its vote, and another member had the writes.

**Cause.** After a `recover`, the node had logged the new history and lost power before its store had erased the old state. At its next start it shelved that state, and later dropped it for an empty one. Nothing waited for that second erasure. The node became a member, lost power again, and found the shelved state in place of its own.

**Fix.** A replica that starts empty in place of a shelved state acknowledges nothing until the erasure is on disk.

**Test.** `ReturningStateTest`, which holds back the store's manifest. Slow workers, and crashes at 20 different moments, had not shown it.

**Cost.** One sync of the manifest before such a replica joins.
