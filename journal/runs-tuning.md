# The store of runs at size: merging, misses and space

The [comparison](store-of-runs.md) ran for seconds on a gigabyte or two. This is what longer runs, a model and a real fleet showed. Figures are from single runs on a busy machine, with three nodes and the load on five cores, unless noted.

## Merging without end

The rule forced a merge beyond ten runs. On sizes alone (`MergeRuleTest`), that is harmless in every benchmark and ruinous on a node of 6 TB, whose partitions are 30,000 times a flush.

| Times that a row is written (mean runs), by partition over flush | 70 | 1,000 | 30,000 |
|---|---|---|---|
| Outweighed 2.5 times, and at most ten runs | 4.0 (4.8) | 6.9 (6.8) | **45** (8.2) |
| 2.5 times, and a limit that grows with the logarithm | 4.1 (4.8) | 6.2 (7.3) | 8.4 (10.5) |
| **2 times** | 4.4 (4.5) | 6.2 (6.8) | 8.8 (9.8) |
| 1.5 times | 4.4 (4.4) | 6.7 (6.2) | 9.9 (8.7) |

The log adds about 2.2 bytes for one of payload, and a row takes about 1.5. So by arithmetic the aim of 7 is missed from about 10 GB a node on, and a 6 TB node writes 15.
Four minutes of `many-users.toml` at 60,000 writes/s wrote 5.4 to 6.4 bytes for one in each half minute after the first. Its 1.6 GB took 2.2 to 3.0 GB, and merging 6% of a node's time.

## Reads

| Change | Gain by itself |
|---|---|
| A pointer to a block carries a Bloom filter of it. Filters for whole runs would take memory for each key; these are cached like any block. | Under 5% of absent keys cost a leaf (`BlocksReadTest`). None showed in a warm profile, where most runs have the user. |
| A group's last block is full, and the one before it short | One leaf for a page of 20, where it mostly took two. Not timed. |
| A primary's small new runs enter its cache as they are written | Not timed. |
| The cache gets huge pages | Lookups in it fell from 0.86 to 0.49 us a write, of 17. |
| Reading ahead for a batch, through roots and the cache (c421d7ea, not kept) | Reads fell by 0.64 us, and it took 0.82. |

## Misses on a real fleet

48 nodes carried 1.5 million writes/s until their stores outgrew the page cache by a little, and then collapsed with a third of their time idle. A miss parks its partition for two turns of a paced loop, so a partition managed about a hundred a second.

- Once one read in nine went to the disk, every miss waited aside, though most were in the page cache. Now a worker reads for itself for up to half of its time.
- **The guesses for the calls behind a miss had been ported and never connected.** Their test passed, since its tiny rows all lay in three blocks. They also knew no ascents, which an append to a full inbox may need. A hundred such appends on a disk of 10 ms took 1,082 ms, and now take under 500.

In `wide`, the readers' threads took 5.4 us a write, 1.8 with the first change and 1.2 with both. The rate stayed within the noise, at 45,000 to 65,000, since that loop is not paced.

The fleet then held its 1.5 million writes/s with as little page cache, but at a p99 of 10 s, in a run where one machine's host took up to half of its time.

## Long inboxes, beside 31de97cf

**The aim of twice its rate is missed here.** [A later entry](cold-reads.md) has the full size. Runs of 15 s, alternately, with every answer checked:

| Thousand writes/s (p99, ms) | 31de97cf | 44b341fe | us a write |
|---|---|---|---|
| `cold` | 66 (60), 70 (62) | 80 (50), 92 (38) | 18 / 13 |
| `deep` | 50 (83) | 63 (59) | 21 / 17 |

With 15,000 such inboxes, reading the disk took 1.1 of 18.5 us. The store's largest cost, 2.4 us, was an append's search for the oldest row, which looks into every run.

## A disk that is nearly full

Exploration had excused the old store's twin from its limit on the fullest disk. With that limit, 35 of 200 such seeds failed. The first guess was memtables, which the gauge cannot see. Bounding them by the free space changed nothing there, and was kept since real ones can exceed the reserve.
The cause was that each merge was held against the free space, but not the batch that shares a file. With that, none of 76 fails.

## The memory store stays

This store copies a block for each read, and rewrites rows that the other only checkpoints. The two were not timed side by side, and replacing it would need a second migration.
