# The cost of a write

## The problem

The aim was twice JRaft's 3-group peak at a p99 of 20 ms, and then four times. This first attempt reached about 370,000 writes/s, and
[busy-turns.md](busy-turns.md) goes on from there. [baseline.md](baseline.md) has the old and new runs.

Rates here are single runs of `checks/bench/write-cost` on an otherwise idle virtual machine whose speed drifts by a third. Only
those in one table are from one sitting. Profiles are async-profiler's, taken on a busy machine.

## Where it stood

Shortly before commit ce6cf2c, with 4,096 in flight:

| | Writes/s | p99, ms | A node's cores |
|---|---|---|---|
| As it was | 392,221 | 32 | 1.68 |
| Data in memory (tmpfs) | 554,429 | 25 | 1.65 |
| No checkpoints (an 8 GiB log) | 522,425 | 23 | 1.73 |
| 16,384 in flight | 521,708 | 73 | 1.70 |
| One loop a node, not two | 318,274 | 31 | 1.12 |
| The parallel collector | 392,077 | 31 | 1.58 |

The profile is flat. Applying takes 30% of a node's samples, and finding the user's page 11 to 14% alone. Writing and
syncing files takes 11%, encoding the log 8%, sending frames 7% and the JIT compiler, still after 20 s, 7%.

## What was changed

**Checkpoints came all at once.** Every busy partition pins the log's oldest segment, so all were asked together, on all
six loops, and the rate fell from 327,000 to 183,000 for two seconds. Now a round is spread over the room that the log has
to grow, and a checkpoint must save twice its size in log. Seconds at half the rate became rare; dips of a third remain.
The price is a longer log, and so a longer replay, within the same limit.

**Trimming copied each partition's whole index** for every segment dropped. It now drops a prefix in place. This was found
by reading, and not measured alone.

**Collector pauses set the p99.** See [garbage-collector.md](garbage-collector.md).

**Cache misses in applying.** The lines that lead the profile are first touches: of the entry, its command, the client's
ids, the hash slot, the page. The memory engine now applies up to 48 entries together, and first reads each link for
all of them in one short loop. Applying fell from 42% of the loop's samples to 36 and 38% in the prototype, which is
about 9% of the loop's time. That is less than the drift between runs, so only the profile shows it.

## What did not work

| Tried | Result |
|---|---|
| Reading a page ahead when its entry is logged, a few ms before it is applied | Worse. It cost 7% of the samples, and the lookup fell only from 14% to 10%. The lines do not stay cached that long. |
| `turn_gap = "500us"`, for larger batches | 382,284 against 375,013 writes/s, on 1.45 against 1.59 cores. Not worth a delay at every hop by default. |
| No uncommon traps (`PerMethodTrapLimit=0`), against recompilation | 262,118 against 361,793 |
| No tiered compilation | 291,354 against 361,793; in another sitting, with two clients, 395,845 against 375,013. The first seconds are far slower. |
| Less inlining, with eight clients | 389,274 against 375,013 |
| 8,192 in flight | 395,221 at a p99 of 49 ms, against 366,602 at 18 ms |

## Wrong guesses

- That JRaft's peak is 250,000, so that 500,000 would do. Side by side it ranged from 241,000 to 394,000.
- That spreading checkpoints would recover the 522,000 of a run without them. It did not come close. That run was also in
  a faster sitting: a write took 2.5 µs of a loop's time in it, and about 3 µs in later ones.
- That `write_bytes` in `/proc` tells the disk's load. It showed 246 MB/s for 1,000 small writes a second.

## The limit

JRaft's three servers spend 14 to 21 µs of CPU on a write at their peak, and our three nodes about 12.5.

At 400,000 writes/s a node uses 1.5 of its 2 cores: 3.8 µs a write, of which about 3 are on the loops and 0.5 on the log's
threads. So even full cores would give about 530,000. The loops are bound by **memory latency**, and not by instructions.
A turn visits many partitions with few entries each, and each visit touches some twenty scattered objects. That would
also explain why one hot key needs half the CPU for a write, and 22,500 partitions three times as much.

The last half core is probably lost to waiting. A write needs all three nodes, so it waits for whichever is collecting
garbage or compiling; six logs and their checkpoints share one disk; and the log's threads spent longer waiting for a
core (0.14 to 0.19 s a second) than running (0.10 to 0.13). More requests in flight fill some of that time, and break the p99.

Not tried: entries that stay as bytes from socket to disk, one message for a turn's entries of a partition, and direct I/O.
Why a silent node costs 1.36 s at 70% of peak, well over the suspicion time of 0.7 s, was not traced.
