# A disk store of our own

**Outcome.** A store in Java (B, the package `state.runs`) has replaced RocksDB behind the [cache of rows](row-cache.md) (A, last as of 4871a9af). It had to win by 1.5 times overall.
A first comparison gave 1.3 to 1.4, and A stayed. A second, at larger sizes and with weights for what the product is for, gave **1.59, or 1.43 with equal weights**.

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

## The first comparison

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

## The second comparison

A is 4871a9af, which fetches misses together, and B 5584ce4a. The host was quiet. The first three cases ran for 20 s, the others for 8.
The weights were written down before this run, **but with the first comparison known**. A fault of the script lost B's third run of `deep` and `wide`.

| Case | Weight | A, thousand writes/s (p99, ms) | B | Ratio of medians | us a write | Bytes written for one |
|---|---|---|---|---|---|---|
| `inbox`: 400,000 of 20 | 1/3 | 55.6 (127), 44.3 (465), 70.0 (174) | 101.5 (46), 86.9 (54), 99.5 (37) | 1.79 | 19 to 29 / 14 to 16 | 8 to 22 / 4.2 to 4.5 |
| `deep` | 1/6 | 56.6 (97), 43.0 (182), 42.8 (254) | 83.9 (82), 70.7 (92) | 1.80 | 27 to 32 / 17 to 18 | 10 to 14 / 4 to 5.5 |
| `wide` | 1/6 | 32.6 (159), 17.0 (602), 29.3 (346) | 73.7 (112), 57.0 (108) | 2.23 | 53 to 61 / 22 | 11 to 13 / 4 to 5 |
| `queue` | 1/18 | 154, 157, 156 | 183, 181, 176 | 1.16 | | |
| `counter` | 1/18 | 235, 231, 232 | 254, 245, 243 | 1.06 | | 23 / 31 |
| `conversation` | 1/18 | 85, 86, 83 | 91, 81, 81 | 0.95 | | |
| Memory (3,843 / 2,959 MB), and from the first comparison restart, rebuild and freeing | 1/6 | | | 1.19 | | |

With B's worse runs of `deep` and `wide` the mean is 1.53. B stored 2,280 MB of inboxes where A stored 1,580.

## What B has passed

- `StoreHistoryTest`, with torn writes, power losses, a full disk and flipped bits, and exploration, which now runs the real store. That found [two faults of its liveness](bugs/merges-forgotten-at-a-start.md).
- Clusters of each of the three releases, with 400 MB a node, were killed four times during the migration, and then gave back all 300,000 messages. `MigrationTest` kills it too.
- A drill on real processes with four losses of all power, a kill of all nodes and a wipe: 734,723 requests checked. Its power losses undo and tear unsynced writes; no real disk lost power.
  Writes waited 4.3 to 6.6 s, and once 12.3 s while two clusters' JVMs started on five cores. An earlier drill's 20 s, on an overloaded machine, was not traced; the first of those two faults could add 10 s.
- Seed 1343, in which a write waits 17 s, is not the store's. Its scenario fails in the same six of twelve seeds with the memory store.

The migration needs as much room again, and keeps the node down. Deleting each worker's old store as soon as it is rewritten would need less, but a node that then ran out of room could not go back.

## Wrong guesses

- That the sketch's 2.1 times would carry over. Most of that was the heap caches and iterators, which A removed too. B's own code was 15% of a node's time in a warm profile, so little is left to win there.
- That `cold` was cold. With 4,000 inboxes every newest page fits the cache. It takes many users, not long inboxes, to make a store miss.
- B's gains were not measured one by one. In a profile, searching a busy group's leaves through their pages took 6% of a node, and so their first keys were put in one array.
