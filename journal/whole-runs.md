# Whole runs for the worker

## The problem

[The memory store had fallen](memory-store-behind.md) to two thirds of the first release. In a profile the loop took 43% of a node and the worker 35%, and no function over 3% but the kernel's.
One pattern ran through it: every replica's loop took each committed run apart, made a task of each entry, and visited that task twice more. The wire took runs apart too, for a rolling upgrade that no longer exists.

## What was built

| Change | Commit | Alone, in shares of a node's profile |
|---|---|---|
| A run goes from the wire to the worker as it is, and is decoded there. The primary answers from what it kept when the write ran. | 438343e6 | A backup's applying on the loop fell from 4.1% to 1.7%. Decoding it on the worker takes 2.4%. |
| Pending writes lie in one ring, with hash chains for their ids | 713e055c | A hot partition's index never emptied, and had taken 3.8%. The chains take 2.3%. |
| The loop fetches a batch's outcomes together | fb28ab0d | Not measured alone |

With the first, `BackupApplies` went, and `Applier` no longer calls the primary or runs within itself.

## What was taken back: changing rows in place

The primary made a write's changes at once, while its rows were in the cache, and kept what they replaced. A checkpoint or the end of a term took them back. A long range, or over 16 KB replaced, fell back to waiting for the commit.
Commit ff775199 has it, and it passed 150 explored seeds.

`checks/bench/write-cost --loops 1` with two clients and the data in memory, on a machine of 32 cores that ran four such clusters at once. Old and new alternated.

| Writes/s | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| eebae02f, before, twice | 278,037; 285,122 | 354,434; 365,045 | 345,674; 356,419 |
| Whole runs and the ring | 385,306 | 403,517 | 384,637 |
| That, and in place | 384,609 | 419,331 | 395,182 |

The host was busy in the first round of the old commit. So whole runs gave about 10%, and changing in place 2%, for 300 lines and a second way for rows to be uncommitted.
The search of pending writes and the second visit did go, but keeping the old values cost most of that.

## Where it stands

The same machine, with the real disk and two loops on two cores, for 10 s after 17 s. Other clusters ran on its other cores, **more of them during Aeron's runs than during ours**, so that ratio flatters us.

| Writes/s (p99, ms) | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Aeron Cluster | 304,286 (27) | 454,324 (17) | 399,964 (20) |
| 6bfe78a | 518,362 (19) | 520,927 (20) | 491,547 (20) |
| 34ac053f | 447,491 (21) | 424,880 (23) | 412,003 (24) |

That is 0.82 to 0.86 of the first release. In [three rounds on equal terms](earlier-figures.md#the-memory-store-beside-aeron-cluster) it was only 0.69 to 0.79 of Aeron. **The loss is not won back in full, and 1.2 times Aeron at 20 ms is missed.**

## The limit

A write takes a node 3.9 µs, against 3.0. The worker spends two fifths of its time in loops that only fetch: the user's page, the request ids, and the entry's bytes from the loop's core.
Whatever misses a core's own megabyte takes [130 ns or more](busy-turns.md), and a second thread adds a trip between cores for every byte. So the limit that was met is **memory latency**. It is no proof that a design with fewer objects could not do better.
One stream for each copyset was not built. Three partitions on one loop, which stand in for it, gave 203,215 against 176,148 in single runs on a busy machine.

## Wrong guesses

- That the savings in the profile would add up. A miss that one step no longer takes is mostly taken by the next.
- That one loop leaves the cores idle. Each node's two were about 80% busy, and the rest is waiting for the slowest of three.
- That more inlining would help. It cut the time for a write by 5%, but the compiler was still at work after 25 s and the rate was lower.
