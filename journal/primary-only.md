# Only the primary runs a write

## The problem

Every replica ran every write, and trusted the service. A bug fix rolled out node by node changed 7 of 24 acknowledged balances with no
write. One argument that overflowed the stack killed all three replicas, and again at each restart. A call that never returned stopped every
partition of its loop.

## What was chosen

For a service on a `Store`, the primary runs a write and logs its row changes and result. Backups and restarts apply those.

| Question | Choice | Why not the other way |
|---|---|---|
| Where do uncommitted changes live? | In their entries. They go into a layer over the applied rows only when a call reads a group that they touch; 64 bits of group hashes tell. | Changing rows in place with an undo log saves a copy. But a stack can overflow in the middle of a change to a page, and a checkpoint would have to undo and redo. |
| What do reads see? | The uncommitted view, and their answers wait for it to commit. | Reads of the applied rows would not wait, but the service's fields may cache what writes have done. |
| Is a repeated or expired id logged? | Yes, with its outcome. | Otherwise its answer needs a waiting rule of its own, and the ids' clock stops while only such writes come. |
| How is a body kept from being logged twice? | A value quotes the command: search for 24 bytes from its middle, extend the match, and try both remainders. | Recognising only a `Text` argument misses a body with a header before it. |
| How do other partitions escape a slow call? | The loop sees the same call at two ticks of 20 ms, leaves it its thread and its partition, and starts another worker in mid-batch. | Running it again on a spare thread would spend two threads on an endless loop. One lock for all state would let a slow read of the disk hold everyone. |
| How is a dropped call reported? | As a result that decodes to `ServiceException`. | A new status would break released clients, and would need its own place among remembered ids. |

Only the choices were built; the other column is reasoning.

## What it costs

Three nodes of two cores on an otherwise idle 32-core machine, 9536d9e and cc9cf1d in turn, three times. The first two rows are
`checks/bench/write-cost` for 6 s after 12 s of warm-up, and the last two the same with one write in flight.

| | Every replica runs | Only the primary |
|---|---|---|
| Appends, disk store, writes/s | 237,546; 247,222; 237,975 | 236,270; 175,225; 221,365 |
| Appends, memory store, writes/s | 554,490; 563,618; 548,336 | 309,776; 340,042; 328,862 |
| Lone write, disk store, p50 in ms | 0.66; 0.81; 0.85 | 0.92; 1.01; 0.83 |
| Lone write, memory store, p50 in ms | 0.69; 0.81; 0.81 | 0.91; 0.92; 0.88 |

A service that scans gains: see [the scan cache](scan-cache.md) for full inboxes.

**The memory store lost 40% of its peak.** Its calls ran on the loop, and a thread cannot be taken back from an endless loop, so all its work
moved to the worker. The loop's time for a write hardly fell, from 2.5 to 2.2 µs, and the worker added 2.1 µs. In a profile, a fifth of the
worker's time went to the layer of uncommitted changes, as this workload's hot keys always have some, and over a quarter to fetching rows into the cache.

I expected wake-ups and scattered applying to be much of the loss, and let entries that nobody waits for gather for up to 20 ms, by partition.
That gave 338,677 writes/s in one run, within the range above. It stayed because a backup then wakes its worker at most 50 times a second at low
load, which was not measured. Not tried: applying on the loop and lending a partition to the worker only for its calls, and moving the loop to
another thread in place of the worker.

## Bad calls on real processes

Three nodes with 1 GB heaps and the disk store, on a machine with a load of 50, once each. Other partitions took writes throughout; with no bad call
their longest wait was 14 ms. No process died.

| The call | Answered after | Others' longest wait |
|---|---|---|
| Overflows the stack in a regex | 0.07 s | 17 ms |
| Puts rows without end | 0.12 s | 38 ms |
| Loops without end, through the store or not | 5.3 s, 5.2 s | 20 ms, 21 ms |
| Lists 400 rows of 1 MB | 0.16 s | 16 ms |
| Erases 2 million rows | 0.02 s | 13 ms |
| Asks for an array of 16 GB | 0.13 s | **127 ms** |
| Keeps arrays of 1 MB without end | 0.23 s | **132 ms** |
| Keeps arrays of 16 bytes without end | 1.6 s | **761 ms** |
| 400 lists of 3 MB at once, all answered | 8.1 s | **498 ms** |

The aim was 100 ms. The three calls that exhaust the heap miss it, presumably in full collections, which stop every thread.

## What went wrong on the way

- Freezing a partition for a checkpoint became a trip to the worker, two at a time, so small checkpoints no longer met in one file. A test caught it.
  They now freeze a hundred at a time.
- `-XX:+ExitOnOutOfMemoryError` would have let one large array end each primary in turn. Servers now stop on that error only outside a call.
- A frame held 8 MiB, less than a call, its result and one largest value. It now holds 32.

## The first release's logged calls

Its logs hold calls, which each replica runs once more after the upgrade and then saves. A node that came back later, or a new one that was sent an old log,
would have run them with whatever code it had by then. Only a sentence in the upgrade steps stood against that.

The managers now keep the first version of a store service that any node registers with. A replica with another version stops before such a call, and from there on is treated
like a heap replica that differs: it logs, does not lead, and takes the primary's state while keeping its own. Rebuilt managers cannot know that version, so after a rebuild nobody runs such a call.

| Not chosen | Why |
|---|---|
| Take a copy if the members have saved the calls' results | Until they have, all could restart with new code, each from another checkpoint. A version is needed anyway. |
| Only the primary runs them, and the others copy | The upgrade would copy every partition twice. |
| Refuse the node | A new node can be sent an idle partition's old log at any later time. |

With the guard taken out, the later code was opened 1, 4 and 14 times in the three tests. I had also listed the image `shelved` among those where the late node takes a copy.
It failed, rightly: the late node held the only state, so the partition stopped and `status` said why.
The first release recorded no version, so a jar that is changed in the upgrade itself still goes unnoticed.
