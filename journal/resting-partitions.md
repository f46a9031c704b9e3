# Resting partitions, and the other costs that followed their number

[Streams](streams.md) made replication independent of the partitions. These things were still done for each, or for each pair:

- A service with timers, messages or events made every partition's objects at each term, read each one's store up to three times, and kept them all on the heap.
- A client learnt of a failover once for each partition: by a call to the dead node, and a question to each backup.
- A feed copied its whole cursor for each batch, visited every partition 20 times a second, and read each event after its push.
- The caches of `KeyState` and of marks had a limit for each partition.

Figures from real processes are single runs on a quiet machine of 32 cores, with the data on tmpfs. So they are leads.

## Finding the partitions that have something to do

| Option | For | Against |
|---|---|---|
| Each section says when its partition is next due | A successor wakes only those | A new format, and a wrong hint loses a timer on another node. After a restart or a copy all must be looked at anyway. |
| A row for each stream with the times of all | Survives a restart | Every write that sets a timer writes outside its partition. |
| **A new primary looks once at each partition that was ever written, and remembers the answer for its term** | No format, and no node trusts another | A timer can be late by a second for each 8,000 partitions that a loop takes over. |

`PartitionsInUse` has 21 bytes for a partition that rests. One sweep a second lets the idle ones rest, wakes those that are due within 3 s, logs the openings after a `recover`, and frees request ids when room is short.
A scan of an array was chosen over a queue of times, which would take 60 bytes for each of the many partitions whose events expire in a week.

A woken partition knows that it rested, so it reads nothing before its first call. Only one with a consumer group lists that again. A heap service's partitions never rest, since their state is on the heap anyway.

At first a partition rested after 10 s. With 300,000 partitions at 90,000 calls/s, that is about the gap between two calls of most of them, so it became a minute. That was reasoned, not timed by itself.

## Telling clients

A `StreamLocated` has the route of all of a stream's partitions. A node sends it once for each connection and version, to any client whose greeting shows a build of level 3. No message asks for it, so runs without streams kept their traces.
The client still asks once for each partition that has a call waiting, and the node holds one question for all. That follows the calls, and spares the client from knowing the streams beforehand.

## How many streams

A zone's loss changes every stream, and the managers decide about 50,000 a second. This is `checks/bench/scale large-nodes-dense`: 300 nodes of eight loops with 300,000 partitions, in the emulator, one run each.

| Streams | For each loop | Last decision | Longest wait |
|---|---|---|---|
| None | 125 partitions | | 3.2 s |
| 38,400 | 16 | 1,069 ms | 1,089 ms |
| 9,600 | 4 | 444 ms | 500 ms |

So a fleet gets 16 for each loop until that makes 9,600, and never fewer than 4. The price in the largest fleets is that a loop's load moves in quarters.
The emulator now also charges 5 µs for waking a partition and 0.2 µs for looking at a blank one. Those two prices are estimates, not fitted.

## Messages: a miss

The aim was 0.8 of the rate at 225 partitions with 100,000. This is `checks/bench/messages/run groups pairs` with `-Dseconds=5`, four clusters side by side.

| Partitions | Streams | To groups of 1,000, deliveries/s | Between pairs of users |
|---|---|---|---|
| 225 | None | 108,255 | 52,849 |
| 225 | 48 | 102,747 | 56,840 |
| 7,200 | 48 | 24,405 | 38,527 |
| 100,000 | 48 | 1,802 | Not ended in 75 s |

The last row had a cause of its own, which a profile showed. When receipts came late, each of thousands of targets began a search, each answer named the stream, and taking it walked all of the stream's partitions. That was 63% of a loop. Now a stream's partitions share one search, and an answer that has come before is passed over.

**What stands in the way is the outbox's format.** Parcels, backlogs and marks are rows for each *pair of partitions*. Among 225, a post to a group makes 225 parcels, and a batch takes those of many posts.
Among thousands, each message has its own parcel, backlog row, batch, receipt and mark, and the sender's one partition writes and deletes two rows for it. The marks also stay for good, and `outbox_backlog` no longer bounds anything, so only a short disk stops a flood.
The cure is one parcel for each write, and one mark for each source and *stream*. But restores, standbys and divisions all rest on marks by partition, and streams regroup. That was not begun.
[Bundles](bundles.md) came of that.

## Feeds

A push now carries the feed's events if they follow the last push, a batch's cursor shares its blocks with the one before, and a tick visits only the partitions that wait for something.
This is `checks/bench/watches/run feed:disk:20000` with 48 streams, at a fixed 20,000 events/s. The peak was not measured.

| Partitions | Nodes' time for a write | From the answer to the event: median; p99 | A write's p99 |
|---|---|---|---|
| 225 | 194 µs | 0.1 ms; 0.4 ms | 4.9 ms |
| 100,000 | 217 µs | 0.5 ms; 43 ms | 97 ms |

A feed still watches each partition, which then cannot rest, and takes 3 KB on the nodes for it. Its cursor's text has 22 bytes for each. One cursor for a stream would need an order of events across its partitions, which no store has.

## Bounds

| | Now |
|---|---|
| The caches of `KeyState` and of marks | The partitions in use on a worker share what 80 had. |
| Request ids | They had a bound for each node. Its shortage now wakes only partitions whose ids have all aged, at the sweep's pace. |
| `Admission`'s reserve | Unchanged. It was already a fixed third of the node's room, and the last third is for streams that can commit. |
| How far a learner may lag | In bytes, since a stream's entry is a whole turn. |

## A failover with 300,000 partitions

This is `all-partitions.toml` with 144 streams on nine nodes of two cores. The aims are 0.2 s for the kill and 0.5 s for the zone.

| Build | The kill | Its return | The zone | Its return |
|---|---|---|---|---|
| Before this work, several runs | 206 to 272 ms | | 530 to 634 ms | |
| dd7d56a4 | 451 ms | 419 ms | 557 ms | 217 ms |
| With regrouping, shortened to 40 s with a preload of 2 | 85 ms | 126 ms | 646 ms | 193 ms |
| That, with shorter leases and primaries that peers depose | 146 ms | 139 ms | 500 ms | 107 ms |

The last run missed the scenario's limit by 0.3 ms. Its first streams committed again after 208 ms, and the rest of the wait was the backlog.
In the kill of dd7d56a4 the first decision came after 112 ms, and no node applied one before 293. The cause was not found, and three nodes with 100,000 partitions did not show it. Three things were changed on suspicion: the managers rehearse with streams, `StreamLocated` has a written codec, and a new primary looks at no partition unless the service has work of its own.
Of the zone's wait, 256 ms pass before the silence counts. 
