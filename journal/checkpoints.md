# Checkpoints of state in memory

## The problem

A checkpoint must be the state at exactly one log position, while the loop goes on applying writes and answering
heartbeats. A partition has 4 MB in the main benchmark and 60 MB in production.

## Options

| | Holds the loop for | Verdict |
|---|---|---|
| Encode on the loop | The whole encoding | Fine at 4 MB, and a missed lease at a gigabyte |
| Hold the partition, and encode on the worker | Nothing, but that partition's writes wait | Used for heap services, whose objects we cannot copy |
| Encode a slice each turn, and write a group out early if a write reaches it | A slice | The order would depend on the traffic, and a resumed copy needs equal bytes for equal state |
| **Copy the table of groups, and copy a page when it is first written** | One array copy | Chosen |

The first and third were rejected on those grounds without being built. Pages carry an epoch, and are copied only while
a snapshot is open, so there is no cost between checkpoints. Sorting, encoding and checksums run on the worker.

`checks/bench/stores/appends memory` ends by checkpointing all 225 partitions. One run on two cores of a shared machine wrote
721 MB in 1.47 s, with 1.53 s of CPU, of which 141 ms were on the loop: 0.6 ms a partition.

## One format for everything

Checkpoints and copies of both stores are the same sequence of blocks. A copy into the memory store is a load followed by
an ordinary checkpoint, so it has no file handling of its own. The contract test exports from each store, imports into
each, and demands that a second export gives the same bytes.

A node that starts reads only the positions, and loads a checkpoint when its partition is first used.

## Files

At first each checkpoint was a new file, named after its position: create, write, sync, rename, sync the directory, delete
the old one. That failed in two ways. With 22,500 partitions the file operations were everything. And with 225, new
files cost more than their bytes: writing and syncing a fresh file took 315 to 516 µs of CPU a megabyte, and overwriting an
old one 118 to 206 (a script that wrote 4 MB files on ext4, in pieces of 256 KB to 1 MB).

The first two rows are `checks/bench/stores/appends memory`, alternating on a busy 8-core virtual machine.

| Option | Result |
|---|---|
| A new file for each checkpoint, through commit db80376 | Saving 22,500 partitions (557 MB) took 25 s, and 17.3 s of CPU. Saving 225 (about 800 MB) took 1.55 and 1.62 s of CPU. |
| **Packs: up to 100 small checkpoints in a file, and files overwritten in place** | 4.4 s, and 3.8 s of CPU, all into fresh files. For 225, over old files, 1.35 and 1.22 s of CPU. |
| Pieces aligned to 1 MB | No difference in that script: 172 to 200 µs a megabyte, against 179 to 203 |
| Direct I/O | 80 µs a megabyte against 140 in that script. That is 8 ns a write, and it needs a fallback for file systems that refuse it. It was [built later](past-the-page-cache.md), and gained more than that. |
| Writing only the rows that changed | Not built. By arithmetic on this workload it writes about 45% less, but into fresh pages that cost 2.5 times as much, and a load must read a chain. It would pay for large partitions that take few writes, which is what the disk store is for. |

A pack needs no rename. Its head, which lists what it holds, is written only after the rest is synced, and is cleared before
the file is used again. Sharing a file raised three problems that a file each did not have:

- **An erased partition must not come back**, and its file cannot be deleted. Every head that lists it is rewritten, in the
  same disk lane as later saves, so a later life of the partition is never durable first. My first version moved the other
  slots while it did so, which [could lose a neighbour](bugs/torn-head-of-a-pack.md).
- **One flipped bit could hide a hundred partitions.** The head is stored twice, and each slot has its own checksum.
- **An idle partition could hold on to a whole file.** Once files that are under a quarter full waste 16 MB, the
  checkpoints of the emptiest are copied on, byte for byte, which needs no state loaded.

Checkpoints are still not free. With every partition saved once in six million appends (`-Dround`), as the log's limit
demands at peak load, an append took 1,488 ns of CPU against 1,256 without. That cost is inversely proportional to the log's limit.

A save syncs after each megabyte, to keep the log's own syncs from queueing behind it. That is reasoning, not measurement:
on three real nodes at 300,000 writes/s, I compared it with 4 MB, with one save at a time and with no reuse of files, but
the same build's p99 ranged from 34 to 1,311 ms on that host, and the runs decided nothing.

## What is damage

A wrong checksum or a malformed block drops the state, keeps the file aside and asks for a copy. An intact checkpoint
that this build or this service cannot load stops the node instead. Every replica would refuse it in the same way, and
calling that damage would make a bad release delete the partition everywhere.

I first marked a state that was dropped on purpose with a file, so that a restarted stand-in could be told from a member
that had lost its state. It needed its own sync, ordered with the log's. The node knows its role, so the marks were
removed before they were ever used: the state only says whether it exists.

Ballast is not charged to checkpoints. It stands for state on disk, which a checkpoint does not rewrite.

## Fuzzing

`CheckpointFuzzTest` makes 20,000 seeded changes to a file, each of which must be refused, and 20,000 to blocks behind
valid checksums, which must be refused or give a state that can be swept and saved again. Each load may allocate 1 MB
and 50 times its input. It has found nothing.
