# A hot key and its neighbours

## The problem

A node's store calls ran in order of arrival, and a client sent its calls oldest first. So every partition waited behind the backlog of one hot key, in both places.

## Options

We first meant the worker to put off a partition's calls once they had used their time. But the worker may not read a clock, or runs would not replay. So the loop counts instead: a call costs 1, and 1 more for each 2 KB
that it reads or changes, and a partition may have only so much at the worker. A service that burns processor time without touching rows is not seen.

`checks/bench/neighbours/run`, one run each on an idle host. A cell is the others' p99 in ms, with the hot key in another client and in the same one. With no hot key it was 1.9 to 3.6.

| A partition's share | Hot appends | Their rate | Hot lists of 1,000 |
|---|---|---|---|
| No limit | 20.7, 21.3 | 299,000 | 350, 396 |
| 64 | 9.3, 6.1 | 170,000 | 3.3, 5.1 |
| 256 | 8.7, 7.9 | 168,000 | 6.3, 10.7 |
| **128, or 24 for each busy partition** | 7.9, 6.6 | 170,000 | 12.1, 5.4 |

The hot key pays with over 40% of its peak. We did not find why that is the same for every share. The aim of twice the p99 is missed.

## The wrong first answer

A fixed share, and a client rule that gave a partition at most eight times the window's free room, passed that benchmark. They then failed a failover near peak load: the busiest partition, with a tenth of the traffic, got an equal turn with
all others, and fell 3.4 s behind. Oldest first had been the right order for a backlog that everyone shares. So the share now grows with the number of partitions that have calls waiting, and the client only keeps one partition from the last eighth of its window.
The same drill then gave 0.8 s at the fault, against 1.4 s with no share at the worker, on a machine too busy to tell those two apart. Several hot keys on one link can still fill a client's window.

## Is it the collector or the store?

Under hot lists G1 stopped the node for 3 ms in every 200, which is over 1% of the time, so we tried without such pauses, and without the disk store. One run each, on 8 busy cores with the data in memory:

| Others' p99, ms | No hot key | Hot appends | Hot lists |
|---|---|---|---|
| Disk store, G1 | 4.5; 1.0 | 10.9; 8.5 | 9.2; 4.5 |
| Disk store, ZGC | 1.6; 2.5 | 9.7; 7.8 | 7.2; 5.8 |
| Memory store, ZGC | 1.2; 3.3 | 9.4; 7.0 | 3.8; 4.5 |

Neither explains the appends. They raise the others' median from 0.7 to about 2 ms, as all share turns, frames and syncs. What makes the tail was not found.

## Pacing the key

A partition's share did nothing for the other keys of that partition, whose median was 25 ms beside hot appends and 250 to 1,000 beside hot lists. So a node now decodes the key of one call in 16, and lets a key with most of the work in a few calls a millisecond, before they are numbered.
One run each on a machine of 32 cores, with hot appends from another client. With no hot key the others had a median of 1.0 ms, and mostly a p99 of 3 to 5. The runs at 48, 24 and 12 were disturbed by the host.

| Calls a millisecond | The hot key's rate | Others' p50 and p99, ms |
|---|---|---|
| No limit | 159,000 | 2.4, 11.6 |
| 48 | 51,000 | 1.8, 9.3 |
| 24 | 27,000 | 1.7, 10.1 |
| 12 | 15,000 | 1.3, 8.8 |
| 6 | 9,000 | 1.1, 9.1 |
| 48 in every fourth | 15,000 | 1.1, 8.4 |

We took 16. The median follows the rate, but the tail does not. Much of it lay in a phase's first 300 ms, probably for compiling, so the benchmark now leaves out each phase's first second. With that, three runs of each in turn:

| Others' p99, ms | 31de97cf | ffbed844 |
|---|---|---|
| No hot key, before and after | 3.9 and 189, 4.1 and 3.1, 3.1 and 2.0 | 5.0 and 3.0, 3.2 and 2.2, 3.1 and 2.2 |
| Appends, another client | 59, 8.2, 8.7 | 6.8, 6.7, 5.3 |
| Appends, the same client | 41, 22.7, 8.4 | 8.8, 7.1, 7.5 |
| Lists, another client | 37, 7.3, 7.4 | 4.1, 3.7, 3.5 |
| Lists, the same client | 210, 11.5, 7.2 | 5.3, 3.7, 3.2 |

The first earlier run was disturbed by the host. The median in the hot key's own partition is now 0.9 to 1.9 ms. From the same client it was 74 ms and more, until the client let other keys pass a hot key's backlog.

The hot key pays much: beside other traffic it gets 18,000 appends a second where it had 160,000, and 250 lists where it had 720. Twice the p99 is still missed for appends, and we still do not know what makes that tail.
A limit on the key's open calls would suit any hardware, but one stuck partition would then hold up another's flooding key, so it was not built.
