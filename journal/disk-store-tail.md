# The disk store's tail

## The problem

Three nodes of two cores gave 86,000 writes/s on full inboxes at a p99 of 62 ms, and 80 ms when offered 75,000. The aim was 20 ms at 75,000, for ten minutes.
[The last attempt](scan-cache.md#the-p99-is-missed) had blamed compactions without showing it.

## What the tail was made of

I sampled each thread's processor time and its wait for a core every second, logged the collector, and timed each sync, batch and call into RocksDB. On a busy machine the node
was simply full: 0.8 cores of workers, 0.35 of loops, 0.1 of log, 0.25 of RocksDB's threads and **0.4 of collector**, whose young generation had shrunk under the backlog. The p99 was 3.6 s.

| Suspect | Found |
|---|---|
| Syncs behind compactions | Little. The same run on tmpfs had nearly the same tail. |
| Write-backs that block a worker | 0.6 ms each, and seldom over 5. |
| Waiting for a core | The most. Two loops make six busy threads on two cores, and a write passes five of them. Loops waited longer than they ran. |
| Flushes | One takes a whole core for 250 ms, every three seconds. Those seconds had a p99 of 30 to 40 ms. |
| Collections | 10 ms a second on each of three nodes, copying 33 MB: mostly the windows' pages, up to six times each. |
| Scans | An iterator costs 300 µs, since every table of level 0 has some row of every busy group. 480 a second took a quarter of the workers' time. |
| The load generator | Its own collector stops it for 9 ms twice a second. It ran with Shenandoah from then on. |

## Each step

75,000 writes/s offered on a 32-core machine, 35 s after 15 s, **one run each**. Figures are the median and the worst of the seconds' p99s, in ms; medians are read by eye. The run on tmpfs went on at the same time, on other cores.

| | Disk | tmpfs |
|---|---|---|
| Two loops, G1 with 400 MB young | 30, 125 | 21, 44 |
| Two loops, Shenandoah, 2 GB, RocksDB's threads in `SCHED_IDLE`, fewer scans | 20, 91 | 15, 67 |
| One loop and two workers, Shenandoah | 22, 75 | 18, 61 |
| The same, with `SCHED_IDLE` and fewer scans | 24, 55 | 20, 59 |
| The same with G1 | 18, 35 | 16, 23 |
| Another sitting: that with a 2 GB heap, and pages that close their holes in place | 18, 27 | |
| Only compactions in `SCHED_IDLE` | 20, 67 | |
| The same, promoting after two collections (on disk also with 4 KB blocks) | 17, 36 | 15, 43 |
| No `SCHED_IDLE`, that promotion, and 4 KB blocks | | 12, 42 |
| No `SCHED_IDLE`, that promotion, and flushes at nice 19 | | 11, 20 |

Two further pairs of the second sitting, while the host took one or two cores away, had medians of 25 to 50 ms, and say nothing about their settings.

| Kept | By itself |
|---|---|
| One loop for two pinned cores | The loop's wait for a core fell from 0.81 s a second, for both, to 0.27, and syncs from 2,300 to 1,600 a second. |
| Windows fetch 16 and then 64 rows ahead, not 4, 12, 28 and 32 | 220 scans a second, not 480, at the same cost each. |
| A batch crosses into RocksDB in one piece | Building it fell from 3.3% of a node to 1.4%. |
| Promotion after two collections | Pauses of 7 ms, not 10. |
| Pages close their holes in place; results start with room | A collection each 1.5 s, not each second, but with 512 MB young and not 400. Survivors fell only from 16 to 14 MB. |
| Flushes and compactions get eight times the rate of writes, and all they want when behind | On the busy machine the seconds with a flush no longer stood out, and the median was 17 ms. No run on the quiet machine has this step alone. |
| RocksDB frees memtables in its own threads, and flushed batches are freed two at a time | Both had stalled workers for up to 100 ms on [the real fleet](real-fleet.md). Not timed here. |

| Not kept | Why |
|---|---|
| Flushes at nice 19 | The best row above. But on a machine that other processes fill, such a thread gets 1.5% of a core, and copies and then writes wait for it. |
| `SCHED_IDLE` | No clear gain over nice 19, and Java can set it only by running `chrt`. |
| A fixed limit of 50 MB/s for each store | After the preload the stores were behind, and writes waited for 11 s. Hence the limit that is lifted. |
| Shenandoah | No pauses, but its cycle takes one of two cores for 150 ms, and the tail was longer than G1's. |
| The parallel collector | Pauses like G1's, and by its rate of promotion a full collection every 45 s. |
| 4 KB blocks | 314 µs a scan against 291. |
| Fetching rows into the processor's cache, as the memory store does | Switched on and off every two seconds in one run: workers took 0.72 cores against 0.76. That is 2% of a node, for a second copy of that code. |
| Huge pages and one arena for `malloc` | Workers took 0.78 cores against 0.76. |

Backups already do little: applying is 14% of a node for all three replicas' worth of writes, and a node is a primary for a third of them. Putting a backup's applying off until the write-back would
save perhaps 4%, by the profile, and would make each takeover apply seconds of writes first. It was not built. Nor are fewer bytes written: about 45 MB/s for each node beside the log, at low priority.

## Ten minutes

| Run | Result |
|---|---|
| The first | In 85 of 601 seconds the *median* was over 20 ms. It fell behind at 175 s, and from 594 s gave 8,000 to 45,000 writes/s, with waits of up to 6.1 s. The check had not ended after 220 s and was cut off, and the report with it. |
| The second, 40 minutes of commits later, with timers and no check | 74,994 writes/s, p50 3.8, p99 19.5, p99.9 37 and at most 115 ms. 128 seconds had a p99 over 20 ms. A node used 1.62 cores, 0.27 of them compacting, and wrote 74 MB/s. |

I do not know what the first one met. Its load generator had a heap that could grow from 16 to 60 GB into untouched memory, and the second a fixed one. The rule that moves primaries off a saturated node changed in between,
and each move leaves the receiver with no windows. It could also have been the disk. The first build did not fall behind in 190 s on the busy machine.

Offered 90,000 writes/s from a cold start, the nodes took 30 s to work off a backlog of 5 s, while every group's first scans went to RocksDB. The seconds' p99s were then 21 to 97 ms. Its 40 s gave 95,215 writes/s, and a longest wait of 5.4 s.

## Beside JRaft

Before this work, six rounds gave JRaft 25,005 to 33,348 writes/s and Understudy 47,466 to 87,460: ratios of 2.40, 2.39, 2.06, 1.90, 2.63 and 1.48.
[Now](earlier-figures.md#many-users-beside-jraft-and-cassandra) they are 3.1 to 3.6, on another machine. In two more rounds my script cut off JRaft's figure, and Understudy gave 104,456 and 121,016.
The first of those moved 62 primaries during its preload. With 2,048 in flight on the quiet machine, one loop gave 126,129 on disk at a p99 of about 37 ms, and two loops 138,769 on tmpfs at about 52.

## Wrong guesses

- That the disk made the tail. It was threads waiting for two cores.
- That a collector without pauses would be best.

## What it costs elsewhere

A pinned node's heap is 1 GB a core, not half of one. With 7,200 partitions and 500,000 users, at 22,500 writes/s, G1 pauses for 55 ms every 7 s (70 ms with the old promotion), and the p99 is 58 ms.
There workers spend a third of their time opening iterators for lists, and a quarter writing back. A filter on groups would let a scan skip most tables, but RocksDB's Java interface has only prefixes of fixed length.

Single runs on a busy machine gave, in writes/s (p99, ms): queues 115,436 (22), counters 185,571 (29), conversations 64,450 (23), 500,000 inboxes of 3 messages 82,655 (71),
and 7,527 (25) for 200,000 inboxes of 40 that were drawn evenly, kept out of the page cache and offered 10,000 calls a second.

At 50,000 calls a second on a busy machine, the build before the throttle and the promotion and the one after ran in turn, three times. Longest waits, in ms:

| | Before | After |
|---|---|---|
| A node is killed | 627, 754, 617 | 622, 746, 795 |
| It returns | 94, 88, 114 | 61, 61, 74 |
| All are killed and started | 7,583, 7,273, 4,669 | 5,330, 5,793, 5,406 |

## Beside the first release

`drill scenarios/full-inboxes.toml --cores-per-node 2`, alternately, on a quiet machine of 32 cores, with a heap of 8 to 24 GB for the load. Every answer was checked; the first run of 6bfe78a left one key undecided.

| | Writes/s | p99, ms | Longest wait, ms | Reconfigurations |
|---|---|---|---|---|
| 6bfe78a | 24,643; 33,531; 25,857 | 322 to 354 | 563 to 724 | None |
| fd11b9c4 | 125,079; 104,472; 128,718 | 31 to 38 | 67 to 96 | None; **680**; none |

That is 4.8 times by the medians. The 680 broke the scenario's own limit. It is three for each partition, as when a node is [set aside](shedding-load.md) and taken back; the logs were not kept.
