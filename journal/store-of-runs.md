# A disk store of our own, which was not taken

**Outcome.** RocksDB behind the [cache of rows](row-cache.md) (A) stays. The rival (B), a store in Java, was to replace it only if it won by 1.5 times overall. It won by
1.3 to 1.4. But with far more users than the cache holds, which is the main job, it won by 3, so **the question stays open** until A's cost of a miss has been profiled.
B is commit 5584ce4a, where its package is `state.runs`, with a migration and with the old engine removed.

## The problem

With 400,000 users the release spent half of a write on RocksDB's iterators, memtables and compactions and on caches, and wrote 6 to 17 bytes for one of payload. A throwaway store by
group gave 2.1 times its rate. The emulator could also run only a stand-in for RocksDB, so no bug of the store replayed from a seed.

## B

A partition is a stack of layers: memtables in reused pages on the heap, and under them about four sorted runs. Runs of many partitions share a file, and one list names them all.

- **One kind of block.** An item is a row, a deletion, a deleted range, or a pointer to a block with its range. A scan opens a pointer only when nothing else comes before it.
- **Two levels.** A run is a tree of groups, whose values are the roots of the groups' own trees. A root keeps the group's small first rows and the pointer to its last block. So an
  inbox's header needs only the directory, and its newest page a block or two of each run that has some of it. There are no Bloom filters.
- **A write reads nothing,** so backups read only to merge. A scan that steps over eight deletions leaves a deleted range, which is what keeps a queue cheap.
- **One rule merges:** a run is rewritten once those on it outweigh it. A copy is read by the same walk, and arrives as one run.
- Blocks are cached in a ring outside the heap. A miss waits aside, as in A.

It needs one thing more of `Environment`, a blocking read. Its package has 4,700 lines, and the commit adds 6,400 and removes 8,100.

Rejected on paper: rewriting a group's newest block at each flush gives one read for every list, but 20 bytes written for one once groups far outnumber the buffer. A file for each run would
take 29,000 files and their syncs for 7,200 partitions.

## The comparison

`checks/bench/stores/measure`: three nodes of two cores, three clusters side by side on 32 cores and one disk, A and B alternately on the same base, every answer checked. Runs are
short, 8 or 9 s after as long a warm-up, so neither store's merging was steady. Each cell lists every run.

**Data that fits A's cache.** A is 6a3592b9 and B 25487b92. A's first run of three hit the time limit and printed nothing. The ratio is of medians.

| Case | A, thousand writes/s | B | Ratio | p99, ms | us a write | Bytes written for one |
|---|---|---|---|---|---|---|
| 100,000 inboxes of 20, 7,200 partitions | 74, 80 | 109, 99, 104 | 1.35 | 74 / 41 | 21 / 15 | 8.3 / 3.6 |
| `cold`: 4,000 of 1,000, out of the page cache | 92, 107 | 144, 136, 133 | 1.37 | 38 / 25 | 17 / 12 | 8.2 / 3.9 |
| `queue` | 138, 139 | 179, 164, 168 | 1.22 | 35 / 25 | 11 / 9 | 6.8 / 6.4 |
| `conversation` | 92, 91 | 99, 99, 101 | 1.09 | 28 / 24 | 17 / 16 | 4.0 / 4.7 |
| `counter` | 280, 282 | 262, 263, 290 | 0.93 | 25 / 21 | 5.1 / 5.5 | 26 / 32 |

**More data.** A is 736017bb and B cdadfc47. `deep` and `wide` have 1,250 MB of memory a node, and their files are kept out of the page cache. **The machine's host took processor time
away:** 656, 35 and 176 s in A's runs, and 152, 56 and 60 in B's. So the ratio is of the best runs, as are the columns after it.

| Case | A, thousand writes/s | B | Ratio (of medians) | p99, ms | us a write | Bytes written for one |
|---|---|---|---|---|---|---|
| `deep`: 7,000 inboxes of 1,000 | 19, 58, 49 | 69, 77, 68 | 1.32 (1.41) | 71 / 68 | 28 / 19 | 13.1 / 8.7 |
| `wide`: 150,000 of 40 | 14, 24, 18 | 66, 76, 68 | 3.15 (3.8) | 379 / 81 | 61 / 22 | 5.5 / 8.6 |
| `inbox`: 200,000 of 20, warm | 14, 51, 37 | 35, 71, 38 | 1.39 (1.01) | 250 / 62 | 24 / 21 | 12.5 / 9.0 |

In `wide` A read 71 to 79 MB/s and B 129 to 151, so A's limit there is probably processor time for each miss, and not the disk. That was not profiled.

| | A | B | From |
|---|---|---|---|
| Resident with inboxes and the default memory, GB | 3.5 to 3.6 | 2.4 to 2.5 | The runs above |
| Stored inboxes, against A | 1 | 1.1 to 1.75 | The same |
| Restart of three killed nodes, s | 5.4 | 5.4 | One run of a smaller `deep`, on a busy machine |
| Rebuild of a wiped node with 560 MB, start included, s | 15.1 | 9.9 | The same |
| Nine tenths of a drained node's space freed | Not in 70 s | 1 s after the drain | The same. A has since learnt to free space, so this was counted as level. |

The geometric mean of the ratios is 2.0 for the two cases beyond the cache, 1.6 for the five of inboxes, **1.38 for all eight**, and 1.3 with memory, restart, rebuild and freeing.

## What B has passed

`StoreHistoryTest` with torn writes, power losses, a full disk and flipped bits; tests of damage, of space and of the migration; the directories that the releases left; and one drill
on real processes with power losses and kills of all nodes and a wipe. In that drill, on an overloaded machine, writes waited 20 s after every machine had lost power. The cause was not looked for.

Of 599 explored seeds from 1001 on, only some of which use the disk store, **one failed**: in 1343, on slow hardware, a write waits 17 s (P4). No answer was wrong. That scenario passes on A, and the cause is unknown.

Before it could be taken it needs the whole test suite, a manual, and a review of the stories that it changed. Its migration needs as much room again and keeps the node down meanwhile,
and was never killed for real, only started on what a kill leaves. Nothing was run beyond 1.5 GB a node. It could be the memory store too, with a cache that holds every block, but it copies a block for each read, and that was not measured.

## Wrong guesses

- That the sketch's 2.1 times would carry over. Most of that was the heap caches and iterators, which A removed too. B's own code was 15% of a node's time in a warm profile, so little is left to win there.
- That `cold` was cold. With 4,000 inboxes every newest page fits the cache. It takes many users, not long inboxes, to make a store miss.
- B's gains were not measured one by one. In a profile, searching a busy group's leaves through their pages took 6% of a node, and so their first keys were put in one array.
