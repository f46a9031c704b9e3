# The log trusted a checkpoint that had been lost

Seed 172, found as a breach of P4: a primary committed writes and answered none.

A bit was flipped in a node's disk store, and the node was killed. The store came back as an older
prefix of itself, which was still at or above the log's base, so the state counted as sound. But the
log had stored the index of the later checkpoint, and a new report could only raise that index. It
soon dropped entries that the state had not applied, and the replica waited for them for ever.

**Kind of fault:** two places remembered one fact, and only one could go back. The state now tells
the log where it is durable for every partition at start-up, also for an empty one, and whenever it
is dropped; the log believes the latest report. A missing checkpoint file had the same effect with
the memory store, and `NodeStatesTest` covers both. The change also replaced a workaround that made
a copy ask for a later index than it needed.
