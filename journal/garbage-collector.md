# The garbage collector

## The problem

A write needs all three nodes, so a pause of any of them holds up every write in flight. With G1 and a goal of 10 ms, a
pinned node paused for 8 to 21 ms about two and a half times a second, and the load generator for 7 to 17 ms once a
second. That alone breaks a p99 of 20 ms. What survives a collection is mostly inbox pages that have just grown, which are
18% of the bytes allocated.

## Options

Single runs of `checks/bench/write-cost`, as writes/s (p99 in ms), with a touched 3 GB heap. Compare only within a column.

| | Sitting 1 | 2, host busy | 3, host busy | 4 |
|---|---|---|---|---|
| G1, sizing its young generation itself | 336,163 (27.0) | | | |
| **G1, 48 MB young, promoting at once** | 375,013 (20.9) | 361,793 (22.4) | 241,954 (35.1) | 416,861 (16.5) |
| ZGC | 453,471 (18.3) | 288,631 (28.8) | 370,022 (20.1) | 408,757 (18.4) |

With the small young generation most pauses take 3 to 8 ms. The parallel collector did no better than untuned G1
([write-cost.md](write-cost.md)), and collects its old generation in one pause.

## The choice

ZGC won two sittings and lost two, by as much as the machine drifts. In the calmest, the fourth, the two are level, and
ZGC used 1.63 cores to G1's 1.53. So G1 stays. This workload also suits ZGC unusually well: the state is a few large
arrays, and JDK 17's ZGC marks the whole heap in each cycle. A heap service with millions of objects was not measured.
`--jvm=-XX:+UseZGC` switches.

Only pinned nodes with the memory store get the fixed young generation. Other nodes keep the pause goal.
The load generator has a small one too, since its own pauses count in the latency that it reports.

## With pages in slabs

At 530,000 writes/s the small young generation was collected 20 times a second, for 4 ms each, copying 7 MB of grown pages. Once pages were cut from slabs
([memory-store.md](memory-store.md)) little survived, and a larger one paid. Single runs with 4,800 or 5,000 in flight:

| | Busy machine | Busy machine, later | Alone |
|---|---|---|---|
| **G1, 192 MB young** | | 500,932 (24.3) | 585,380 (19.8) |
| G1, 768 MB young, cards left for the pause | 515,498 (28.4) | | |
| Parallel, 192 MB young | 629,792 (22.4) | 537,344 (23.3) | 553,743 (21.4) |
| Parallel, 768 MB young | 657,531 (21.4) | | |
| ZGC | 473,687 (30.2) | | |

The parallel collector's lead in the first column was a fault of the first slabs: G1 tracks every reference to a huge array, and every page held one. With that mended the two
are level, and G1 has no pause that grows with a service's heap. Its young generation is now 128 MB a core.

## A wrong guess

That touching the load generator's heap ahead would help, as it does for nodes. Its heap is not fixed, so G1 grew it to
26 GB and touched it inside a pause of 1.5 s.

## With the disk store's rows off the heap

Once the store's caches had left the heap, and partitions no longer [pointed at young objects](many-partitions.md#the-second-attempt-flat-lists-of-parts), what survives is the writes in flight and the growth of the log's index.
These are single runs on an otherwise idle machine, three clusters at a time: 400,000 users, 7,200 partitions, nodes of two cores, and an early form of the store of sorted runs.

| | Writes/s | p99, ms | Pauses: median, longest, ms | The collector's threads, µs a write |
|---|---|---|---|---|
| G1, 512 MB young | 98,500 | 42 | 10.3, 18.9 | 0.32 |
| **G1, 128 MB** | 97,400 | 42 | 5.6, 10.9 | 0.37 |
| The same on JDK 25 | 103,000 | 37 | 5.2, 12.7 | 0.46 |
| **G1, 64 MB** | 110,900 | 33 | 4.0, 19.0 | About 0.45 |
| Shenandoah | 96,100 | 43 | 0.1, 0.5 | 0.74 |

Other runs with 128 MB had single pauses of up to 58 ms. So only Shenandoah keeps every pause under 10 ms. But its cycle takes one of two cores for some hundreds of milliseconds, and the p99 is no better. It also uses all the heap that it may, and not every JDK has it.
So G1 stays, with 128 MB, or 32 MB for each pinned core. A node that has a large machine to itself gets Shenandoah, as before.

A heap service with large states pays a little, since each collection copies them: three partitions of 1 MB gave 3,717, 3,370 and 3,487 writes/s with 512, 128 and 64 MB (single runs, busy machine).
