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
