# Rows cached by group, outside the heap

## The problem

With 400,000 users the disk store gave 41,000 to 59,000 writes/s at a p99 of 95 to 144 ms. Of a replica's time, RocksDB's iterators took 27%, compactions 14%, the memtable and gets 8%,
and three caches on the heap (changes, small rows, scanned ranges) 5%, with much of the collector's 12%. A miss blocked the worker, and reading ahead worked only where a group was named after its key.

## The roofline

An append changes three rows, and the mean write about 1.7. A replica must touch an index cell, a page's slots and two places in it: four misses of the processor's cache, or 0.2 µs if they overlap.
Each key then costs RocksDB some 0.5 µs in the memtable, 0.4 in a flush and 0.4 in each compaction. So rows in RocksDB cannot go below about 3 µs a write, and a store of whole groups below about 1.5.
Three times the old rate leaves 12 µs for a whole write, and the loop, the log and the calls take more than that by themselves.

## What RocksDB gets

| Option | By arithmetic | Verdict |
|---|---|---|
| A group's rows as one value, written whole | 700 B a write before any compaction, with 4 KB inboxes | Twice the bytes that were aimed at |
| One value for each group and write-back, joined by a merge operator | 0.3 keys a write for 1.3, which saves 1.7 µs | Not built. It gains only for short groups, needs a migration, and deleted rows would stay until someone read the group |
| **Rows as before, with a larger window** | A summary row is written once in four writes | Chosen. No format changes |

So only the cache is packed. [A store of whole groups](store-of-runs.md) was built beside this one.

## The cache

A page holds sorted entries, each of which also says whether the gap after it is known to be empty. That one flag replaces the three old caches: a write is an entry among unknown gaps and needs no read,
a scan is served as far as the gaps are known, and a row that is put into a known gap and deleted before the write-back never reaches RocksDB.
A read from RocksDB goes on to the group's end where it can, since later appends then inherit an empty gap.

Pages are cut from segments of 1 MB, and the oldest segment is emptied into the newest. Free lists by size were rejected, since groups grow and shrink through the sizes.

Three nodes of two cores, 400,000 inboxes of 20 on 7,200 partitions, on a **busy machine**, one run each. Figures are µs of one node for a write, from a profile:

| | All | Workers | Of that, write-back | Readers | Flushes, compactions |
|---|---|---|---|---|---|
| The cache alone, with write-backs after 1.5 s | 29.6 | 13.0 | 4.3 | 1.9 | 4.0 |
| Also a window of 160 MB, flushes that wait for a full memtable, and prefetching. The machine was twice as busy | 28.5 | 12.2 | | 0.1 | 5.7 |
| Also universal compaction and huge pages, at the same time on other cores | 21.7 | 10.0 | 1.6 | 0 | 2.4 |

The steps of a row went in together, and the noise is as large as some of them. The window shows in the write-back, and prefetching in the page's first read: 1.4 µs before it, and 0.9 with it.

On a machine of its own, with a busy host, `checks/bench/stores/measure` ran three cases side by side, before (f10a1247) and after (6a3592b9), in turn:

| Writes/s (p99, ms) | Before | After |
|---|---|---|
| 100,000 inboxes of 20 | 27,565 (174); 44,576 (133); 49,636 (114) | 44,796 (102); 54,929 (83); 60,596 (87) |
| 4,000 of 1,000, out of the page cache | 30,702 (156); 60,358 (96); 73,590 (72) | 64,038 (53); 75,701 (46); 81,258 (42) |
| 500,000 counters | 143,748 (79); 57,412 (115); 111,941 (61) | 76,002 (122); 109,986 (89); 99,101 (98) |

Counters gain nothing, and may lose. A node takes 0.9 GB more, and a restart replays up to twice as much.

## A miss

| Option | Verdict |
|---|---|
| Guess the rows from the key, as before | Useless for `Store.own` and for a second read, so it cannot be the only way |
| Leave the call on its thread, and start another worker | No second run, but the emulator cannot do it |
| **End the call with an error, fetch, and run it again** | Chosen. A call's changes are only recorded, so dropping it was already safe |

The price is the service's instance, which may be half changed. One whose first call read over 64 KB is kept, and its misses block.
Handing a read to a thread costs more than one from the page cache, so calls wait aside only while the process really reads the disk.

### Far more users than the cache holds

The store of whole groups took three times the writes of this one with 150,000 inboxes of 40 and a cache of a tenth of them. The profile showed a node that was not even busy:
a partition had one miss under way at a time, each a round trip through the loop, and calls waited for seconds. So the guesses came back, as additions to a real miss's fetch.

That case on three nodes of **one** core, on a machine with a load average of 65 to 190, one run each, 12 to 22 s after the preload:

| | Writes/s | p99, ms | µs a write | Of that, readers |
|---|---|---|---|---|
| One miss at a time | 6,600 to 8,800 | 840 to 2,600 | 78 | 15 |
| **Guesses for the calls behind, and a first level that follows the memory** | 11,700 to 18,000 | 250 to 510 | 52 | 20 |
| Also a dropped page's summary row stays, and small pages age slowly (d1ca47bd) | 13,000 to 18,700 | 260 to 510 | 50 | 15 |

The first run had the busiest machine. After a restart, with a load that began anew, the guesses alone gave 24,000 to 35,000 against 25,000 to 33,000, so their gain is not established by these runs;
`StoreFaultsTest` shows it for a disk of 10 ms. The last row was not kept: the worker lost what the readers gained, and a backup's small pages displaced rows that were read.

What is left is RocksDB's own: of the readers' 20 µs, gets take 8.4 and scans 9.9, and under half of that is reading blocks. A cold list is a get and then an iterator over every sorted run.
**The comparison has not been repeated**, and nothing here suggests that the gap is closed.

## Compaction and space

Universal compaction took 1.8 µs a write where levels with a first of 512 MB took 3.3 to 5.2. It was not kept: it merges the whole store at once, so half of each disk would have to stay free, and it cannot compact a range,
which is how a replica's space comes back. Merging tiers slice by slice through `compactFiles` was designed and dropped, since a small run of tombstones is one file that spans the store.
The first level is now twice the worker's memory, up to a 64th of the disk and 2 GB, so a smaller store has one level and behaves much like universal. A store of 5 GB writes about 11 bytes for one of payload by arithmetic, so **7 is missed there**.

RocksDB frees deleted rows only as further writes push them down. `Sweeper` compacts deleted ranges, and the whole store at a period that costs 1 MB/s. Deleting whole files in a range would be quicker,
but can take the tombstone and leave rows under it.

## Wrong guesses

- That dropping a quarter of each old segment would spare the pages that are read. Survivors come to lie side by side, so whole segments of them were cut too. Pages now pay a rent each round, and the quota holds only in the last eighth of the cache.
- That any read of the disk means a cold store. One block a second sent every miss to another thread.
- That the store was most of the cost. It is now a fifth to a quarter of a node.
