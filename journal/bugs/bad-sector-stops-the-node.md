# One unreadable sector stopped a node at every start

**Found** as the cost of [no longer taking failed reads for damage](failed-reads-taken-for-damage.md).

**Cause.** A failed read had only two outcomes: damage, which gives data up, or a stop of the whole process.

| Option | Outcome |
|---|---|
| Call it damage if it lasts, and the rest of the disk works | Not built. No wait shows that an error will not pass, and one that all replicas share would cut every copy. |
| **Give nothing up, and fetch a peer's state** | Chosen. A replica of a heap service could already stop, go on logging, and take its primary's state. |

**Fix.** At a start, a segment that fails is read block by block. Each segment begins with every log's shape, so an older one holds only entries. The shapes are kept whole, and the
missing entries are marked as unread for this boot, which pins the segments. A state that needs them stops, and so does one whose checkpoint cannot be read. Once a
copy has arrived, the log's base rises past them. If the error passes first, the next start finds everything. The head of a file of checkpoints is read by halves.

**Not fixed.** The newest segment, `identity`, and a head of which neither half can be used still stop the node. Without the newest segment it cannot know what it has
acknowledged, so it could only start by giving up its vote, and that is the loss that a shared, passing error must not cause. Left to try: ask the managers first whether
every partition is whole without this node. An unreadable table of the disk store also still stops the node when it is read.

**Cost.** A stopped replica counts as a copy for the seconds until it is repaired.

**A first version** left a partition stopped for good if every replica met the same passing error, where a supervisor used to restart the nodes. Checkpoints are now read
again, and a node stops itself once a place in the log that it still needs can be read.

A tester also ran `resume` on such a partition. That logged a heap service's note in a store's log, so `resume` now does nothing where it cannot help.

**Tests.** `BadSectorTest`, `FailedReadsTest` and `UnreadCheckpointsTest`. The log's end [is still open](unreadable-end-of-the-log.md).
