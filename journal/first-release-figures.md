# The first release's figures

These were measured while every replica ran each write, on the loop for the memory store. They were not repeated after
[that changed](primary-only.md), and today's memory store is [slower](memory-store-behind.md). [Performance](../docs/performance.md) has the current figures.

## Method

One virtual machine runs everything: 32 AMD EPYC vCPUs, Linux, OpenJDK 17, loopback, and **one disk for all nodes**
(a small sync takes 0.16 ms). Three nodes are pinned to two cores each, so every node logs and applies every write.
The workload is `scenarios/cost-per-write.toml`: 200-byte appends to 45,000 users in 225 partitions, each its own request,
4,096 in flight. Every replica syncs, de-duplication and checkpoints are on, and every answer is checked.

The host has other tenants, and the same run varies by a fifth or more. Compare only runs that alternate. A figure
without a range is one run of 10 s, unless it says otherwise. Figures are of commit ec87bf4 on an otherwise idle machine.
Those marked † are three runs of ab2eb35.

## Beside JRaft

`checks/bench/compare` runs [a tuned SOFAJRaft](../checks/bench/peers/README.md) and Understudy in turn, for 20 s each. JRaft runs at its peak with no
limit on latency, takes no snapshots and does not de-duplicate. Understudy has 5,376 in flight from two clients, the most that its p99 allows.

| Round | JRaft, 3 groups: writes/s (p99) | Understudy, memory store: writes/s (p99) | Ratio |
|---|---|---|---|
| 1 | 351,346 (167 ms) | 631,435 (20.6 ms, over the limit) | 1.80 |
| 2 | 389,666 (206 ms) | 701,545 (18.8 ms) | 1.80 |
| 3 | 437,048 (136 ms) | 734,423 (18.0 ms) | 1.68 |
| 4 | 347,484 (153 ms) | 666,559 (19.7 ms) | 1.92 |

**The aim of twice JRaft's 3-group peak at a p99 of 20 ms is not met.** Understudy reaches 1.8 times that peak, with 75 times
the groups and an eighth of the p99. The limit is memory latency and the system calls of short turns: see [the journal](busy-turns.md).

| With 225 groups | Writes/s | p99 | Command |
|---|---|---|---|
| JRaft, in another sitting | 91,651 | 6,947 ms | `checks/bench/peers/run --groups 225 --warmup 10 --seconds 10 --phases warm,closed` |
| Understudy, disk store | 271,818 | 56 ms | `checks/bench/variations 560000 'disk store$'` |

## The typed client

A drill encodes calls with the service's typed methods and sends them with the real client, but it does not pass through
`Remote`, with its proxies and futures. `checks/bench/typed/run` does, and checks that each user's ids are 1 to n, once each.

| Calls | Writes/s | p50, ms | p99, ms |
|---|---|---|---|
| `async`, 4,096 in flight, for 20 s | 537,974 | 6.9 | 19.5 |
| `blocking`, 256 threads, for 5 s | 117,422 | 2.0 | 6.0 |
| `blocking`, one thread, for 5 s | 1,446 | 0.65 | 1.2 |
| The same with `Cluster.spinFor` | 1,576 | 0.60 | 1.2 |

The floor of two round trips and one sync, in the same run, is 0.38 ms. A lone write takes 1.7 times that, or 1.6 with spinning. The aim of 1.5 is **missed**.
The floor's sync has the disk to itself. Beside two others, as a replica's is here, it takes 0.12 ms longer.

## Variations

`checks/bench/variations 560000 PATTERN` runs these. The number is the peak rate, of which some rows take a share.

| Row | Writes/s | p99, ms | Aim |
|---|---|---|---|
| `plain`, while the host was busy | 442,508 | 23 | |
| `plain` † | 552,000 to 619,000 | 16 to 18 | |
| `22,500 partitions` | 303,776 | 51 | Within 25% of 225 partitions: **missed** |
| `8 cores` a node, 16,384 in flight; a node used 4.4 | 806,798 | 37 | 3 times 2 cores: **missed**, as [the nodes share one disk](many-cores.md) |
| `8 cores, no disk`, which saves nothing | 1,551,937 | 41 | 2.8 times the next row |
| `2 cores, no disk` | 546,260 | 22 | |
| `reads`, of `unread` | 3,375,771 reads/s | 5.0 | Twice the writes: met |
| `16 B` bodies | 677,736 | 16 | |
| `16 KB` bodies, 128 in flight | 23,247 | 14 | |
| `1 MB` bodies, 8 in flight | 317 | 53 | |
| `hot key`: one user | 481,026 | 14 | |
| `1,000 clients`, whose writes each take a frame | 138,512 | 67 | |
| `1,000 clients, 64 in flight each` | 392,845 | 676 | |

| Row, at 392,000 writes/s | Longest write wait | The same † | Aim |
|---|---|---|---|
| `dead machine`: it loses power | 532 and 568 ms | 490 to 683 ms | 1,200 ms: met |
| `silent node`: its process is paused for 5 s | 893 and 939 ms | 869 to 931 ms | 1,200 ms: met |
| `killed node` | 464 ms | | 900 ms: met |

These hold only if the clients have cores to spare. On a machine of 8 cores, where the load and the managers shared two, eight runs of `silent node` on an earlier commit gave 971 to 1,510 ms, three of them over the aim.

In `burst`, five times the peak falls due in 1 s, on top of 20%. It caused no reconfiguration, and the nodes stayed within their fixed heap of 3 GB.
Most of a burst queues in the clients, and the longest wait is the time that it takes to work off.

| Row | Refusals | Time to refuse: p50 | p99 | Longest wait |
|---|---|---|---|---|
| `burst`, 16 clients | 8,060 | 242 ms | 255 ms | 3.5 s |
| `burst, 128 clients` | 534,021 | 81 ms | 336 ms | 5.4 s |

At 90% of peak for 33 minutes there was no reconfiguration, and all 758 million ids were right. That was on a machine of 8 cores, where 90% was 370,872 writes/s, at a p99 of 21 ms:
`checks/bench/typed/run async:2560:30 async:2560:30 paced:90:1980`. A whole hour has been run only on a616c91, before early verdicts, at 243,415 writes/s. It had none either.

## The sparse shape

In production a node has 16 peers and leads 375 writes a second, so hardly anything is batched. `checks/bench/sparse --store memory` runs 24 such nodes.
In three runs of f8699ad a write cost its three nodes 686 to 716 µs of processor time, 7.3 TCP segments and 12 to 13 context switches, at a p99 of about 5 ms.
Most of that is syncs, sends and wake-ups, which `turn_gap` [shares among writes](real-fleet.md) at the price of latency.

## An idle node

`checks/bench/idle --store memory` starts three nodes with 2,250 replicas each. They serve after 5.1 s. Each then uses 0.9% of a core, 23 threads and 126 MB,
within the aim of 2% and 40 threads.
