# Pieces, shards, compression and whole files

This builds track B of [large nodes](large-nodes.md#build-order), and part G of [streams](streams.md#the-store). One idea serves both: **a run counts only within a range of keys.**

## The problem

- A merge rewrote a whole partition, and needed room for it. The deadline for erasing rewrote all 30 TB of a node even when nearly idle.
- With 100,000 partitions a run held a write or two, and had a root, an object and a row in a list that is replaced whole. With 18,750 partitions on a node, encoding that list was two thirds of the bulk worker's time.
- Nothing was compressed, and a copy decoded every row and wrote it again, a long copy twice.

## The design

A *piece* is a run and a range. A *tier* is a row of pieces, and a *shard* is the partitions that have one list of tiers.

| Need | How a range meets it |
|---|---|
| A bounded merge | A step writes one piece into the oldest tier, and narrows the pieces that it has read. The list is whole after each step, so a crash needs no rule of its own. |
| Rewriting follows writes | A step first looks for the next group of the newer tiers, and passes over the pieces before it. |
| Erasing one partition of a shard | Its range is cut out of the list. The files are emptied later, as any with dead bytes are. |
| A regrouping | Nothing. A shard is a node's own affair, and may serve several streams. |
| A copy of part of a shard | The sender cuts its list in the same way. Whole pieces go as they are, and cut ones are made anew on the way. |

What the first design had, and was dropped:

| Planned | Why not |
|---|---|
| Pieces only in the lowest run | The upper runs could then go only when the whole pass had ended, so a merge needed room for them twice. |
| A tally of dead bytes and a clock for each piece | An append overwrites its inbox's summary, so a piece that is touched has a dead row. The hour of the upper tier is the same clock. |
| Shards of 256 partitions, divided above 256 MB | Pieces bound the merges already. A shard is what a stream had when it was first stored here. |
| A stamp on each row | Each run of a lone partition has its last index, so a difference can be the newer runs. |
| An id inside each file | The list has what to add to a run's offsets and checksums, so no block changed. |
| One memtable for a shard | A call that is set aside reads its memtable from another thread. A shard's memtables are frozen together instead. |

Three things that I had not foreseen:

- **A range names keys.** A piece that kept its old bounds kept an erased key's name in the list. So a new piece's bounds are its own first and last groups.
- **An erasure can take the whole lowest tier,** and leave one with deletions in its place that no rule would ever merge. A run now says whether it has any.
- **Damage must be told by partition.** At first one bad block made the whole shard count as damaged. A failed read now says which partitions needed it.

The price of sharing is that a lost root, which parity could not restore, stops all of a shard's partitions on that node.

## Shared or not

`checks/bench/many-users peak`, with 16 s of warm-up and 14 s of measuring. Three clusters ran side by side on ten cores each of a quiet machine, on tmpfs, with every answer checked.
The variants were temporary switches in one build.

| Partitions | Writes/s | Of the rate of 24, by medians | Aim |
|---|---|---|---|
| 24, no streams | 138,993; 138,083; 117,192 | | |
| 7,200 in 48 streams, shared | 117,046; 73,140; 134,489 | 0.85 | 0.92 |
| The same, never compressed | 129,112 | 0.94 | |
| 7,200, runs for each partition | 121,674 | 0.88 | |
| 100,000, shared | 96,652 | 0.70 | 0.8 |
| 100,000, runs for each partition | None | | |

**These are weak figures.** I allowed a run 100 s, which was too little: nine of eighteen gave no figure, among them all three of the last row and two of the one before. In the two slowest that did, primaries moved 74 and 118 times.
So with 7,200 partitions they show no difference between the designs, and with 100,000 only that the shared one once ended in time. On a busy machine, with nodes of one core, 100,000 partitions took 27,700 writes/s shared and 21,900 before, but other changes lie between those builds.

The store alone tells the designs apart. This is `checks/bench/stores/appends disk`, with `-Dusers=400000 -Dappends=1000000 -Dshards=48` or 0, in one run each on a very busy machine. The time is that of the second million appends, on all threads. Sizes are after the third, or for the last row once it had run out of time.

| Partitions | Processor time for an append | Of that on the loop | Collector's pauses | The list | Files, with parity | On disk |
|---|---|---|---|---|---|---|
| 24 | 11.0 µs | 1.3 | 0.2 s | 8 KB | 68 | 158 MB |
| 7,200, shared | 15.4 | 2.1 | 0.5 s | 74 KB | 74 | 206 MB |
| 7,200, each its own | 15.5 | 2.5 | 0.9 s | 1.2 MB | 188 | 333 MB |
| 100,000, shared | 21.8 | 2.3 | 2.7 s | 614 KB | 98 | 317 MB |
| 100,000, each its own | 40.6 | 9.7 | 6.9 s | 11.7 MB | 410 | 647 MB |

Streams always share, since files, merges and the list then no longer follow the number of partitions. Lone partitions keep the other path.

**What stands in the way at 100,000** is the heap. The collector's threads took 0.21 of a node's 1.64 cores, where 24 partitions need 0.02, and its median pause was 15 ms against 3.5.
Nearly each write makes a memtable, which lives just long enough to be copied, and has its partition's request ids encoded. A partition that has been used keeps about 0.7 KB of objects, and its ids. Nothing drops those yet.
The next step is one memtable for a shard, frozen whenever a call is set aside.

**Flushes, merges and parity** took 0.16 of 1.7 cores with 7,200 partitions, or 9%. Half of that was parity. Its loop over views of words runs at 10 GB/s when fully compiled and at 0.28 before, which is my guess at the cause.
Plain arrays give 11 and 2.2. The gain on a node has not been measured.

## What is written

`checks/bench/merges/run` drives the real rule for 240 days on one of 225 shards, with eight loops. All of this is modelled, without the log. Busy is 11.6 MB/s at every size.

| Bytes written for one | 100 GB | 1 TB | 6 TB | 30 TB | 30 TB, on a disk that the live rows fill to 80% |
|---|---|---|---|---|---|
| Before, without parity | 5.4 | 6.4 | 16.4 | 18.0 | |
| Rows that do not compress | 5.5 | 6.5 | 16.6 | 13.0 | 16.2 |
| **Rows that halve** | 4.0 | 4.6 | 9.7 | **7.6** | 9.6 |

So the aim of 8 is met only by text, and only with room to spare. The deadline alone costs 6.2 before compression.
It has to count bytes before compression: by bytes on disk, the same rows had half the time, and cost 11.7.

| An upper tier is merged under | Written at 30 TB, halved | Mean and most tiers |
|---|---|---|
| **Twice its size, and 3 others** | 7.6 | 8.9; 16 |
| 3 times, and 4 | 7.2 | 10.4; 19 |
| 4 times, and 5 | 6.7 | 11.7; 22 |
| 6 times, and 7 | 6.5 | 13.9; 22 |

The rule stays, since a cold read looks into every tier. At 6 TB the deadline is a day, of which 12 hours are kept for files that several shards share. A large shard has hardly any of those, and could have the time back.

A node without writes writes nothing. **A nearly idle one still rewrites a piece for each message:** about 900 GB a day for one message an hour in each of 225 shards, where it was 12,125.
The earlier model's 91 GB counted only deletions, but an overwritten value has the same deadline. Only blanking blocks in place would do much better.

A piece was first a 64th of the store. A partition that filled 85% of its disk then stopped, since each tier needs room for one. Now it is a 128th, and at most a 32nd of what is free.

## Compression and copies

`checks/bench/copies/run`, with 800 MB of keys and values, twice on a quiet machine. The chat is generated from model-written lines, so no figure is of real messages. Level 2 is the earlier format.
Rates are of stored bytes, for the last two of four copies. The processor time is that of both ends together.

| | Stored for a byte | Seconds of processor to write and merge | A copy, MB/s | MB for a second of processor |
|---|---|---|---|---|
| Chat, level 2 | 1.07 | 23.0; 21.9 | 357 to 401 | 168 to 193 |
| Chat, level 3 | **0.55** | 30.3; 31.9 | 491 to 586 | 222 to 350 |
| Random bytes, level 2 | 1.07 | 21.4; 23.6 | 389 to 423 | 186 to 196 |
| Random bytes, level 3 | 1.07 | 25.9; 27.8 | 571 to 587 | 286 to 315 |

- The seconds include the compiler's, which were a third of all in a profile, and most of the difference between the levels on random bytes.
- Chat takes 0.51 of what it did, so its copy moves 2.7 times the rows in a second. Each end's core moves 440 to 700 MB/s of files, if they share the work evenly. The 85 to 150 MB/s of earlier notes were whole nodes, and these rows are no match for them.
- **The cost of compression at the peak** was [measured later](cold-keys.md#compression-at-the-peak). Here the load's bodies are random letters, and the runs above differ by more than 5% among themselves. Chat cost 4 s more than random bytes for 800 MB, which is 1.3 µs for a write of 250 bytes, or about a tenth of a node's time for one.
  That is beside the loop and the worker, and stops while merges are behind.
- A block must shrink by a quarter, and each failure in a row doubles how many blocks are passed, up to 64.
- I first compressed every lowest tier. A test that filled its disk with zeros then never ended, and a store that fits in its cache gains nothing. So only a larger one compresses.
- A copy of files resumes by whole pieces, and only from the same sender, since each replica merges by itself. A copy of rows resumes from any.
- A backup takes rows, so that it holds no dead ones, and compresses them as it stores them.

## Not done

- A piece ends only between groups, so one huge group is still rewritten whole.
- Partitions that were lone before their stream began keep their own runs, until a copy brings them as rows.
- Live writes' p99 beside a copy of files, and any size beyond 1 GB on real processes, have not been measured.
