# Messages, restores and clients among many partitions

[Resting partitions](resting-partitions.md) left three costs that followed the number of partitions. At 100,000, messages kept 0.02 of their rate at 225 and restores 0.15, and a client spent a sixth of its time on ticks.

## The outbox

Among thousands of partitions each message of a post has a pair of partitions to itself. It cost its sender a parcel's row and a backlog's, put and deleted on three replicas. And 4 MiB for each pair bounded nothing.

The manual promises that a partition which is down delays only the messages for it. Restores, standbys and divisions rest on stamps and marks by partition. The options were weighed on paper.

| Option | Why not |
|---|---|
| Parcels and backlogs for each target *stream* | Streams regroup while parcels wait, and two children would send one parcel. |
| The same for 256 fixed ranges of partitions | It costs what 225 partitions do. But a partition that is down holds up its whole range. |
| A second hop, through one partition of each range | It logs every message twice. |
| One acknowledgement for each node and post | A second protocol beside the first, with an order of its own to get right. |
| **One row for each write, until it is late** | Chosen. |

A *bundle* is a container of the very rows that a write used to store, with the same stamps. So the way between nodes, the marks, and what a division or a standby makes of a parcel are unchanged, and no regrouping can touch it.
The primary sends from memory, and one `Unbundle` removes the row once all is taken. After a second, or if a parcel must be read back, it is opened earlier, and what is not taken gets rows of its own.

A reading of the store does not show what is in bundles, so there are two new rules. Each has a planted bug.

1. A stream takes from a reading only what lies before its first bundled parcel.
2. A new primary reads no parcel before it has opened the bundles of earlier terms.

Bundles are made from two targets on, so every explored seed with messages has them, beside regroupings, `recover` and restores. The ledger of messages compares the calls themselves, and needed only to pass over `Unbundle`.

### A bound for each loop

Without one, a stream that is down would fill the disk, which refuses everybody's writes. Before that its pairs would fill the heap, at some hundred bytes each.

| Option | Why not |
|---|---|
| Divide the pair's limit by the square of the partitions | It needs no shared state. But a busy group would be refused 20 posts into an outage, with 7,200 partitions. |
| One sum for the loop | A dead target refuses everyone. |
| A sum for each target stream | One damaged partition refuses the senders to all of its stream. |
| **At the loop's bound, refuse the targets that have more than an even share** | Chosen. The sum stays under twice the bound. Messages that send messages are not refused, as before. |

### Marks stay for each pair

A mark takes about 35 bytes on disk, and there are never more than pairs of keys that have talked. With 7,200 partitions that is at most 250 KB for each.

- One mark for each source *stream* needs an order among that stream's partitions. A write has no place in the stream's log until after it has run, and a regrouping ends the order.
- Forgetting a mark once its parcel is settled would double the message after a `recover` of the source, or a forced switch. Forgetting by age would do so after a long outage.

## Restores

Three causes were in the command, and none in the commands that it logs:

| Cause | Change |
|---|---|
| Each of 16 threads waited for each partition's step. | The bytes under way are bounded, and not the steps. |
| Each partition's schema was decoded and compared, which was 45% of the check. | Once for each schema |
| The command ran without the optimizing compiler, and so without the processor's SHA-256. | `backup`, `restore`, `export` and `promote` have it. |

A command that a stream takes for all its partitions was not built. Whether a partition is closed would then be a fact of the stream, which every regrouping, copy and `recover` must carry, and on which the safety of a switch rests.
It would spare a restore two of its three commands. The third brings each partition its rows.

## The client

A lane is a partition's queue in the client. With many partitions nearly every call had its own, went through the link's queue, and was looked at by two ticks. Lanes for streams would have ended that, but a hot or stuck partition would then slow its whole stream.
Now a new lane's call leaves at once if the link has room, and the lane waits in a ring. An answer in time empties its place, so no tick touches it. Only a late one is woken, and is then treated as before.

Of the client's samples at 100,000 partitions, the tick had 13.6%, the link's queue 8.5% and finding the route 8.6%. The last was a cache miss in the routes that had changed since the pages were loaded. A stream's route is now held once for each 64 partitions.
