# Restarting a large node

## The problem

A node with 13 GB of state and a 1 GB heap must serve within 5 s of a restart. It registered in about 3 s, and writes
still waited for up to 7.5 s. The hard case is every replica at once, since then nobody can take over.

## Where the time went

The JVM's log of loaded classes gives a timeline with no change to the code. One node with 4 GB, on a busy machine,
killed under 5,000 requests a second:

| Seconds from the start | Before | After the first three changes |
|---|---|---|
| The node exists, and its grace begins | 1.0 | 0.75 |
| The log is scanned | | 1.25 |
| The store is open | 1.75 | 1.4 |
| Registered | 2.0 | 1.6 |
| Replay begins | 3.0 | 1.6 |
| The grace ends | 3.0 | 2.75 |
| Longest write wait | 5.4 | 3.2 |

I had expected the scan and RocksDB's opening to matter, and both hide inside the 2 s of grace that a restarted node owes.
What mattered was that the node idled until the grace ended, and only then began 2 s of replay.

## What changed

**Replay runs during the grace.** A restarted node does not know what was committed, and the first commit waited for
the grace. But the grace protects only an old primary's reads. Once every member holds the new term's first entry, all
before it is as safe as it will ever be, and no caller on the new primary waits for those entries. So they are committed
at once. The term's own entries, and all reads, still wait.

**There is less to replay.** Changed rows gathered on the heap for up to 96 MB of writes, which pays only near peak load.
They now also leave after 1.5 s and 6 MB.

**RocksDB's library is unpacked during the scan,** and not before it.

**Reads that miss the cache [overlap](disk-store.md#reads-that-miss).** Replay and the backlog behind it are thousands of
lookups, which had gone to the disk one at a time.

## Measurements

`checks/bench/stores/large` on three virtual machines with 4 cores and 16 GB, with the manager and the load on a fourth. All
three nodes are killed in the same instant and started at once. "Cold" drops the page cache in between, which itself
takes 0.2 to 1 s of the wait; the host's cache cannot be dropped, so cold reads vary. Longest write wait, in seconds, of
every restart that was made:

| | Skewed load | Skewed, cold | Uniform load, cold |
|---|---|---|---|
| Before | 4.1, 4.6 | 5.7 | |
| The first three changes | 3.5, 2.9 | 3.7, 7.3 | |
| Also 16 KB blocks | | | 7.3, 5.9, 5.5 |
| Also reading ahead | | | 4.9, 4.4, 4.5 |
| **The last code** | 3.2, 3.0, 3.0 | 4.3, 4.4, 3.9 | |

At 15,000 requests a second, the last code took 3.4 and 3.6 s. A lone node at 25,000, on a machine so crowded that it
could barely carry that rate, took 4.4 and 5.4 s: the backlog must drain too.

## One node

The others take over, and the wait is that of any killed process: 0.62, 0.75 and 0.61 s in the first three runs. But in one of them, writes
waited 1.8 s when the node came *back*. It was admitted to the first partitions that had the whole log, while the replay
of the others filled the store's queue. A member with a full queue makes its primaries refuse writes. A learner's replay
now takes only a sixteenth of the queue, and a learner is admitted only when it has no more to replay. In the emulator,
with a store that takes 2 ms for each access, the longest wait fell from 1,012 ms to under 20.

With the last code, three restarts of one node (warm, cold, warm) made every partition whole again 3.4, 4.3 and 3.4 s
after the kill, and the failover cost 0.46, 0.43 and 0.48 s. Taking primaries back is still felt: 0.57 s once on a
JVM that had just started, and waits of 0.2 to 0.6 s for twenty seconds after the cold one, while the cache filled. A
node that fails again within five minutes is also kept out for longer each time, on purpose.

## Not built

- **A shorter grace.** It is now two thirds of the wait. If the last primary is among the fenced members, nobody holds a
  lease, but a node that stores no configurations cannot tell who that was.
- **An archive of classes made by the launcher.** It brought the start of the grace from 1.18–1.45 s to 0.67–0.93 s on a
  busy machine, in four alternating pairs. But JDK 17 writes it only while a JVM exits, which would lengthen a planned
  stop, and an installation may be read-only. The manual has the two options.
- **A faster scan, or an index of the log.** It ends well before the grace does.

## An hour of steady load

The earlier run had lasted 15 minutes, in which the store grew from 13.0 to 14.2 GB. That could have been a leak or just
more data, so the load now keeps every inbox exactly full: each append drops a message, and the live rows stay at 13 GB.
A sixth of the partitions get nothing, and another sixth a write in about ten seconds. This ran after reading ahead was
added, and before the slabs and the learners' limit. The first of three nodes:

| Minute | 0 | 2 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|---|
| Resident, MB | 501 | 1,139 | 1,189 | 1,151 | 1,184 | 1,171 | 1,156 | 1,186 |
| Heap after a collection, MB | 16 | 51 | 66 | 67 | 68 | 69 | 69 | 69 |
| Log, MB | 197 | 197 | 197 | 197 | 197 | 197 | 197 | 197 |
| Store, MB | 13,190 | 13,499 | 13,622 | 13,459 | 13,522 | 13,460 | 13,455 | 13,459 |
| Open files | 168 | 214 | 269 | 297 | 312 | 309 | 310 | 313 |

About 11 GB of messages were written and dropped. The store's mean over the three thirds of the hour was 13,593, 13,520
and 13,509 MB, and the other nodes agree. So the growth had been dropped rows that waited for a compaction, and it stops
at about 4% over the live rows, with peaks to 14,391 MB. The heap figure includes garbage that was promoted and not yet
collected; it rose by 4 to 5 MB on each node in the last fifty minutes.

No answer was wrong and no node was dropped. The write p99 of a 30 s period ran from 8 to 146 ms, with a median of 46,
and the longest wait was 310 ms. For most of the hour the load's machine also ran other trials, but the last quarter was
no better without them. Reads were far steadier whenever I looked, which points to the log's syncs beside compaction. I
did not confirm that.
