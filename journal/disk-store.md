# The disk store

## The problem

A node holds 13 GB with a 1 GB heap, must serve within seconds of a restart, and must keep sending heartbeats while
RocksDB stalls. It should also take 140,000 appends a second on two cores, which leaves about 12 µs for each, with
compaction.

## The service runs on the worker

`Store` is a blocking interface, because that is what a single-machine class wants. So either the loop blocks on a read,
or the service leaves the loop. Prefetching a write's rows first would need its keys, which only the service knows. So
request ids, the service and the store all run on the loop's worker, one batch for each turn of the loop. The price is
that a slow read delays the loop's other partitions, and that each entry crosses between cores.

A flush does not block the worker either. It writes a stamp, starts a background flush, and polls for the stamp with a
read that sees only flushed data. That uses no listener and no thread of our own.

## What RocksDB gets

Storing our 32 KB pages as values would have made every read a point read, and left no tombstones. But an append to a
cold user would read and rewrite whole pages, through every level of compaction. By arithmetic that is about 30 KB for
200 bytes, so it was not built. RocksDB gets rows, and the memory store's pages gather changes in front of it.

`checks/bench/stores/appends disk 25` on two cores of an otherwise idle machine, with a touched 1 GB heap. Three runs each; the
figures cover the five-second periods after the first.

| | Appends a second | CPU for each |
|---|---|---|
| Changes gathered on the heap, and written in key order | 283,000 to 362,000 | 4.5 to 6.1 µs |
| **Also: small rows that were read stay cached, and a row that comes and goes between write-backs leaves no tombstone** | 373,000 to 479,000 | 3.4 to 4.6 µs |

The second step needs to know that RocksDB does not have the row. It asks for the group's highest stored key, once a
write-back, and only when a row that is still on the heap is deleted.

With three nodes of two cores (`drill scenarios/cost-per-write.toml --cores-per-node 2 --store disk`), three runs gave
227,000, 244,000 and 244,000 writes a second, with a p99 of 82 to 105 ms. That is the peak, and far from a p99 of 20 ms.

## What misled me

On the shared machine the same two versions both ran at about 183,000 a second, and I nearly reverted the second. One
binary varied there from 167,000 to 297,000 between periods. A pass that touches a batch's entries before applying them,
to overlap the misses between cores, vanished in that noise, and was dropped without a fair trial.

## Failures

- **A full disk** was tried on a real 900 MB file system, filled for 16 s under 50,000 appends a second. The flush
  failed, changes stayed on the heap, RocksDB resumed by itself when space came back, and the final flush succeeded.
- **A damaged block** that a read finds costs one partition. One that a compaction finds makes RocksDB refuse all writes,
  and it does not say whose keys were in it. So the store is set aside and every partition is copied. That is harsh for
  one bit, but the alternative is a node that can never write again.
- **Any other failed read** stops the process. The write is half applied, but what is stored is sound, and a restart
  replays it.

- **Any flipped bit** in a table, the manifest or `CURRENT` gave the right answer, an older state, or a report of damage,
  in 240 trials, except for [one kind](bugs/lost-store-manifest.md) that kept the node from starting.
- **On three real nodes** under 4,000 requests a second, three bits were flipped in a table of a 400 MB store. A
  compaction met them ten seconds later, before any read did. All 225 partitions were copied again, every answer was
  right, and the longest write wait was 452 ms.
- **A service that catches `Error`** could have gone on without the row that failed, and answered. The store now
  remembers the failure, and the call's result is thrown away.

## The twin

The emulator's twin keeps a sorted map and a journal of flushes. Damage to the journal gives an older prefix, which is
how exploration found [a real bug](bugs/log-trusts-a-lost-checkpoint.md).

Stalls and bad blocks are faults of a scenario, `slow_store` and `corrupt_store`, and not rare branches. A rare branch
goes on for the whole run, and P4 cannot be judged while a store may stall at any moment. A stall has to hold up all
that is behind it on the worker, so the emulated worker can now be blocked; delaying only the store's own callbacks
would have let a flush overtake a write.

Neither found a bug in its first 1,600 or so explored seeds. A slow store did reproduce one that
[real machines](large-restart.md#one-node) had shown.

## Blocks and background threads

Filling three nodes with 13 GB each (`checks/bench/stores/large`, 4-core virtual machines, 4,096 appends of 1 KB open), in
periods of 30 s:

| | Appends a second | Longest wait |
|---|---|---|
| 4 KB blocks, one compaction at a time | 35,000 to 63,000 | 5.0 s |
| **16 KB blocks, a second compaction when one falls behind, indexes favoured in the cache** | 70,000 to 78,000 | 0.37 s |

The three were changed together, and the second run also had other changes to the log and the rows in it, so the table does not say which
counted most. RocksDB sizes its thread pools for one database, so all loops of a process had been sharing one compaction
thread. Each store now adds its own.

## Reads that miss

The worker runs one call at a time, so on a cold disk it did one read at a time, however many calls were waiting. The
keys are the service's secret, but they can be guessed: the group is the call's key, and the first row is the one that
the last call of that method asked for. While more than one lookup in nine takes over 100 µs, sixteen threads fetch the
guesses for the next 64 calls. [Restarts](large-restart.md) show the effect.

With the page cache dropped every second and users drawn uniformly, three nodes carried 5,000, 10,000 and 15,000 requests
a second. The read p99 of five-second periods was 20 to 311, 73 to 348 and 72 to 89 ms. An earlier run at 5,000, with 4 KB
blocks and no reading ahead, had given 12 to 25 ms. They were over an hour apart on a shared host, whose own cache cannot be
dropped, so a gain in steady state is not shown, and a loss is not ruled out.

At first a store that had once been cold stayed so if no more lookups came, as at peak load with every summary row on the
heap. The judgement now lapses after 100 ms without a slow lookup.

Running calls of different partitions on several threads would need no guess, but then the write-back, the slabs and the
hot rows would all be shared. It was not built.

The same guesses were tried for the processor's cache, as the memory store does it. In two alternating pairs of runs the
store took 178,000 to 258,000 appends a second with that, and 216,000 to 279,000 without, so it was removed.

## The collector

When a page became three objects, the memory store gained and this one lost: changed rows live for about a second, just
long enough to be copied. `checks/bench/stores/appends disk 25` on two cores of a virtual machine, in five-second periods:

| | Appends a second | Paused |
|---|---|---|
| Pages as single arrays | 289,000 to 378,000 | 4 to 6% |
| Pages as three objects | 206,000 to 310,000 | 13 to 15% |
| **Their rows in the memory store's slabs** | 244,000 to 307,000 | 11% |
| Also `-XX:MaxTenuringThreshold=0` | 323,000 to 386,000 | 8 to 10% |
| Also `-Xmn128m` | 372,000 to 448,000 | 7 to 8% |

The two options were not made defaults, because whole nodes did not confirm them. Three nodes of two cores, on a machine
with a load average of 45 to 68, one run each:

| Writes a second, and p99 | 4,800 open | 768 open |
|---|---|---|
| The first release | 211,000, 117 ms | |
| **Now** | 221,000, 77 ms | 123,000, 28 ms |
| With both options | 239,000, 98 ms; 198,000, 104 ms with a profiler | 118,000, 28 ms |
| The same, but `-Xmn48m` | 207,000, 90 ms | |
| With both, and compaction at the lowest priority | 218,000, 102 ms | |

All of that is within the noise. Some thirty more runs, on a machine that could not carry node and load together, say nothing.
The worker takes 0.7 of a node's two cores, and RocksDB's threads 0.2. The tail is no better than it was; the next thing to
try is a table of changes with no object for each group.
