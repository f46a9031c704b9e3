# Rates of the builds before release 0.7

These measurements stood in the manual, each with the commit that it measured. [The manual](../docs/performance.md) has today's.

## Method

Unless a section says otherwise, there are three nodes, so each one logs and applies every write. Each node is pinned to two cores, and the load and the managers have other cores. Every replica syncs its log, request ids are on, and every answer is checked.

The machine is virtual, with 32 AMD EPYC cores, one disk and OpenJDK 17. A busy host can halve a result, so compare only figures that were taken side by side. Each section names the commit that it measured.

## What the latest fixes cost

Three drills of each commit ran in turn, with `drill SCENARIO --cores-per-node 2`. By the medians, the fixes since release 0.5 **cost 16% of the peak** and raise its p99 from 31 to 39 ms. Every run at the peak was slower than the slowest of 0.5, and which fix costs this is not known. The waits in a failover are unchanged within the noise. The figures in other sections predate these fixes.

| | Release 0.5 | f379c7bc |
|---|---|---|
| `many-users.toml`, writes/s | 122,851; 102,408; 116,500 | 97,662; 94,879; 99,682 |
| Its p99, ms | 31; 36; 31 | 37; 39; 39 |
| Its longest wait, ms | 59; 85; 63 | 62; 66; 76 |
| Nine nodes at 90,000 calls/s through a kill and a power loss: longest wait, ms | 334; 366; 413 | 385; 336; 338 |
| Their p99, ms | 32; 31; 33 | 44; 29; 34 |

## Many users

`many-users.toml` has 400,000 inboxes of 20 messages in 7,200 partitions, on the disk store and within the page cache. It makes about three writes for each read, with 2,048 calls in flight.

```sh
checks/bench/many-users peak        # or few, eight, steady 60000, or kill 60000
```

These clusters ran side by side on a quiet host (`checks/bench/side-by-side`), with the data on tmpfs. The peak was measured for 15 s after 20 s of warm-up, in two rounds. The other rows are single runs of 10 s, with inboxes of 2 but for the gateway's.

| | Release 0.6 | 4952abce, with `--set streams=48 --set regroup=16` | Times | Aim |
|---|---|---|---|---|
| The peak, writes/s | 113,605; 89,496 | 163,211; 130,243 | 1.44; 1.46 | 2.5, **missed** |
| Its p99, ms | 34; 46 | 25; 34 | | |
| At 38,000 writes/s: a node's µs for a write | 38.5 | 24.9 | 0.65 | 0.5, **missed** |
| The load's and its client's µs for a call | 23.5 | 9.8 | 0.42 | 0.5 |
| The median wait; the p99, ms | 1.9; 22 | 5.1; 13 | | |
| With TLS, writes/s | 101,639 | 144,894 | 1.43 | 2, **missed** |
| A message from each append | 44,834 | 59,409 | 1.33 | 2, **missed** |
| Appends through a gateway, to nodes of one core | 49,505 | 65,060 | 1.31 | 2, **missed** |
| Nodes of eight cores, with 192 streams | 484,775 | 638,240 | 1.32 | 3.6 times two cores |

Without streams, as by default, it took 98,934 writes/s in the second round, or 1.1 times the release. [The journal](cost-of-a-write.md) says what stands in the way, and has earlier rates with events and `KeyState` (`checks/bench/features/run`).

### Ten minutes at a steady rate

These are single runs of 2a82e8c2, side by side.

| Writes/s | Data on | Median wait, ms | p99 | Longest | The nodes' pauses over 10 ms | Longest pause |
|---|---|---|---|---|---|---|
| 60,000 | The disk | 4.0 | 17.9 | 78 | 8 of 8,404 | 43 ms |
| 80,000 | tmpfs | 5.1 | 23.8 | 100 | 3 of 10,967 | 49 ms |

So 60,000 writes/s hold a p99 of 20 ms, which is 1.7 times the median peak of release 0.4. The aim of twice that peak is **not shown**, and that of no pause over 10 ms is **missed**.

### More cores, and fewer partitions

These are three runs of 4c793c4e, for 8 or 10 s. The data was on tmpfs, since three nodes of eight cores should not share one disk. The clusters of two cores ran side by side with a third.

| Cores a node | Partitions | In flight | Thousand writes/s | p99, ms |
|---|---|---|---|---|
| 2 | 7,200 | 2,048 | 96; 107; 108 | 39; 37; 35 |
| 2 | 225 | 2,048 | 123; 127; 133 | 29; 27; 25 |
| 8 | 7,200 | 8,192 | 455; 464; 451 | 34; 33; 34 |

Eight cores take about four times what two do, where the aim is three. 7,200 partitions take 0.78 to 0.84 of the writes of 225, so the aim of 0.85 is **missed**.

## Beside other systems

```sh
checks/bench/compare --peer jraft        # or cassandra, or aeron
```

The peers get the same users, mix and cores, with three replicas and a synced log. These are three rounds beside b8c1dca1. JRaft and Cassandra ran at the same time on one disk, in turn with Understudy.

| Thousand writes/s (p99, ms) | In flight | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| **Understudy, with many users** | 2,048 | 90 (38) | 114 (30) | 96 (37) |
| [SOFAJRaft 1.4.1](../checks/bench/peers/README.md) at its peak | 32,768 | 36 | 46 | 53 |
| The same with a short queue | 512 | 24 (58) | 30 (45) | 34 (41) |
| [Cassandra 5.0.9](../checks/bench/peers/README.md#on-cassandra) | 512 | A call stayed unanswered | 10 (92) | 10 (91) |
| **Understudy's memory store, with only appends** | | 369 (26) | 365 (29) | 362 (28) |
| [Aeron Cluster](../checks/bench/aeron/README.md) | 4,096 | 957 (12) | 841 (16) | 816 (14) |

By the medians that is 2.1 times JRaft, though only 1.8 in the last round, and 9 times Cassandra. The memory store reaches 0.43 of Aeron, so the aim of matching it is **missed**.

Each peer does less. JRaft has 3 groups and Aeron one log, and neither takes snapshots or keeps request ids. Cassandra's writes return nothing, and its reads are not linearizable. It has no leader to replace, but at 70% of its peak a killed node made a write wait 1.6 and 1.9 s, and that node's return 10 and 14 s.

## Data beyond memory

Here 45,000 inboxes of 1,000 messages take 10 GB on each node, and the store's files are kept out of the page cache. Each run restarts the nodes, and measures for 18 s after 27 s. Every list's messages are checked, but counts only for their range.

```sh
checks/bench/stores/kept fill /tmp/cold && checks/bench/stores/kept cold /tmp/cold
```

| Three runs each, in turn | Writes/s | p99, ms |
|---|---|---|
| da9c46ad | 106,231; 121,294; 122,587 | 36; 30; 27 |
| Release 0.4 | 9,107; 61,572; 29,503 | 1,827; 113; 336 |

Release 0.4 was still compacting its preload, so compare with its best run: 1.7 to 2.0 times, where the aim is twice.

The newest rows of so few inboxes mostly fit in the store's own cache. `checks/bench/cold` calls uniform keys under a real memory limit, beside a cached set, and checks every answer. Here one node of four cores and 512 MiB holds about 6 GB, in [one short run each](cold-keys.md#measured):

| | Release 0.6 | 5da2c57a |
|---|---|---|
| Cold pages of 20 messages a second | 7,345 | 14,896 |
| Processor time and reads for one | 110 µs; 2.2 | 147 µs; 1.75 |
| Cold appends a second | 21,159 | 31,310 |
| The cached keys' p99 alone, ms | 6.1 | 7.5 |
| Beside 256 open cold calls | 60 | 12 |
| Beside 4,096 | 383 | 125 |

In a run of 16 minutes, one such node ended by writing 6.4 bytes to its disk for each byte of a message. That was still [rising towards the aim of 7](cold-reads.md#bytes-written). By calculation, a node of 6 TB writes about 15.

## Other services on the disk store

`checks/bench/stores/measure` runs three clusters on one disk for 8 or 20 s, which is too short for the store's merging to settle. These runs are of 5584ce4a. In the last row a node has 1,250 MB, and its files are kept out of the page cache.

| Service | Thousand writes/s |
|---|---|
| 3,000 queues that push and pop | 183; 181; 176 |
| 500,000 counters | 254; 245; 243 |
| 3,000 conversations, with as many reads of a page | 91; 81; 81 |
| 150,000 inboxes of 40, about ten times the cache | 74; 57 |

## Saved states

`checks/bench/wallet/run` deposits into the [tutorial's](../docs/tutorial.md) wallet, with 1,024 writes open. These are medians of three runs as of 79f8bae3, when a write loaded its state once. It now does so twice. A `HeapState` is saved whole before a write is answered, so large partitions are slow.

| Service | Writes/s | Median wait at 1,000 calls/s |
|---|---|---|
| `KeyState`, 10,000 accounts | 269,000 | 1.0 ms |
| `HeapState`, the same in 48 partitions | 195,000 | 1.0 ms |
| `HeapState`, 3 partitions of 35 KB | 165,000 | 4 ms |
| `HeapState`, 3 partitions of 1 MB | 5,100 | 234 ms |

`KeyState` takes 2.0 to 2.4 times the writes of the wallet of release 0.4, so the aim of three times is **missed** ([runs](one-write-path.md#measurements)).

## Messages and timers

`checks/bench/messages/run` has 60,000 users in 225 partitions, and checks every inbox's count at the end. These are three runs of adc60a9c, with three clusters on one disk.

| Measure | Result |
|---|---|
| Plain appends a second | 210,000 to 225,000 |
| Deliveries a second, to groups of 1,000 | 151,000 to 170,000 |
| Deliveries a second, one from each write | 53,000 to 64,000 |
| Until a whole group has a message, at half of that peak (p99) | 39 to 53 ms |
| The same if the group's primary is killed | 466 to 614 ms |
| Lateness of timers, at 20,000 a second with 10 million waiting (p99) | 6 to 12 ms |

`checks/bench/watches/run` opens 300,000 watches and posts 20,000 times a second. From a write's answer to its watcher, the p99 was 0.6 to 1.6 ms in Java (eef086ce), and 7.7 to 9.0 ms through the gateway (460212fb, six runs).

## Overload

These runs are of 599b44e9, with three benchmarks side by side on cores of their own. Only goodput and the hogs had their files on disk. *Goodput* counts the calls that nodes of one core answer within 1 s, against the peak measured just before. [The journal](shares.md#held-writes-are-a-queue-too) has further runs.

| Measure | In `checks/bench` | Each run | Aim |
|---|---|---|---|
| Goodput at twice the peak; at six times | `overload 1000` | 88%; 89% | 90%, **missed** in this run; 75% at ten times |
| Normal latency again afterwards | The same | 0.35 s; 0.36 s | 1 s |
| Goodput of Redis clients at twice the peak; at ten times | `gateway/run` | 88%; 97% | 90%, **missed** in this run; 75% |
| 1,000 clients with 64 calls each: p99 of the time in which a node refuses an attempt | `variations` | 77, 60 and 91 ms on the memory store; 41 ms on the disk store | 50 ms, mostly **missed** |
| A light client's longest wait when a node is killed at twice the peak | `busy-kill` | 253, 252 and 1,610 ms | 1 s, **missed** once, before [the latest change](death-under-overload.md#the-first-sign-of-an-overload-came-too-late) |
| A gateway's rate against the Java client's | `typed/run` | 0.84 and 0.76 | 0.8, **missed** once |
| `many-users.toml` beside programs that hog its cores and disk | `busy hogs` | No full copy in three runs. In one, a disk counted as stopped for 0.6 s during the preload. | No lost member, **missed** once |

The 1,000 clients got 232,000 to 293,000 writes/s, with under three refusals for 1,000 writes. Clients repeat those by themselves.

## Slower failovers

These take over a second, but stay well within the promised 15 s.

| When | What happens | What to do | Benchmark |
|---|---|---|---|
| One of three nodes with thousands of partitions fails at 60% of their peak, about 20 s after another has restarted | Writes wait 0.8 to 2 s for several seconds, though the other is a full member. Its code is probably not yet compiled. | Leave more time between restarts, or add nodes. | `checks/bench/waits/run three-restart+power-loss` |
| One of three nodes with thousands of partitions fails or pauses while another is still rejoining, which under load takes 7 to 20 s or more | Writes wait 0.9 to 2.5 s. One node then leads every partition, and if it cannot carry the load, waits [keep growing](backfill.md#what-it-gave). | Wait for `/ready` between restarts. | |
| A zone is lost in a cluster of 300,000 partitions | Writes wait 3 s. | Keep to about 50,000 partitions. | `checks/bench/scale large-nodes-dense` |
| A cold client calls 4,000 nodes with TLS | Its first calls wait 3 to 5 s. | Warm it up, or use a gateway. | `checks/bench/fleet/cold-client` |
| Thousands of nodes share busy machines | Primaries keep moving, and writes wait up to 2 s, also while a rack is rebuilt. | Run fewer, larger nodes. | `checks/bench/fleet/4000-nodes.toml` |
| A node with 100,000 watches is killed | An event can come 1 s after its write's answer. | | |

## The roofline

We estimate that a write needs at least 2.9 to 3.6 µs of a node with the disk store, merges included. With streams it takes [11 to 14](cost-of-a-write.md#the-roofline-and-what-stands-in-the-way), and the cores are idle for a tenth of the time.

## Not measured

- JRaft and Cassandra with data beyond memory.
- The peers' highest rates at a p99 of 20 ms with many users.
- Ten minutes at the peak.
