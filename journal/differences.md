# An absence costs what changed

This builds part 2 of [large nodes](large-nodes.md#2-an-absence-costs-what-changed).

## The problem

At 28,000 writes/s, eight logs of 1 GiB last 15 minutes, and a zone is waited for an hour. Beyond the log a node copied everything: 606 MB for 5 MB of changes.

## The log

Unless `log_bytes` is set, the log keeps entries for absent members up to a twelfth of the free space. A disk of 30 TB that is 85% full gives 375 GB, where the hour needs 34.
Three things had to stay bounded:

- **The replay after a restart.** The log asked for checkpoints only of those that pinned its oldest file. A stream would have stored its position once, and then replayed the whole hour. So it also asks whoever has unsaved entries more than 1 GiB back.
- **The heap.** The index takes 16 bytes a section. It may have a sixteenth of the loop's heap, and beyond that the limit is 1 GiB again.
- **A start reads the whole log.** That is why the share is not larger. It has not been timed at these sizes.

## Beyond the log

| Option | Why not |
|---|---|
| A stamp on each row, as first designed | It changes every block, the memtable and the read path. Each piece must track the deletions that it has forgotten, and merges must know every member's position. |
| Send the tiers that are newer than the receiver | Merges carry like a counter, so one flush can join all tiers. Nothing bounds the bytes. |
| Cut the receiver's own state into chunks, and use the digests that resume a copy | It needs no rule about histories. But both sides read everything, and the receiver writes it all again. |
| Flush when the absence begins, and keep later tiers apart | It is exact. But every survivor would freeze all its memtables in the moment of a failover, and a worker holds writes back once half of them are frozen. |
| **Keep later tiers apart, and filter the first of them** | Chosen. It writes nothing at the failure, and no stored format changes. |

When a member is dropped, each other member notes the entry that it has applied, the *base*. The dropped one has acknowledged that entry, since nothing commits without it before then.
Each of the state's shards gets a *floor*: the number of its last flush, and its partitions' stored positions.

1. **Merges keep the tiers above the floor apart from those below.** Each side goes on merging by the usual rule, so deletions above the floor stay.
2. **The deadline for erasing and a short disk outrank that.** The older tiers give their room back first. A merge that takes a later tier into the lowest ends the floor. That is the only rule that safety needs: all else about merges is thrift.
3. **A difference is the merged view of the memtables and the tiers above the floor,** with deletions. A partition without a floor comes whole and replaces the receiver's, so a lost floor costs only its shard.
4. **The base, and all that the receiver has applied, must be in both logs by index and term.** The sender remembers the terms since the base, which its log forgets. That is the test by which a log is continued, and it needs no rule of its own for `recover` or a restore.
5. **The receiver first applies its own shelved log through the base,** and flushes.
6. **It builds one new tier for each of its own shards,** which need not be like the sender's. The copy is that tier on the runs that it has. From there on it is any other copy: one list installs it, and it counts only once the committed log has its last entry.
7. **The new tier has the hour of the sender's oldest change,** so the deadline does not begin anew.

The first flush above a floor also has whatever was in the memtables before, which may be 256 MB for each worker. A filter with a 256th of that size names the groups and rows that have changed since the base, and the others are left out.
What remains beyond the changed bytes is the request ids of those partitions, and about 256 bytes that the filter lets through for each changed row. So rows far smaller than that can miss the aim of twice, by at most the memtables' size.

A stream that is not shipped as files goes in the same records, as a difference from nothing, which replaced a format of its own.

Floors and filters are only in memory. A source that has restarted answers that it has no difference, and the receiver asks the next before it takes a full copy.

## What was measured

`checks/bugs/store/short-absence-costs-a-copy-of-everything` has 600 MB on real processes, and changes 5 MB of them with 125 MB of writes. The node took 5 MB, where it took 606.
A variant has 720 partitions in streams, changes 9 MB and deletes rows in a third of its keys. It took 24 MB with a filter of groups alone, and 19 MB with rows too. The rest was partitions that had never been flushed, and so were sent whole. With a floor for those too 8.2 MB crossed the network. Each is one run, with every key read back from the returned node alone.

`checks/model/run absence` has the rules, and fails without each of eight. With five writes it holds in about 16 million states. It was written before the code, and then had a floor that could rise over a flush; the filter took its place.

`DifferenceHistoryTest` drives two stores with unlike shards through merges, power losses and full disks, and `AbsenceTest` has whole clusters. In 300 seeds that all had such absences, 903 differences were installed, and every replica had the right rows at the end. One explored seed in six gets absences beyond a tiny log, half of them with a power loss, a full disk or a bad block at the return.
The emulator charges a difference for all of a partition's ballast, as if that had changed.

One trap: installing a copy erases the old state, and a file's erased bytes count fourfold towards its being rewritten. Each difference would have had the receiver rewrite all that it had been spared.

## A day of the target's load

`checks/bench/merges/run Day` drives the real merge rule and floors on the 225 shards of one node of 30 TB, which takes 11.6 MB/s. A node is lost in hour 2, and a zone is away in hour 12. All is modelled.
The limits on copies are the product's. It assumes 625 MB/s of copies for a node, and that all 19 others of the zone take an equal part. Merges take no time, and the log's own writes are not counted.

| | Text, on a disk half full | Rows that do not compress, on one that they fill to 80% |
|---|---|---|
| Flushes and merges, by the hour | 69 to 92 MB/s | Up to 223 MB/s |
| Most tiers in a shard; during an absence | 17; 18 | 17; 18 |
| The lost node is made good in | 0.4 h | 0.8 h |
| Log kept for the zone's hour, and allowed | 42 of 1,125 GB | 42 of 375 GB |
| A returning node's link needs | 1.1 min | 1.1 min |

So the hour stays within the log, and neither fault adds much to the merges. The two times are those of the links alone: applying 100 million writes is not modelled, and the real managers may choose fewer receivers.

If the log reached nowhere, and nobody replaced the node:

| Hours away | GB changed | GB in the tiers that are sent: text | The full disk | That, before the older tiers gave their room first |
|---|---|---|---|---|
| 1 | 42 | 23 | 42 | 575 |
| 6 | 250 | 128 | 250 | 3,437 |
| 24 | 1,000 | 503 | 1,000 | 11,640 |
| 72 | 3,000 | 1,500 | All | All |
| 120 | 5,000 | All | All | All |

The model found the last column. A disk that full is always short of space, so about one shard in 55 merged everything in each hour, and was then sent whole.

## Ways to bring a replica up to date

The aim was two: a range of the log, or a difference. It is not reached.

| Way | Why it stays |
|---|---|
| `Backfill`, the log's range into a shelved log | Release 0.6 asks for it during an upgrade. It is all that the memory store has, and it outlasts a restart of the source. |
| A lone partition's snapshot | Backups, the memory store and release 0.6 use it. |
| Files | They move 2.7 times the rows of text in a second. |
| Mending, and a takeover's fetch | They serve when no whole replica exists. |
