# Figures of earlier builds

These measurements stood in the manual. Most are of code that has since been replaced, above all of the disk store on RocksDB, and the rest are single runs on a busy machine. They are kept for comparison. The method is that of [Performance](rates-before-0.7.md#method) unless a section gives another.

## Many users, beside JRaft and Cassandra

**These runs predate the [store of runs](store-of-runs.md) and cheaper partitions.** The peers have not been run beside a later build, so no later ratio is known.

```sh
checks/bench/compare --peer jraft        # add --cold for cold-inboxes.toml
checks/bench/compare --peer cassandra
```

[The peers](../checks/bench/peers/README.md) get the same users, skew, sizes and mix, on the same number of cores, with three replicas and a synced log.
That script runs the two sides in turn. For this table **four clusters ran side by side**, on an otherwise idle machine of 32 cores and 128 GiB: each node had its own cores, but all shared one disk, and the loads shared eight cores.
Each figure covers 30 s, after 30 s of warm-up (Cassandra: 60 s). The host was busy in round 1.

| Writes/s (p99, ms) | In flight | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| Understudy, dc51a1ab | 2,048 | 36,782 (189) | 38,645 (259) | 44,729 (144) |
| The last release, 31de97cf | 2,048 | 18,361 (255) | 31,473 (141) | 45,549 (121) |
| SOFAJRaft 1.4.1 on RocksDB | 32,768 | 30,474 (2,260) | 40,601 (1,381) | 41,988 (1,806) |
| The same | 2,048 | 26,381 (177) | 26,789 (392) | 28,326 (204) |
| Apache Cassandra 5.0.9 | 512 | Out of time | 11,683 (62) | 11,045 (66) |

No check found a wrong answer; the peers' check is the weaker. dc51a1ab reconfigured no partition. The last release did so 10,626, 25,925 and 0 times, but **had the lower p99 in two rounds**.

- **JRaft** has 3 groups against 7,200 partitions, takes no snapshots and does not de-duplicate. Its peak was level with dc51a1ab's, at five to thirteen times the p99.
- **Cassandra** [does less](../checks/bench/peers/README.md#on-cassandra): clients choose the ids, no inbox is trimmed, writes return nothing, and reads are not linearizable.
  It had the lowest p99, with the fewest calls in flight. It also has no leader to replace: at a light load on a busy machine, a killed node cost a write 0.26 and 0.35 s, and a paused one 0.37 and 0.46 s.
  At 70% of its peak above, a pause of 5 s and the return from it cost 7.6 and 6.3 s. [Faults](../docs/faults.md) has Understudy's waits, on other data.

With few users (`--scenario scenarios/full-inboxes.toml`, as of f1f17a04, on 8 cores of a busy machine), Understudy gave 110,323, 111,600 and 129,944 writes/s at a p99 of 30 to 41 ms. JRaft gave 30,371, 36,575 and 37,518 at 1.4 to 2.4 s.

## The memory store beside Aeron Cluster

`checks/bench/compare --peer aeron --warmup 16 --seconds 8` runs [Aeron Cluster](../checks/bench/aeron/README.md), which has one log, no de-duplication and no snapshots. On an otherwise idle machine of 32 cores, three alternating runs gave Aeron 763,000 to 783,000 writes/s, and 31de97cf with 61,000 users 357,000 to 374,000: **0.47 times**.

On another machine the memory store gave 0.82 to 0.86 of what [the first release](whole-runs.md) did.

## Many users, beside 31de97cf

Four clusters ran side by side on 32 cores, whose memory had been touched once: the two builds on one disk, and two on tmpfs. **The host was busy**, and kept the cores waiting for a twentieth as long as they ran.

| On disk | Writes/s | p99, ms | Longest wait, ms | Pauses: median, longest, ms | Reconfigurations |
|---|---|---|---|---|---|
| 31de97cf | 34,921; 42,730; 40,402 | 153; 127; 143 | 242; 270; 324 | 48, 92 | 6,180; 24,457; 3,600 |
| 7f32740e | 56,146; 60,509; 63,692 | 60; 57; 53 | 86; 111; 90 | 5, 15 | None |

That is **1.5 times** the writes by the medians, at 0.4 of the p99. No answer was wrong. At a steady 55,000 writes/s, one run had a p99 of 33 ms.

These are the runs of 7f32740e on tmpfs, from the same sitting.

| | Writes/s | p99, ms |
|---|---|---|
| 7,200 partitions | 72,912; 87,143 | 48; 43 |
| 225 partitions | 92,865; 90,279 | 35; 36 |
| 7,200, at steady rates | 55,000; 70,000 | 40; 79 |

At 90,000 the p99 was 1.6 s, and at 110,000 the cluster fell behind.

## Saved states, beside 31de97cf

| Service | Writes/s | Wait | In the last release, which saved no large state before it answered |
|---|---|---|---|
| `KeyState`, 10,000 accounts | 269,000 | 1.0 ms | |
| `HeapState`, the same in 48 partitions | 195,000 | 1.0 ms | 114,000; 1.6 ms |
| 3 partitions of 35 KB | 165,000 | 4 ms | 94,000; 10 ms |
| 3 partitions of 1 MB | **5,100** | **234 ms** | 100,000; 2.5 ms |
| 1 partition of 4 MB, in one run on one busy core a node | **1,200** | **940 ms** | With 3 partitions, 112,000; 2.3 ms |

## Overload

These are as of 13b430fe, with several benchmarks side by side on 32 cores. A busy host spoiled one run in three, except of the last row. [The journal](shares.md#the-result) has the method.

| In `checks/bench` | | Each run | Aim |
|---|---|---|---|
| `overload`, with a time-out of 1 s | Goodput at twice the peak; at ten times | 104, 107%; 121, 112% | 90; 75 |
| `gateway/run` | The same through a gateway | 129, 134%; 138, 129% | 90; 75 |
| `typed/run` | A gateway's rate, of the typed client's | 0.70, 0.81 | 0.8, **missed** once |
| `variations`, 1,000 clients of 64 calls | p99 of the time to refuse an attempt, which 3% are | 1,409, 154 ms | 50, **missed** |
| `neighbours/run` | Others' p99 beside another client's hot appends; with none | 24, 14 ms; 4.4 to 7.3 | Twice, **missed** |
| | Beside the same client's, or hot lists | 4.6 to 6.7 ms | Twice |
| `busy-kill`, 7,200 partitions | A light client's longest wait when a node dies under overload | 1.9, 1.2, 1.8 s | 1, **missed** |

`checks/bench/busy` shows whether a saturating load moves roles, also beside programs that hog the cores and the disk.

## The rooflines

Both are estimates, for nodes of two cores.

| Store | A node's least time for a write | Writes/s | Reached |
|---|---|---|---|
| Disk | About 3 µs in the store and 5 µs of replication, with no reads | 250,000 | 24% with 7,200 partitions on a busy host |
| Memory | 0.7 µs, as in a prototype in C with a real disk | 2,800,000 | 13% |

With 7,200 partitions, the loop and the workers each take [about 43%](tail-of-writes.md#what-is-left) of a disk node's time. [Each further partition adds](many-partitions.md) misses of the processor's cache.

## The disk store by service and client

Here `checks/bench/stores/measure` runs three clusters on one disk, with nodes of two cores, 2,048 calls in flight and every answer checked.
A run lasts 8 or 20 s, too short for merging to settle. The last two cases have 1,250 MB of memory a node and tables kept out of the page cache.

| On the disk store, as of 5584ce4a | Thousand writes/s, by run | Write p99, ms |
|---|---|---|
| 3,000 queues that push and pop | 183, 181, 176 | |
| 500,000 counters | 254, 245, 243 | |
| 3,000 conversations, with as many reads of a page | 91, 81, 81 | |
| 400,000 inboxes of 20 in 7,200 partitions | 102, 87, 100 | 37 to 54 |
| 7,000 inboxes of 1,000, more than the cache holds | 84, 71 | 82 to 92 |
| 150,000 inboxes of 40, about ten times the cache | 74, 57 | 108 to 112 |

The rest of this section is single runs on a busy machine as of 84b6fac3, on RocksDB. After 500,000 deletes in one queue, a pop through the gateway took 2 ms, and so did a call to another key.

| Client, `STORE=disk checks/bench/typed/run` | Writes/s (p99, ms) with 200 bytes and skewed keys | With 16 KB and 256 in flight |
|---|---|---|
| Typed, 4,096 in flight | 163,280 (64) | 6,224 (133) |
| Gateway, the same | 92,459 (96) | 6,817 (145) |
| Blocking, 256 threads | 33,387 (19) | 4,852 (227) |

The clients, the gateway and the managers share two cores there.

## A large node

`checks/bench/stores/large` gives each node 13 GB of state and a 1 GB heap, and sends 5,000 skewed requests a second, three
quarters of them writes. A third of the partitions are cold. These figures are from three virtual machines with 4 cores
and 16 GB, and a fourth for the manager and the load. `checks/bench/stores/large all` runs the hour and the warm restarts on one
machine.

| After `kill -9`, three times each | Page cache kept | Page cache dropped |
|---|---|---|
| All nodes: longest write wait | 3.0 to 3.2 s | 3.9 to 4.4 s |
| All nodes, at 15,000 requests a second (twice) | 3.4 to 3.6 s | |
| One node (twice, and once): a full member again after | 3.4 s | 4.3 s |
| One node: longest write wait, its return included | 0.57 s | 0.63 s |

This section is as of 17392a91. It predates direct writes, the store was RocksDB, and every replica ran the service. The log is now read from the disk after every restart, as are the memory store's checkpoints, so expect a time between the two columns.
Two seconds of that are the [grace](../docs/architecture.md) that a restarted node owes, during which it replays its log. A disk
with slow reads takes longer. To shorten the JVM's own start by a third, run a node once with
`UNDERSTUDY_OPTS=-XX:ArchiveClassesAtExit=FILE`, stop it with SIGTERM, and then use `-XX:SharedArchiveFile=FILE`.

From minute 10 to 60 of steady load, a node had 1.1 to 1.2 GB resident, 66 to 129 MB of live heap, under 200 MB of log, and a store of 13.3 to 14.4 GB with no trend.
The write p99 of a 30 s period had a median of 46 ms, and the longest wait was 310 ms.

## Restarts and growth

`checks/bench/operations restart|grow|skew` measures changes on one machine. It needs about a core for each process: the JIT compilers of ten
young JVMs on four cores make a restart delay writes by 0.4 to 1.2 s. The figures below are of the same commands and load on
[four machines](#rebuilding-a-node), at 1,400 writes/s on the disk store.

| Change | Failed requests | Longest write wait | Full copies | At the end |
|---|---|---|---|---|
| Restart 6 nodes and 3 managers, two runs | 0 | 71 and 73 ms | 0 | |
| Grow from 12 nodes to 18, with 2.7 GB of state (`--small`, and a fixed gap of 2 ms between turns) | 0 | 125 ms | 839 of 2,700 replicas | 138 to 162 replicas a node, where 150 is even; 46 to 53 primaries, where 50 is |

## Rebuilding a node

This is from a build with RocksDB. `checks/bench/rebuild/run` lists the steps of this measurement. Three nodes with the disk store and a 1 GB heap each have a virtual
machine (4 AMD EPYC cores, 16 GB) whose link is limited to 1 Gbit/s. A fourth runs the managers, 2,000 writes/s and 860 reads/s. One
node is wiped, which makes 225 copies due: 20 GB, of which one partition has 2 GB.

| Run | Write p99 before / during, ms | The median second's, ms | Link used | Whole after |
|---|---|---|---|---|
| On a calm network | 14.8 / 9.0 | 6.8 / 8.2 | 78% | 211 s |
| With a noisy first period; 8.1 ms was the median second's afterwards | 41.9 / 10.5 | 16.5 / 9.0 | 63% | 258 s |
| While some 200 other machines started on it | 13.3 / not kept | 7.5 / 8.3 | 48% | stopped at 19 GB |

These machines are 1.4 to 2.5 ms apart, and their network stalls for tens of milliseconds every few seconds. That moves the p99 of a
whole period more than copies do, so compare the median seconds. With all processes on one 4-core machine,
[the p99 does rise about three times](copy-pacing.md#one-machine-4-gb).

With the big copy's sender killed at 688 MB and its receiver at 1,337 MB, the restarted receiver fetched 983 of its 2,005 MB.
No request failed, and the rebuilt node alone then gave the right contents for each of the 2,000 inboxes that were read.

In the emulator, `sim scenarios/rebuild-a-rack.toml --seed 1` copies 135 GB in 159 s. The write p99 is 4.26 ms, against 3.55 ms without the fault.

## At 70% of peak

```sh
checks/bench/peak-faults               # every row, with every answer checked; a pattern picks rows
CHECK=no checks/bench/peak-faults      # about 17 minutes
```

Three nodes of two cores have the disk store, default settings and full inboxes: 8,000 of 200 messages, with Zipf 0.99. The fault hits the primary of the busiest user for 5 s, and two nodes must then carry everything.
The load and the managers share four more cores. The peak was 88,000 requests/s, of which seven in ten are writes.

These runs are of 53ba1290, which had no obituaries, and have not been repeated. Three ran at a time on a virtual machine of 32 AMD EPYC cores, whose host took 4% of their time. Only the last run of `pause` had its answers checked, and it passed.

| Fault | Longest wait while it lasts, ms | After its end, ms | Whole again after, s |
|---|---|---|---|
| kill | 737 | 573 | 9 |
| kill, for 45 s | 815 | 285 | 14 |
| kill, for 150 s | 498 | 97 | 32 |
| power_loss | 664; **1,868** | 158; 446 | 10 |
| power_loss of a rack and the manager leader | 561; 578 | 115; 133 | 5 |
| power_loss, with the manager leader cut from the nodes | 1,172; 1,376 | 114; 166 | 5 |
| isolate | 676 | 129 | 1 |
| pause | 676; 938; 782 | 98; 228; 74 | 1 to 2 |
| stall_disk | 827; 860 | 94; 82 | 1 to 2 |
| cut from a backup | 549 | 68 | 4 |
| cut one way: it is not heard | 770; 823 | 82; 84 | 1 |
| cut one way: it hears nothing | 823 | 90 | 3 |
| cut from clients | 522; 506 | 82; 158 | 0 |

- The cause of the 1,868 ms is not known.
- A full disk was **not measured** at this load. A drill's fault reaches only the log, which went on in files that it had.
- Load adds 0.1 to 0.55 s to the waits below. A new primary's cache is empty, and a first failover throws away compiled code in nodes and clients.
- The two survivors are about 85% busy. From about 80% of peak they have nothing to spare, and a backlog lasts until the node is back.

Three minutes at 90% of peak moved no role, and no write waited over 125 ms. That was `STORE=disk CLIENT_OPTS=-Dusers=8000 checks/bench/typed/run async:2048:20 async:2048:20 paced:90:180`, which only appends.

## Faults that last

| Fault | What happens |
|---|---|
| Every sync takes 0.8 s, 2 s or 5 s | No role moves. In the emulator a write waits at most 1.9, 5.1 and 13.4 s. At 0.8 s, a primary that dies meanwhile costs 5.7 s, and 8.5 s with an election and a stand-in. |
| Every link loses 20% each way | `checks/bench/unplug every-link-20%`: 3.2 to 4.4 s in three runs, with `heartbeat=100ms` and `lease=300ms`. |
| One of three real nodes with 30,000 small partitions is wiped | With the disk store, on a busy machine, it is whole after 38 s. Losing its 10,000 primaries costs **1.5 to 2.1 s**. |

**P4 is missed** in two such cases: sometimes when a node must restart, or a partition is recovered, while every sync takes 0.8 s, and when a lossy link is offered more bytes than TCP then carries. Writes have waited from 15 s to over 40 s.

## A hot key

A key that floods its node is [paced](../docs/architecture.md#overload) while others are called. `checks/bench/neighbours/run` times 2,000 appends/s to other keys, on three nodes with the disk store. These are three runs.
The aim of at most twice the p99 is **missed** for appends.

| One key takes all that it can of | Others' p99, ms: from another client | From the same client |
|---|---|---|
| Nothing | 2.2 to 5.0 | |
| Appends, 18,000 a second | 5.3 to 6.8 | 7.1 to 8.8 |
| Lists of 1,000 messages, 250 a second | 3.5 to 4.1 | 3.2 to 5.3 |

## Hiccups

A needless failover costs no answer and no full copy, but it leaves partitions with two members for a few seconds. These are from `checks/bench/unplug`, as above.

| Case | Longest write wait, ms | Verdicts |
|---|---|---|
| Six nodes in turn: the process pauses for 350, 500 ms | 357, 508 | 0, 4 |
| Six in turn: all packets are lost for 200 ms | 390 | 0 |
| Six in turn: the whole machine stalls for 200, 300 ms | 213, 319 | 0, 6 |
| Every node loses 1% of its packets for 30 s | 441 | 0 |

So a process may pause for about 350 ms and keep its roles, or for 600 ms if it is often late. A disk may stall alone for 450 ms, and a machine may vanish for only 200 ms. Where collectors, switches or hypervisors
often take longer, raise `suspicion`: with `suspicion=1800ms` a process has 950 ms and a machine 550. `checks/bench/suspicion` compares timings in the emulator.

## 4,000 emulated nodes, as of 6434e623

| Name in `checks/bench/scale` | What happens | Share of the peak | Longest write wait |
|---|---|---|---|
| `rebuild` | A rack loses its disks, and is copied anew in 100 s | 1/20 | 0.41 s |
| `tenth-fails` | 400 nodes in all racks lose power for 5 s, so some partitions lose every replica | 1/4 | 7.0 s |
| `all-restart` | Every node and manager loses power for 1 s | 1/20 | 7.8 s |

## The emulator's prices

| Setting | For | Last fit, µs | Default |
|---|---|---|---|
| `cpu_wake_up` | A loop sleeps and is woken | 4.8 | 36.6 |
| `cpu_frame` | A frame is sent, or a connection is read | 36.3 | 10.2 |
| `cpu_message` | A message is sent or received | 0.83 | 0.62 |
| `cpu_kb` | 1,000 bytes are sent or received | 1.00 | 1.24 |
| `cpu_connection` | A dial or an accept, and the close | 46.9 | 53.5 |
| `cpu_disk_call` | A loop hands over a disk operation and takes its result | 2.6 | 8.9 |
| `cpu_write` | A replica applies a write | 2.89 | 2.85 |
| `cpu_role` | A replica changes its role | 161 | 175 |
| `cpu_decision` | The leading manager reviews a partition | 11.6 | 7.6 |
| `cpu_configuration` | A manager applies a configuration | 2.1 | 2.8 |
| `cpu_sync`, `cpu_disk_kb` | A sync, and 1,000 bytes, on the disk's thread | 103, 0.093 | 105, 0.014 |

## Harmful calls

| With three nodes of 1 GB, in either store or on the heap, a call that | Others waited at most |
|---|---|
| Overflows its stack, spins, or changes rows without end | 17 to 78 ms |
| Keeps objects of its own without end | 95 to 760 ms; with `call_memory=64MiB`, 21 to 92 ms |
| Is one of 400 open lists of 3 MB, from the client that the others use too | 44 to 65 ms; through one gateway, 106 to 168 ms |
| Has the JDK make an array larger than the heap | 107 to 173 ms |
| Allocates without end in a loop of the JDK that cannot be ended, so that its node leaves | 128 to 172 ms |

Those are 1,000 writes/s to other partitions, with all processes on eight cores of a busy machine.

## TLS

With `drill scenarios/cost-per-write.toml --cores-per-node 2 --store memory --heap-mb 2048`, shortened to 12 s
of warm-up and 10 s of load, the JDK's TLS, which BoringSSL has since replaced, cost 11% and 15% of the writes a second in two alternating pairs of runs:
112,000 against 100,000, and 122,000 against 103,000. The cores were shared with other work, so only the ratio
means anything.

## Backups

Three nodes with the disk store held 1.5 GB in 48 partitions and took 5,000 appends a second. `backup --archive` saved 14 to 29 MB/s, to a file system in memory, and each run was measured for its first 15 s.

| Write p99 in ms, four pairs in turn | | | | |
|---|---|---|---|---|
| Before | 5.4 | 3.0 | 5.6 | 4.3 |
| During the backup | 6.0 | 4.0 | 3.7 | 3.8 |

Everything shared eight cores of a busy machine. With `--parallel 3` the p99 about doubled. Larger backups have not been measured.

With 20,000 partitions, the archive's end stayed 0.3 to 0.5 s behind, in one run of `checks/bench/archive` on a busy machine.

## Recording

Recording took a node's peak from 143,000–183,000 writes/s to 98,000–107,000: `cost-per-write.toml` with 10 s of warm-up and 10 s, the disk store, `--cores-per-node 2 --loops 1`, three runs each on a busy machine.
At 5,000 writes/s its effect on latency was lost in the noise. There each node wrote about 400 bytes for each 200-byte append that it held.

## A large load

| | One part of 24: 60 million users, 2 million requests/s, `keep` and `preload` of 3 |
|---|---|
| Offered | 85,600 requests/s for 300 s |
| Preload | 7.5 million messages at 180,000 to 260,000 a second |
| Read-back | 2.5 million users in 8 to 13 s |
| Heap | 3.2 GB after the run |
| Check | 18 s for 13 million requests |

These are single runs on a busy machine, with the JVM held to 4 cores and 16 GB, against three local nodes with the memory store and no TLS.
