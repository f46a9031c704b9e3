# Nodes with far more data than memory

The target is a node of 16 cores and 30 TB, which holds 30 days of messages: 25 million inboxes of 1.2 MB, and 11.6 MB/s of new rows.
It extends the [layout of shards and pieces](streams.md#the-store). A figure is *measured* on real processes, *modelled* by `checks/bench/merges`, or *estimated* by arithmetic.
Figures of 90807a49 marked *earlier* come from a survey of that release, and were not measured again.

| Aim | Outlook |
|---|---|
| A cold key delays only itself | [Built](cold-keys.md). Two reads a page hold only for a key that lies in one run. |
| An absence costs at most twice what changed | [Built](differences.md), within the deadline for erasing. |
| Under 8 bytes written for one at 30 TB | **Missed by every design that was modelled.** The chosen one gives 12.6, against 18.0 today. |
| Half the bytes, for under 5% of the processor | About met: 0.43 to 0.54 measured, and 3.6% estimated |

## The benchmark

The old `checks/bench/cold` evicted files twice a second under a skewed load on long inboxes. Their newest rows stayed in the store's own cache: 50,000 such inboxes needed 0.14 reads a call (earlier). `stores/kept cold` has the same weakness.

The new one fills short inboxes to a multiple of a memory limit, and restarts each node in a cgroup with that limit. It lists uniform keys, beside appends and lists on a cached set, and compares every answer exactly.
It fails if the nodes read under half of what the cold calls must need from the disk. It counts pages of 4 KiB, and not requests to the device.

One small trial of 90807a49 (measured), on four cores of a machine with three times as much work as cores. It shows that the script works, and is no baseline:

```sh
checks/bench/cold --nodes 1 --partitions 16 --memory 400 --heap 160 --multiple 2 --body 1000 \
  --cached-users 200 --cached-rate 300 --in-flight 64 --seconds 8
```

With 0.94 GB stored, it made 2,293 cold calls/s, each of 258 us and 3.97 pages. The cached keys' p99 was 13 ms alone and 77 ms beside them. A copy of the script without the limit failed as warm. The defaults, and cgroup v2, have not been run.

## 1. A cold key delays only itself

This part [is built](cold-keys.md), with some rules changed.

**The problem.** A miss parks the whole partition (`WorkerSide.endOrPark`). With data of 11 times the memory, cached keys had a p99 of 23 ms alone and 909 ms beside 14,000 cold calls/s. A cold page took 2 to 4.6 reads and 130 to 170 us.
The 16 read threads got 22,000 reads/s from a disk that gives 68,000 at a depth of 64 (all earlier). `LookAhead` guesses only groups that are named as the key, and `GroupRows.storedBytesBetween` reads the disk while an entry is applied.

| Option | For | Against |
|---|---|---|
| Better guesses in `LookAhead` | Small | A cached key still waits for each fetch in front of it. |
| Fetch a key's rows before its call is queued | No call runs twice | It guesses too, since only the call knows what it reads. |
| A thread for each call, with locks on rows | No call runs twice | Services are no longer single-threaded, and seeds no longer replay. |
| **Park the key, and let other keys pass** | No guess. As many reads are open as keys wait. | A fetch can no longer count on a partition that stands still. |

**Why the order survives.** The log holds a write's changes, so a write gets its place when it runs to its end. A run that missed has changed nothing and answered nothing. To the partition it is a call that arrives later.
All calls still run one at a time, on the state of that moment. Each takes effect between its request and its answer, which is all that linearizability asks, and [open calls have no promised order](../docs/client.md). That also holds if two keys share a group.

The rules:

1. **A key's calls keep their order.** Later calls of a parked key queue behind it. That covers `AFTER`, a retry under the same id, the key's timers, and its erasure.
2. **Deliveries keep their source's order,** since their marks count by source. A parked delivery holds back that source's later ones, and no client's call.
3. **A command on the whole partition** (an upgrade, a restore, a mirror step) waits for the calls parked before it, and holds back later ones.
4. **A fetch brings blocks, never answers.** It reads a fixed list of runs whose files it holds, and no memtable. The second run reads the current layers, so it cannot be stale.
5. **A read's lease is checked for its last run.** A primary that steps down fails its parked calls as not run.
6. **A call keeps its fetched blocks until it ends,** so eviction cannot starve it. Only a flush or a merge can make it miss the same rows again.
7. **Parked calls have their own budget** of bytes, and leave the partition's. A miss beyond it is refused as overloaded. So cold calls are refused while cached ones are served.
8. **Applying never reads the disk.** The bytes under a deleted range are estimated when the memtable is flushed.

`LookAhead`, `guessAhead` and `fetchMissed` then go. A fetch brings the group's root and its last block together, and the read threads grow to the disk's depth.
The directories' inner blocks stay in memory, at about 40 MB for 25 million keys, with filters of a byte a key in each run (estimated). A page then costs two reads for each run that holds part of it. An inbox that was written all week lies in several runs, and will miss the aim.

A client's floor in `RequestIds` passes only writes whose outcomes it has, so a later write does not hide a parked one. Ids are checked for the last run, since the horizon may have moved. The emulator needs a rule for each key's order, and planted bugs for rules 1, 3 and 5.

## 2. An absence costs what changed

This [is built](differences.md), with a floor between tiers in place of stamps on rows.

**The problem.** At 28,000 writes/s, eight logs of 1 GiB last 15 minutes, and a zone is waited for an hour. Beyond the log, 5 MB of changes cost a copy of 606 MB (earlier).

| Option | An hour away from 30 TB (estimated) | Against |
|---|---|---|
| Copy in full | 30 TB, five hours | |
| **A log sized by the disk** | 34 GB. A day is 820 GB, or 2.7% of the disk. | It sends every overwrite, and ends at `log_age`. |
| Send the runs that are newer than the receiver | From 42 GB to the whole partition | A merge joins new rows with old ones. |
| Compare ranges by hashes | Both sides read 30 TB | As slow as a copy. Hashes of files do not help, since each replica merges by itself. |
| **Stamp rows, and send the newer ones** | The changed rows, about 42 GB | About 3 bytes a row, and deletions must be kept |

The log comes first, since it alone meets the target's hour. While a member is absent it may grow into a share of the free space. Stamps serve beyond it. Hashes are not built.

A flush stamps its rows and deletions with its position in the partition. A pointer to a block has the highest stamp below it, so a search skips what is older. Merges keep stamps. Released runs count as stamped with their `throughIndex`.
Each piece records `forgottenThrough`, the highest stamp of a deletion that a merge has dropped from its range. For a released lowest run that is its `throughIndex` too.

For a receiver whose stored state is at position P:

1. **P must be a committed prefix of the sender's history.** The receiver names the term of its entry at P, and the sender keeps the first index of each term beyond its log. A restore, a `recover` or a forced promotion begins a new history. Any doubt, or a damaged state, means a full copy.
2. **Where `forgottenThrough` is at most P,** every deletion since P is still there. The sender sends the rows and deletions with higher stamps. Some may be older than P, which is harmless, since each is its key's newest.
3. **Any other piece's range is replaced:** a deletion of the whole range, and then its rows. So a row that the sender has forgotten cannot survive at the receiver, and only that range pays.
4. **Merges keep deletions** above the lowest position of any member, **but never past the deadline for erasing,** since a deletion names its key. The deadline raises `forgottenThrough`, which costs bytes and never a right answer.
5. **The sender reads one fixed list of runs,** at a position Q, and keeps its log from Q. Request ids and system rows go with it.
6. **One write of the list installs it:** the new run, the ids and Q. Until then the replica is at P and counts as no copy. A power loss leaves the old state and a file that nothing lists.
7. **The receiver inherits `forgottenThrough`** for replaced ranges, as Q. Otherwise it could later give a third replica a difference without those deletions.

Put these rules into `checks/model` before the code. Plant: rule 3 skipped, rule 7 skipped, a difference across a `recover`, and the position stored before the run.

## 3. Rewriting follows writes

This part and the next [are built](pieces.md), in a simpler form and without stamps on rows. The model has since been replaced by one of the rule as it is.

**The problem.** `MergeRule` rewrites a whole partition once any change in it is stale, which is after 12 hours, or an hour for each 64 GB of the loop's store.

`checks/bench/merges/run` drives the real rule for 240 days on one of 225 partitions, with eight loops. Busy is 11.6 MB/s at every size, with a row dying for each that is written. One in 16 of those is deleted anywhere, and the others are trimmed from their inbox's old end.
Idle is one message an hour for each partition, with a delete for every 16th. All is modelled, without the log, compression, or the parity of merges.

| Bytes written for one, busy | 100 GB | 1 TB | 6 TB | 30 TB | A dead row stays, at 30 TB |
|---|---|---|---|---|---|
| Today | 5.4 | 6.4 | 16.4 | 18.0 | 58 h, and as long again in a shared file |
| **Pieces, in today's time** | 5.4 | 6.6 | 10.8 | 12.6 | 116 h |
| Pieces, in a day | 5.4 | 6.6 | 10.8 | 34.7 | 24 h |
| Blanking: zero a block with dead rows, and move its live rows up | 5.4 | 6.6 | 12.2 | 14.8 | 24 h |
| The same, if 99 of 100 deletes hit new rows | 5.4 | 6.6 | 7.9 | 9.7 | 24 h |
| In place: write such a block back through a journal | 5.4 | 6.6 | 9.5 | 11.3 | 24 h |
| The same, if 99 of 100 deletes hit new rows | 5.4 | 6.6 | 7.5 | 8.9 | 24 h |
| No deadline, which breaks the promise | 5.4 | 6.6 | 7.4 | 8.6 | 454 h |

| GB a day, idle (bytes for one) | 100 GB | 1 TB | 6 TB | 30 TB |
|---|---|---|---|---|
| Today | 185 (114,000) | 1,846 (1.1 million) | 11,075 (6.8 million) | 12,125 (7.5 million) |
| **Pieces, in today's time** | 45 (28,000) | 85 (53,000) | 91 (56,000) | 91 (56,000) |
| Blanking | 0.02 (14) | 0.02 (15) | 0.02 (14) | 0.02 (15) |
| In place | 0.01 (8) | 0.01 (8) | 0.01 (8) | 0.01 (8) |

**The wrong guess** was that tallies spare a busy node. Every inbox trims, so every piece has dead rows within a minute, and the deadline rewrites them all. That costs the data's lifetime divided by the deadline.
The busy gain of pieces comes only from having files of their own, which lets them use both halves of today's time. Their real gains are bounded merges and idle nodes.
I also expected blanking to meet the aim. But the merges by size alone cost 8.6, most of it in the upper runs.

**The choice is pieces, in the time that the [manual](../docs/erasure.md#when-the-bytes-are-gone) allows today:** a day, or an hour for each 32 GB of a loop's store. Files stay unchanged once written, which checksums, parity, the cache and whole-file copies all rely on.
A piece's tally has its dead bytes and the hour of its oldest dead row. A deletion or an overwrite that may hit a piece starts that clock, without reading it. Compression should bring 12.6 to about 9.8 (estimated: pieces are 6.2 of it).
The next thing to model is fewer merges of upper runs, against the reads that more runs cost. Blanking is the way to a deadline of a day at this size, if users need one.

A merge needs room for one piece, and no longer for a partition. In 116 hours 16% of the rows die, so with staggered partitions about 8% of the data is dead, and a disk works at 85% (estimated).
That ends the first row under [Full disks](../docs/known-issues.md#full-disks) for the disk store. The other two need a copy to reserve its room, which the sizes of whole files make possible.

**The model flatters pieces** in three ways. Merges take no time. It charges nothing for meeting the deadline in upper runs, unless all pieces are rewritten. And it has no piece that is rewritten only because a deletion *might* have hit it.

## 4. Compression, and whole files

**The problem.** Nothing is compressed, and a copy decodes and writes rows again at 85 to 150 MB/s (earlier).

`checks/bench/compression/run` measured zstd-jni 1.5.7-28, lz4-java 1.14.1 and JDK 17 on blocks of 4,000 bytes, in one run on a busy machine. A cell has the share of bytes left, and a thread's processor time in us to compress and to read a block.
The chat is generated from model-written lines, so no figure is of real messages. JSON is that chat in an envelope with a random id. This journal's prose is a control.

| | Chat | Chat in JSON | Prose | Random letters | Random bytes |
|---|---|---|---|---|---|
| LZ4, native | 0.75; 11; 1.5 | 0.61; 7; 0.9 | 0.73; 11; 1.6 | 1.00; 1.3; 0.3 | 1.00; 1.4; 0.2 |
| LZ4, safe Java | 0.75; 30; 17 | 0.61; 31; 9 | 0.73; 40; 8 | 1.00; 14; 0.1 | 1.00; 14; 0.1 |
| **zstd 1** | 0.54; 24; 8 | 0.43; 18; 7 | 0.52; 23; 8 | 0.84; 9; 5 | 1.00; 11; 0.2 |
| zstd 3 | 0.54; 31; 9 | 0.43; 23; 7 | 0.51; 31; 9 | 0.84; 10; 5 | 1.00; 12; 0.2 |
| zstd 1, with a dictionary of 16 KB | 0.44; 29; 7 | 0.36; 20; 5 | 0.46; 27; 8 | 0.84; 11; 5 | 1.00; 12; 0.2 |
| The JDK's deflate 1 | 0.54; 83; 25 | 0.44; 56; 18 | 0.52; 80; 25 | 0.83; 53; 16 | 1.00; 61; 0.3 |
| zstd 1, on 16,000 bytes | 0.46; 82; 22 | 0.37; 53; 16 | 0.46; 88; 25 | 0.84; 22; 14 | 1.00; 22; 0.4 |

**The choice is zstd at level 1, without a dictionary.** LZ4 cannot halve text, and deflate takes three times as long. A dictionary holds pieces of users' messages, so it would need erasing too.
A block that does not shrink is stored plain. Blocks of about 8,000 bytes would fill one page of the disk and should give about 0.50, which was not measured. The cache holds blocks decompressed.

Rewriting pieces at 72 MB/s then takes 0.6 of 16 cores for chat, and 0.2 for random bytes. That is 3.6% and 1.2% (estimated). A small, busy node rewrites less for each write.
The price is a native library. Its version must be pinned, since compressed sizes enter the emulator's traces.

One core compresses only 170 MB/s, so a copy reaches 400 MB/s only by **shipping pieces as they are.** The receiver checks the checksums, writes each byte once and not into its log, and resumes by naming the pieces that it has. Backups take the same files.
A shipped piece brings its dead rows, so it must bring its tally and clock too. A piece with erased rows must not enter a backup as it is, or the key would outlive the next backup: it is filtered, or rewritten first.
That is most pieces on a busy node, so expect backups to stay bound by the processor. No speed of shipping has been measured.

## Build order

Everything stored or sent waits for a feature level. Step 0 comes first, and is small. A, B and C then go side by side. Paths are under `server/state` unless they name a module.

| | Files | Work |
|---|---|---|
| **0. Formats** | `runs/file/Run`, `StoreManifest`, `runs/block/Item`, `core/protocol` | A piece's range, id, tally and `forgottenThrough`. Stamps, and the method's byte. A fixed, held list of runs, which A and C both read. |
| **A. Cold keys** | `work/*`, `calls/StoreJob`, `runs/ColdRead`, `LookAhead`, `GroupRows`, `Layers`, `runs/block/BlockCache`, `ReadThreads` in `core/runtime` | Rule 8; fetches on a fixed list; parking by key; the budget; deleting the guesses; then the cost of a read. Take the baseline first, at three sizes, and add cold writes to the benchmark. |
| **B. Pieces** | `runs/compaction/*`, `runs/file/*`, `runs/repair/*`, `runs/block/BlockBuilder`, `CachedReader`, `StreamReader`, `TreeCursor` | A row of pieces that reads as one run, so that A's files need not know; merging one piece; tallies and the deadline; stamps; zstd. A released lowest run is one large piece until its next merge. |
| **C. Absences and copies** | `Trimmer` in `server/log`; `Alignments`, `LogAligner` and `CatchUps` in `server/node`; `runs/RunExport`, `RunImport`, `ImportedRuns`; `checks/model` | The log by the disk; the model; differences, at first by each run's `throughIndex` and then by B's stamps; whole files, after B's pieces; backups. |

Each tests its own files in the emulator under power loss, bad sectors and full disks. Left for whoever ends first: the disk store as the emulator's default, Cassandra under the same limit, and a modelled day with the loss of a node and of a zone.
