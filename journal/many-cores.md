# A node on eight cores

The first attempt was with the memory store and a loop for each core. [The second](workers.md) gave one loop several workers.

## The problem

Eight cores should give three times what two give. They gave 675,000 writes/s against about 560,000, and a node used 4.3 of them.

Such a node has eight loops, each with its own connections and log. A client's calls then spread over 24 links and not 6, and three nodes sync 24 logs on the one disk that they share.
In a closed loop the rate is the calls in flight over the time that each takes, and that time did not fall.

## What was tried in the client

Commit 6c97ed7 has both, behind switches. Neither was kept.

- **Gathering:** new calls wait, for at most 1 ms, until they are a quarter of those already at the node. With 12 links that put 12 calls in a frame, and not 5.
- **Reading ahead:** the calls that a frame answers are read into the cache in one short loop, as nodes do with replicas.

| `checks/bench/variations` at 6c97ed7, three rounds on an idle machine with a busy host | 2 cores, writes/s | 8 cores, 12,288 in flight |
|---|---|---|
| 17a52e8, before | 583,000, 583,000, 492,000 | 643,000, 746,000, 907,000 |
| Reading ahead | 533,000, 537,000, 520,000 | 712,000, 677,000, 710,000 |
| That, and gathering | 635,000, 488,000, 555,000 | 848,000, 680,000, 637,000 |

To see through such noise, one typed client switched between the options every second, ten times each, with 4,096 calls in flight. These are medians, on six cores of a busy machine.

| Option | 3 links: client's µs a write | Writes/s | 12 links: µs | Writes/s |
|---|---|---|---|---|
| **Neither** | 1.38 | 667,000 | 2.82 | 392,000 |
| Reading ahead | 1.35 | 655,000 | 2.71 | 401,000 |
| That, and gathering | 1.35 | 668,000 | 2.52 | 395,000 |

They save up to a tenth of the client's time and move no rate. That does not pay for a timer in every call's path, or for a second method on `Callback`.

## The limit

`checks/bench/variations` at ab2eb35, three rounds on the idle machine. "No disk" puts the nodes' data in memory, so its writes are not saved: it only shows what the rest can do.

| Row | Writes/s | p99, ms | A node's cores |
|---|---|---|---|
| 2 cores | 619,000, 552,000, 602,000 | | |
| 8 cores, 49,152 in flight | 777,000, 1,352,000, 559,000 | 261, 86, 281 | 3.1, 4.8, 1.9 |
| 8 cores, 16,384 in flight, no disk | 1,892,000, 1,719,000, 1,930,000 | 46, 47, 41 | 7.4, 6.9, 7.1 |

With the disk, more in flight only lengthens the wait, and the cores stay idle. Without it they fill, and give 3.1 times what two cores give with it. So the limit is **the one disk that the three nodes share**,
and the aim is missed on this machine. Nodes with disks of their own were not timed.

In six runs of 55 s the rate on disk switched between about 550,000 and 1.2 to 2.0 million, in spells of 10 to 25 s, and the cores were idle in the slow ones. Twelve direct writers that overwrote
6 GB for 45 s held a steady 1.5 to 2.2 GB/s. So it is not a plain limit on bandwidth. We suspect the host's cache, which the nodes' 25 GB outgrow, and did not confirm it.

## Wrong guess

That small frames were the limit. One pair of runs had shown 891,000 without gathering and 1,010,000 with it, which three rounds did not repeat.
