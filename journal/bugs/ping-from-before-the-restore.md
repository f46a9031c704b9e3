# A manager that ran on took an old ping for a node's word

**Found by** reading, while looking for twins of [the stopped witness](witness-stopped-by-a-peer.md). A story then read without an acknowledged write.

**How it showed.** The leader was cut off from the other two managers, which let the primary go on without its backups. The two were restored from images, and the old leader won the election of everyone.
It counted the primary as heard, although that was paused, and a backup took over.

**Cause.** A connection keeps what the node said in its last ping, which may be 15 s old. The new leader weighed that.

**Fix.** A ping clears a node only if it came after the last leap. The leader summons a new one from the others, and until then tells them nothing. An old ping still accuses.

**Cost.** One more round trip for each node after the managers have rebooted.

**Test.** `RestoredManagersTest.whatANodeSaidBeforeTheElectionDoesNotCount`.
