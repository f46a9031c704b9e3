# Readers of the log

**Problem.** Pausing an archive for 28 s under load ended it for good, since nodes kept nothing for it. It could not be resumed. It asked every partition at least once a second, and each question was a read on the primary's worker.

## One stream for each node

A reader leaves one `Follow` for each partition at its primary, and polls the node. The node compares each commit point on its loop, under the leases that reads use, and answers only those with news. All others are thereby known to be complete as of the poll. An idle partition costs no message and no job.

| Option | Verdict |
|---|---|
| The primary pushes each commit | The least lag, but a hook on the write path, and many small messages. |
| A poll that only lists the changed partitions | A second round trip before any entry moves. |
| **Questions that are held until a poll** | Chosen. The write path is untouched, and a slow reader slows its own polls. |

The search for a primary is unchanged, and still by partition. It starts only when a poll has not vouched for that partition for a second.

## What a node keeps

A `Follow` is also a hold, with the limits that an absent member's has: it yields to the log's size limit and to a full disk. It lapses ten minutes after the reader was last heard.
For a reader that was heard in the last second, the entries also stay in the log's cache. Segments are written past the page cache, so each poll would otherwise read the disk.

Only the primary holds. Holding at every member would triple the questions, to spare a copy when a failover falls within a long pause.

## Past that

The partition is saved again, and the archive goes on with a new *leg* of it. A restore uses the last leg that has begun by its time, and refuses a time within a gap.
With an outbox, a new leg's state may hold deliveries that no entry names, so `CommonCut` cannot see them. It is used only if every other partition is archived past its saving. Otherwise all go back to before the gap.

## 20,000 partitions

Busy machine, one run of `checks/bench/archive`, on three nodes at 10,000 writes/s. The archive stayed 0.3 to 0.5 s behind. After a pause of 30 s it caught up in 11 s, with no gap. It was then killed and resumed, and a restore had the same rows as the source.

Saving the empty partitions took 52 s, resuming 34 s, and restoring 24 s. None of those was profiled.
