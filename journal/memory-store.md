# The memory store

## The problem

An inbox append reads a header row, deletes the lowest message, adds a highest one and rewrites the header. The main
benchmark does that half a million times a second over 45,000 users and about 1 GB, with a p99 of 20 ms, which a few
collector pauses would use up. The emulated fleet has the opposite shape: tens of millions of groups with two rows.

## Options

A throwaway harness called the inbox directly: 20 million appends, zipf 0.99, 200 bytes, 100 kept, G1 with a touched
3 GB heap on huge pages, two pinned cores of a shared AMD EPYC virtual machine. The figures are for the last 4 million.

| | CPU of the calling thread | Collector pauses | Live heap |
|---|---|---|---|
| A `TreeMap` for each group | 4,705 ns | 650 ns | 949 MB |
| Slotted pages of at most 4 KB | 2,288 ns | 324 ns | 802 MB |
| **Slotted pages of at most 32 KB** | **849 ns** | **19 ns** | 934 MB |
| The same, growing by doubling and not by half | 1,094 ns | 22 ns | 936 MB |
| The same, `-XX:MaxTenuringThreshold=1` | 931 ns | 20 ns | 934 MB |
| The same, without huge pages | 1,185 ns | 24 ns | 934 MB |

Runs of one configuration differed by up to a fifth, so only the first three rows and the last are real differences.

A group was one `byte[]` that held its name, its rows and their sorted slots, and was itself the hash table's entry
([applying.md](applying.md) has what replaced it). A
deleted row leaves a hole that the next row fills, so a full inbox turns in place and makes no garbage. A group that
outgrows 32 KB becomes a list of such pages.

| Other shapes | |
|---|---|
| A user with one 110-byte message, among 1.5 million | 260 B, table included |
| A million random keys with 200-byte values in one group | 2.1 µs a put and 270 B a row |

## Wrong guesses

- **That small pages would be kinder to the collector**, since a growing group is then never copied. They were much
  worse: an inbox spans six pages, so its queue keeps making and dropping them, and each lives long enough to be promoted.
- **That the work would be in the page.** With 225 users, all in the cache, the whole apply path takes 497 ns, with
  request ids, argument decoding and the harness (`checks/bench/stores/appends`). With 45,000 it takes 1,280 to 1,800 ns. In a
  profile, finding the group took 30% of the time, and moving slots and rows about 12%. The store is bound by cache and
  TLB misses.
- **That touching a cold page's hot spots early would hide most of them.** Alternating it on and off within one process
  gave 12% while groups were growing and 4% after. One write has too few misses that can overlap. The same reads are
  now made for a batch of writes at once (`ApplyBatch`); the figures on this page are from before that.
- **That pauses would come from the data.** With a heap that grows from 32 MB, the same load had pauses of 200 to
  1,300 ms, and took two to three times the CPU. With a fixed, touched heap the longest was 12 to 24 ms. On this
  virtual machine the first touch of a page is very slow, and G1 makes it inside a pause. Pinned nodes now touch their
  heap at the start.

The aim of well under 1 µs is met only narrowly, by the inbox and store alone; the whole apply path, one write at a time, missed it.
