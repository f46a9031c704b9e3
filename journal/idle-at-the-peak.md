# Why a node is idle at its peak

## The problem

At the peak of `many-users.toml`, 757b2252 used 1.61 to 1.67 of a node's two cores. Its profile is [flat](steps-of-a-write.md#what-is-left), so the idle sixth was the largest single loss.

We drew one letter for each core and quarter of a millisecond, from `perf record -e cpu-clock -C`. It showed two things.
The calls move in lumps, so one node's loop works for 10 ms while its workers and the other node mostly wait. And Linux often wakes a worker on the loop's core while the other core is idle.

## Method

Runs on a busy machine differ by a fifth. So every process drew the same random switches anew each 0.4 s, and a regression gave each switch's own effect.
There were two nodes of two cores, with 200,000 users, 7,200 partitions and the data on tmpfs. Each figure is of one run of 80 to 100 s, with a standard error of 1.4 to 2 points.
Two earlier runs are left out, since other programs took the same cores. The switches are in d8dc6434, 3d4327e7 and 7cb1163a.

## Options

| Option | More writes, % |
|---|---|
| **Calls go to the worker as soon as 48 wait**, and not only at the end of the turn | 1.5; 3.8; 0.8 |
| **So does a slice of entries to apply** | 1.5 |
| **Both, as they were built** | 3.0 |
| Sixteen batches of 64 at the worker, and not three of 1,024 | 3.2; 1.9; 1.5; 2.0 |
| Eight slices at the worker, and not two | 1.2 |
| Applying waits while its worker has calls | 1.8; -2.8 |
| Applying waits while the node's workers have over 200 | -0.2; -2.0 |
| Frames leave at 20 KB, and not 64 | 0.5; 0.9 |
| A turn ends after 0.25 or 0.8 ms | -1.4, and the shorter did worse |
| A tick passes once over a primary that only waits for acks | 0.3 |
| A worker spins for up to 1.5 ms before it sleeps | 0.4, for 15% more of its processor time |

These were switched from outside, thirty times each, and judged by the bytes logged:

| Option | More, % |
|---|---|
| The loop pinned to one core, and the workers to the other | 5 |
| Workers at nice 5; in `SCHED_BATCH` | 2; 1 |

One worker gave 102,496 writes/s and two 98,990, in single runs.

## The choice

Work is handed over early. The limit of three batches stays, so a backlog forms the same large ones as before. At a steady 73,000 writes/s the mean wait was 5% shorter, with an error of 9.

On other shapes it neither gains nor costs, as far as these runs can tell:

| With 225 partitions | More writes, % | Error |
|---|---|---|
| 3,000 queues | -0.2 | 2.4 |
| 500,000 counters | 2.4 | 2.7 |
| Appends to the memory store | -3.4; 1.8 | 3.0; 1.5 |

With many users, small batches gain about as much as that, and were left out. A worker fetches one batch's misses side by side, and the refusals under overload are reckoned from the time that batches take. We did not measure what they would cost there.
Pinning gains most, but Java 17 has no call for it.

On a quiet machine 4c793c4e used 1.68 to 1.75 cores. Its gain in the rate is too small to show between runs.

## Wrong guesses

- That the shared disk left the cores idle. They are as idle on tmpfs.
- That applying, a fifth of the work, could be moved into the idle moments. Putting it off gained nothing, probably because its entries grow cold.
- That shorter turns would break the lumps up.

## Eight cores

Nodes of eight cores have four loops and eight workers, and use 7.1 cores. A write costs them 15.6 µs, about what it costs a node of two, and with more threads fewer cores wait. [The earlier figures](rates-before-0.7.md#many-users) has the rates.
