# What a busy turn waits for

[write-cost.md](write-cost.md) left a write at 3.8 µs on each node, with a flat profile and half a core idle. This is the second attempt.
[memory-store.md](memory-store.md) and [checkpoints.md](checkpoints.md) have the part below the log.

Rates are of `checks/bench/write-cost`. "Alone" means alternating runs on a virtual machine that did nothing else. The others are single runs
beside other work, which differ by 15% without any change.

## The problem

Two small programs said more than the profile did.

| A load that depends on the one before, within | 1 MB | 4 MB | 16 MB | 1 GB |
|---|---|---|---|---|
| Takes, on the busy machine | 12 ns | 125 ns | 159 ns | 268 ns |

So the shared third-level cache is of no use here, and only a core's own megabyte counts. A write allocated 1.8 KB and was copied about
seven times, so one turn's 300 or 400 entries emptied that megabyte. Each of a loop's 113 partitions was then found cold in every turn, some two
dozen objects deep, for about three entries. That is ten misses a write, one after another.

| Six writers overwriting their files, with a sync each time | MB/s | Processor time for each |
|---|---|---|
| 64 KB through the page cache | 935 | 88 µs |
| 64 KB direct | 958 | 59 µs |
| 256 KB through the page cache | 1,970 | 114 µs |
| 256 KB direct | 2,099 | 79 µs |

So the disk was not the limit, as long as it overwrites. What cost was fresh space: new pages of cache, the file system's journal, and discards.

## What was changed

| Change | Commit | Result |
|---|---|---|
| A partition's writes of one turn are encoded once, as a run of bytes, which links and logs only copy | 6118d64 | Encoding the log fell from 8% of a node's samples to 5%. The rate did not visibly move: 538,000 after, 427,000 to 562,000 before. |
| Backups apply in slices after the turn's messages have left | 70d27d8 | Alone: 533,000, 516,000 and 553,000, against 513,000, 504,000 and 477,000 |
| That, and reading a frame's replicas into the cache in short loops before using them | 406c26e | Alone: 519,000, 581,000 and 585,000, against 420,000, 471,000 and 507,000. With 22,500 partitions 273,000 against 149,000. |
| Less inlining | dfde216 | The second second runs at 240,000 to 320,000 and not 190,000. The steady rate is the same: 482,000 and 471,000. |
| Retired log files are kept for 10 s, and not only four of them | b3e4b8a | A round of checkpoints freed dozens, which were deleted and then filled with zeros again. Found in the profile, and not measured alone. |
| Cached runs are held in one table for the log | 037f013 | With 22,500 partitions G1's refinement fell from 1.9 to 1.0 µs a write, on an overloaded machine |

The runs keep the released formats. On the wire each entry still has a head of its own, and the decoder joins those whose heads are equal. A message for a whole run would save
a few nanoseconds an entry, and cost a cluster its rolling upgrade.

Putting off applying has a price: a new primary may first have to apply 4,000 entries, which takes a few milliseconds.

## What did not work

| Tried | Result |
|---|---|
| Real-time priority for the log's threads, which wait 0.2 s a second for a core | 462,000 and 383,000, against 494,000 and 427,000 |
| A lower priority for the loops | 501,000 and 380,000, against the same |
| Pinning each loop to one core | 531,000 against 574,000 |
| Six clients and not three | Alone: 573,000 against 581,000 |
| Twice the log, for fewer checkpoints | 524,000 against 501,000. The log was still growing, and filling it with zeros took what the checkpoints had. |
| Switching off loop optimisations too | Alone: 507,000 against 522,000 |

Direct I/O was left for the third attempt, [past-the-page-cache.md](past-the-page-cache.md). By the second table it would save about 4% of a node.

## Wrong guesses

- That runs of bytes would be the large gain, since the first attempt had named them as the next step. They removed instructions, and the loop was waiting for memory.
  They do make the read-ahead cheap, as a partition is visited once a turn.
- That the idle half core was the scheduler's doing. No priority or pinning helped. Young collections stopped each node for 8% of the time, and a write needs all three.
- That a quiet machine would be much faster than the shared one. It gave the same rates.

## The limit

At 560,000 writes/s a node uses 1.7 cores, or 3 µs a write, of which 2.4 are on the loops. In a profile, applying is a third of the samples, and half of that waits for the user's
own rows, which lie anywhere in a gigabyte. The kernel's sockets, syncs and wake-ups are 30%, at about a thousand turns a second for each loop. Replication and the log are a fifth.

Longer turns would cut the kernel's share, and the p99 forbids them: a write waits for about eight turns in a row. So the limit is **memory latency, and the
system calls of turns short enough for 20 ms**. Twice JRaft's best rounds would need 800,000.
