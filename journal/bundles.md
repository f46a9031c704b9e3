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

## Figures

The aim for each was 0.8 of the rate with few partitions, and **all missed it**. These are three rounds of 1e653c375 with 48 streams on one machine of 32 cores, with the data on tmpfs and three or four clusters side by side.
In the first two rounds the machine's processors waited for their host for much of the time.

| | 225 partitions | 7,200 | 100,000 | 100,000 before this work (6f0844fc2) | Kept with 100,000 |
|---|---|---|---|---|---|
| Thousand deliveries a second, to groups of 1,000 | 122; 67; 129 | 40; 40; 64 | 39; 29; 44 | 31; 15; 36 | 0.32; 0.44; 0.34 |
| A backup of a million messages, s | 11.5; 9.6; 10.1 | 14.5; 10.4; 10.3 | 24.8; 15.1; 15.5 | 29.7; 19.7; 18.4 | 0.46; 0.64; 0.65 |
| Its restore, s | 8.0; 3.8; 4.2 | Cut off; 6.2; 6.2 | Cut off by the round's limit | Cut off | |

| `many-users.toml`, with inboxes of 4 and 12 s of measuring | 24 partitions | 7,200 | 100,000 |
|---|---|---|---|
| Thousand writes a second | 84; 151; 148 | 58; 112; 115 | 37; 82; 80 |
| Of the rate with 24; the aims are 0.92 and 0.8 | | 0.70; 0.74; 0.77 | 0.44; 0.54; 0.54 |

- **Most of the old 0.02 had gone before this work,** with the shared searches of [the last entry](resting-partitions.md#messages-a-miss), which had not been timed. Bundles and the written codecs together gained 1.2 to 2.0 times, and were not timed apart.
- A restore of 0.6 million messages into 100,000 partitions took 34 s with the first change above and 28 s with all three, in single runs on four busy cores. The last entry had 35 s before any, and 5.2 s with 225 partitions. So it keeps about 0.18, where it kept 0.15.
- The client's change was not timed by itself. The shares of `many-users` are lower than the 0.85 and 0.70 reported before, but those had inboxes of 20 and another build, so they do not compare.
- Feeds and switches were not changed or timed.

## What stands in the way

- **A delivery costs a plain write with that many partitions, and a batch and a receipt besides.** Among 225, a batch has at least four messages and shares its visit to the partition. So a service that mostly posts to large groups is about twice as fast with 225 partitions as with 7,200.
- **A write's visit to its partition misses the processor's caches,** on the loop and on the worker of each replica. In a profile at 100,000 partitions the worker spent a quarter of its time on warming memory, and no method of the loop had over 4%.
- **A backup takes about 55 µs more for each partition, and a restore 230,** in flat profiles. That matters with ten messages in a partition, as here, and not with thousands.
