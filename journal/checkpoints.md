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

`bench/stores/appends memory` ends by checkpointing all 225 partitions. One run on two cores of a shared machine wrote
721 MB in 1.47 s, with 1.53 s of CPU, of which 141 ms were on the loop: 0.6 ms a partition.

## One format for everything

Checkpoints and copies of both stores are the same sequence of blocks. A copy into the memory store is a load followed by
an ordinary checkpoint, so it has no file handling of its own. The contract test exports from each store, imports into
each, and demands that a second export gives the same bytes.

The position is in the file's name, so a node that starts knows every partition's position from one directory listing,
and loads a checkpoint when its partition is first used.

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
