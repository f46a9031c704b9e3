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

`bench/stores/appends disk 25` on two cores of an otherwise idle machine, with a touched 1 GB heap. Three runs each; the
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

The emulator's twin keeps a sorted map and a journal of flushes. Damage to it gives an older prefix, which RocksDB would
not do, and that is how exploration found [a real bug](bugs/log-trusts-a-lost-checkpoint.md). It does not model
compaction stalls or damage found by a read; `DamageTest` covers the second on RocksDB itself.

## A large node

`bench/stores/restart` fills nodes that have a 1 GB heap with 13 GB each, runs 5,000 requests a second, and then kills
and restarts them all three times. The machine was heavily shared, with a load average of 60 to 100; the cluster and its
load had four cores to themselves during the kills. The store's files were in the page cache.

One node, under steady load for 15 minutes, not the hour that the script defaults to:

| Minute | 0 | 2 | 5 | 10 | 15 |
|---|---|---|---|---|---|
| Resident, MB | 1,312 | 1,333 | 1,336 | 1,333 | 1,342 |
| Log, MB | 146 | 194 | 194 | 194 | 194 |
| Store, MB | 12,746 | 13,013 | 13,280 | 13,629 | 13,842 |

Memory and log were level. The store was still growing, with dropped messages that compaction had not reached; the run
was too short to show where that stops. All 18 million requests passed the check.

| From the kill, with about a second for the launcher | Registered again | First write answered | Longest wait |
|---|---|---|---|
| One node | 2.7 to 3.7 s | 4 to 6.5 s | 8.2 s |
| Two nodes on those four cores | 3.6 to 5.0 s | 7 to 10 s | 12.2 s |

So **serving within 5 s was not shown**. The time goes to starting the JVM and scanning the log, then to the grace that
a restarted node owes, and then to replay. I had bounded replay by bytes, but in a large store an entry costs mostly its
reads. A read now counts as 4 KB towards the next flush. That change took effect between the first and second kills of
the two-node run: the gap from "all partitions serve" to the first answered write was about 3 s before it, and 1 and 2 s
after. Replay cannot start earlier, during the grace, because a restarted node does not know what was committed.
