# Past the page cache, and fewer wake-ups

[busy-turns.md](busy-turns.md) ended at 1.6 times JRaft's peak. This third attempt reached 1.8, so **twice is still missed**.
Rates are of `checks/bench/write-cost` on an idle machine of 32 cores, where one run differs from the next by a tenth.

## The problem

The rate rose with the calls in flight: 523,000 to 594,000 at 4,096, 574,000 to 651,000 at 6,144, and 594,000 to 698,000 at 8,192, with a p99 of 28 to 37 ms. These fit 1.155 µs a write
and a fixed cost for each turn. Endless turns would give about 865,000, so twice JRaft needs both parts to shrink by a fifth, or a shorter tail. The p99 is 2.5 to 2.8 times the median.

## Designs that avoid work, and lost

| Design | Commit | Writes/s, single runs | Without it |
|---|---|---|---|
| A partition holds new writes until its last run has committed, so that runs are longer | c2fc098 | 524,000 at 4,096 in flight, 621,000 at 8,192 | 571,000 and 698,000 |
| The same with two runs in flight | c2fc098 | 475,000 and 633,000 | The same |
| One loop, and a second thread that applies: half the turns, syncs and links | c4d7c30 | 512,000 at 4,096, 604,000 at 8,192 | As above |
| Two loops, each with such a thread | c4d7c30 | 537,000 | 550,000 and 594,000 |
| Syncs on the loop, and a worker that borrows the loop | feedef7 | A disk's hiccup would block the loop, and the worker gained nothing | |

Processor time at a fixed rate, in pairs, fell by 4% with the parallel collector, 3% with the usual inlining, and 2% each with `UseAVX=2` and more prefetching. The first two lengthen failovers.
The last two together gave 679,000 against 647,000 in six pairs, of which two were worse, and they suit only some processors. None was kept.

## What was kept

- **The log is written directly** (7da166b): one `O_DIRECT` and `O_DSYNC` write, in place of a write and a sync. [direct-io-assumptions.md](direct-io-assumptions.md) has what that relies on.
- **A thread that would wake a sleeping loop takes its turn instead** (ceb7913), and small frames skip Netty's buffers. That saves a wake-up after each sync, and one in the client.
- Keys and headers are built without a `ByteBuffer`, and a checkpoint's buffer is sized at once.

| Alternating, three rounds | 3ab6632 | With those |
|---|---|---|
| Writes/s at 4,096 in flight | 564,000, 530,000, 562,000 | 564,000, 618,000, 466,000 (the host was busy) |
| Typed client at 5,120 | 579,000, 593,000, 586,000 | 598,000, 651,000, 615,000 |
| A lone write, ms | 0.73, 0.69, 0.63 | 0.61, 0.64, 0.65 |
| `checks/bench/sparse`: µs a write | 802, 796, 782 | 686, 692, 716 |
| Its context switches | 14.6, 14.2, 14.9 | 12.5, 12.9, 12.1 |
| A killed node at 70% of peak: longest wait, ms | 605, 624, 683 | 458, 506, 547 |
| A paused one | 944, 920, 858 | 902, 1,092, 1,071; in three later runs 899 to 942 |

So the sparse shape gained 12%, and the peak hardly anything.

**Checkpoints are written directly too** (98e7e2b). In twelve pairs at 5,632 in flight the mean rose from 656,000 to 697,000. Ten pairs were better. The worst was 634,000 against 750,000.
The price is that a restart of the memory store reads from the disk, which was not timed.

**Two clients and not four** gave 701,000 against 647,000 in six pairs, as their frames are fuller. That is tuning of the load, and no gain of the product's. With the same load for both,
3ab6632 gave 496,000, 624,000, 639,000 and 630,000, all at a p99 of 20 ms or more, and ec87bf4 gave 631,000, 702,000, 734,000 and 667,000.

## Wrong guesses

- That the collector's pauses make the tail. With none, it was as wide.
- That longer runs would pay at once. The writes that wait for them are no longer in the pipeline, and the closed loop has no others.
- That direct checkpoints would save 8 ns a write, as a script had said. They seem to save ten times that. The script saw neither the write-back nor what the copy evicts, which we take to be the rest.

## The limits

At peak, as before: memory latency, and the system calls of short turns. With 22,500 partitions half the writes are a run of their own, and a run costs about 4 µs. Within 25% would need a partition's objects merged into arrays.

In the sparse shape, 44% of a node's samples are inside system calls: 18% the log's synced write, 10% sends, and the rest mostly sleeping and waking. A write needs three syncs and six messages, and at
375 writes a second it shares them with no other. Only waiting for company cuts that, which is `turn_gap`.
