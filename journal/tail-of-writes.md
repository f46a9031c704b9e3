# What makes slow writes slow

## The problem

With 400,000 users and 7,200 partitions on nodes of two cores, a steady 55,000 writes/s had a p99 of 64 ms, far below the peak. The aim was 20 ms at twice the peak of 31de97cf, or about 110,000.

## How it was traced

A throwaway build (211776b5, with its scripts `p`, `why` and `bx`) logged each task over 2 ms with its processor time, and a sample of the slow writes. Those were laid over the collectors' logs, a profile with times, and
`perf record -e sched:sched_switch`, drawn as one letter for each core and millisecond. The drawing found more than any sum did.

These are from a busy machine, with two nodes at 51,000 to 58,000 writes/s:

| Cause | Size | Change |
|---|---|---|
| **The load generator's own collector.** The JVM starts threads for every core, and the generator then pins itself to one or two. Its record was copied, too. | 8 to 17 ms about once a second, and up to 65 | Two threads, and regions that the record's chunks fill |
| A flush or merge, often together with the compiler, takes one of the two cores. Merges come in waves. | Tens to hundreds of ms | They rest three times as long as they work, unless they are behind. |
| The node's collector. Any of the three stops every write. | 4 ms, four to seven times a second | A memtable's small pages are reused, and entries are applied sooner: 2 MB survive, not 4. |
| The log's syncs wait behind the store's, of 4 MB | Over 4 ms, four times a second | 1 MB, unless the store is behind |
| A review of the log walks all partitions | Up to 14 ms | 512 in a turn (`Stroll`) |
| So does each report to the managers | 4 to 6 ms | The same, and no sort |
| The commit points of all cool partitions leave with the heartbeat | Thousands at once, by the code | They ride on the link's next entries. |
| A call zeroes a new chunk of the block cache, of 16 MB | Workers stood for 70 ms on a fresh virtual machine. That this was why is inferred. | 2 MB, less the allocator's head, which still gives huge pages |

## Figures

The whole of `many-users.toml`, for 30 s after 22, on an otherwise idle machine with four clusters side by side. Data was on tmpfs unless it says disk. **These are single runs, with unchecked answers.**
A p99 is the median of the seconds' p99s. The build had all the changes but the rests, the smaller syncs and the smaller chunks.

| Steady writes/s; p99 in ms | 70,000 | 90,000 | 110,000 |
|---|---|---|---|
| Late commit points and applying, full visits for acks, the generator's old options | 30 | 38 | 709 |
| That build | 18 | 42 | 64 |
| With rests, in steps of 256 KB | 20 | 42 | 15 |
| The same with 128 MB young | 27 | 40 | 36 |
| One worker | 32 | 49 | 1,147 |
| The generator on Shenandoah | 63 | 65 | 88 |
| Rests and Shenandoah, on disk | 86 | 77 | 48 |

On disk, 95,000 gave 53 and 91. That 110,000 can beat 90,000 suggests that the waves of merges count for more than the rate.
**The machine's first three runs had 77 to 146 ms at 70,000**, and are left out. Its cores waited for the host fifteen times as long as later, probably for the first touch of its memory.

| At the peak | Writes/s | p99 | Pauses: median, longest |
|---|---|---|---|
| On disk | 100,800 | 34 | 3.8, 11.9 |
| On tmpfs | 113,200 | 54 | 3.7, 13.9 |
| 256 MB young | 111,100 | 34 | 7.3, 22.1 |
| Shenandoah | 95,600 | 53 | 0.1, 0.9 |
| The JVM's usual inlining | 106,600 | 34 | 4.1, 20.0 |
| One worker | 123,900 | 34 | 4.0, 15.2 |
| 225 partitions | 141,500 | 23 | 2.5, 6.7 |

Two workers stay the default. One does worse at a steady load, and limits a costly service to one core.

| Switched every 0.5 s within one cluster, at its peak | Gain by itself |
|---|---|
| A primary is visited in full only for the last of its sync and acks, and a backup not for its sync | 4.4% and 1.9%. On the busy machine, 5% and 0. |
| Applying in slices of 128, not of 512 KB | 0. On the busy machine, with one core a node, 2% and 7%. |
| Early commit points | 0 |
| All three, with 225 partitions | -1% |

The other changes were not timed by themselves.

## What did not work

| Try | Result |
|---|---|
| Slices of 0.1 to 0.7 ms for the loop, log and workers (`sched_setattr`), switched each second | 135 ms against 101; on the busy machine 21 against 20 |
| Compilers and merges at nice 7; in `SCHED_IDLE` | 94 against 101; 20 against 20 |
| Steps of 512 KB, with rests of 30 ms at most | Where each step waits long, flushes seem to fall behind. `SlowWorkerTest`'s story failed for 28 seeds of 30, against 13. |
| The loop pinned to one core; the workers to the other too, switched each second | 2% and 3% more at the peak (busy machine), which Java has no call for |
| A buffer for results in each thread, which saves a twelfth of the garbage | Taken out again: code that is replayed may keep no state in a thread. |
| `G1MixedGCCountTarget=64` | Six times as many mixed collections, of 14 ms against 20 (busy machine) |

## Wrong guesses

- That the scheduler's slices made the tail. The cores are simply full: a write takes a replica 15 µs, so 110,000 need 1.65 of two.
- That late commit points were 7% faster. With phases of 0.2 s, the work that they put off was charged to the next phase.

## What is left

A last trace, of two minutes at 55,000 on the busy machine, had no review or report among the loop's long tasks. Writes over 20 ms spent 40% of their time during slow syncs, on a disk that others used too, and 11% in pauses.
Mixed collections, which came only around the preload, took 15 ms and up to 30.

A replica's 15.7 µs are 6.7 in the workers, 6.7 in the loop, 0.9 in the log's thread, 0.8 in merges and 0.4 in the collector. With 225 partitions the loop takes 3.8, and no method has a tenth of the difference but the reading ahead.
One stream of acks for a link would save little more than the lighter visits did, so it was not built. One order for a copyset could save the 3 µs, and changes recovery.
