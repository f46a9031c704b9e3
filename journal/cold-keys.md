# A cold key delays only itself

This builds part 1 of [large nodes](large-nodes.md#1-a-cold-key-delays-only-itself), which has the problem and the options: park the key, and let other keys pass.

## What the design had overlooked

**A write has its index before it runs.** The primary numbers it on the loop, and timers, messages and consumer groups know their commands by that number.

| Option | Why not |
|---|---|
| The worker numbers writes as they end | The loop's queue of open writes, its judgement of slow commits and four kinds of system work all go by the index. Every write would pay. |
| Refuse a cold write, and let its client repeat it | A refusal slows the client down for all keys, and a refused message holds up all behind it. |
| **The write gives up its index, and is numbered again** | An empty entry of about 20 bytes is logged for each miss. No format changes, since heap services log such entries already. |

So a call that misses leaves the worker altogether, and waits on the loop (`ParkedCalls`). The worker sends back the later calls of its *line* until the loop has stopped sending them. They return one, two, four at a time, so a line of cold calls is not sent back over and over.

| Rule of the design | As built |
|---|---|
| 1. A key's calls keep their order | For callers' calls. `KeysInOrder` checks it. Its timers and its erasure may pass, since nothing promises their order among open calls. |
| 2. Deliveries keep their source's order | Everything that the framework makes is one line for each partition, so no system work sees its outcomes out of order. |
| 3. A command on the whole partition waits | Only for that line. A caller's parked write simply arrives later, and is refused if the partition has closed. |
| 4. A fetch brings blocks, never answers | Yes. The loop takes the newest list of runs, and holds the files that cover the group. |
| 5. A lease is checked for the last run | Not needed. What let a read through holds for every later state, as it does for a read that waits in the worker's queue. A term's end sends parked calls elsewhere. |
| 6. A call keeps its fetched blocks | Yes, up to 1 MB (`FetchedBlocks`). |
| 7. Parked calls have their own budget | A quarter of the cache, from 1 to 16 MB. They also keep their place in the partition's allowance, which is far larger for small commands. |
| 8. Applying never reads the disk | A read thread measures a deleted range, and not the flush, which would have read them one by one. A partition's request ids are fetched aside too. |

Two guesses are left: one [for a page](#measured), and this. The framework's line would read its keys in turn, so the group that is named as a waiting call's key is fetched ahead. Messages to cold tables of `Store.own` still wait one after the other, within a partition.

## Wrong guesses

- **That rule 6 could be left out,** since the cache would keep a block for the few milliseconds until its call ran. Exploration found two seeds within a quarter of an hour: a busy key's calls lost their blocks between fetches, ran out of misses, and read on the worker. The longest wait was 17 s, and 0.2 to 0.4 s with the rule. A third seed had one key with 250 calls a second, each of which fetched the same blocks again. Now the calls of a line share them, and its wait fell from 15 s to 0.7.
- **That the cached set was cached.** A cold page put 17 KB into a ring of 52 MB, so at 10,000 a second it turned three times a second. Now a leaf from beyond memory is cached only when it is fetched a second time. A second, small ring for such leaves was built first, and dropped for rule 6.
- **That the page cache was free.** Filling and reclaiming pages was about half of a read's time in the kernel. Once, a node with 100 MB of it stood still for 25 s after its merges and cold reads; I take it that its own code had been evicted. A direct read of 4 KB takes 13 us here, and one of 12 KB 18.
- **That slow reads meant a slow disk.** Only reads of over 40 us were averaged, so a few that had lost their core made every miss a fetch. On 18 real, starved machines, calls after a failover then spent 650 to 950 ms in four to six fetches, while the disks were idle. Now nothing is handed over while the mean of all reads is under 40 us. That fleet was not run again. A resumed call still joins the back of the worker's queue, since a write must keep the order of the indexes.

So the tiers that lie beyond four times the page cache are read directly, and a scan brings 12 KB around its block in one read. Directories, newer tiers and merges still use the page cache. One with 25 million keys takes about 6 GB of it, since each block of 2 KB lies among rows.

## Measured

```sh
checks/bench/cold --nodes 1 --node-cores 4 --partitions 75 --memory 512 --heap 192 --multiple 9 --warmup 14 --seconds 5
```

One run of each on a quiet machine, with every answer checked. So they are short, and a tenth is noise. The two smaller sizes ran both builds side by side, so their reads cannot be told apart. A page is 20 messages of 300 bytes, and the cached set has 2,000 calls a second.

| Stored, in times the memory | 1.3 GB, 2.5 | | 3.1 GB, 5.8 | | 5.6 GB, 10.4 | |
|---|---|---|---|---|---|---|
| Build | 90807a49 | 5da2c57a | 90807a49 | 5da2c57a | 90807a49 | 5da2c57a |
| Cold lists a second, 256 open | 7,084 | 19,286 | 7,074 | 16,959 | 7,345 | 14,896 |
| Processor time for one, us | 119 | 122 | 110 | 129 | 110 | 147 |
| Reads of the device for one | | | | | 2.20 | 1.75 |
| Pages of 4 KB for one | 3.1 | 4.0 | 3.6 | 4.5 | 1.8 | 4.5 |
| Cold appends a second | 44,801 | 52,942 | 24,393 | 34,340 | 21,159 | 31,310 |
| Cached p99 alone, ms | 6.6 | 6.3 | 6.7 | 5.6 | 6.1 | 7.5 |
| Beside the lists | 56.8 | 13.7 | 58.4 | 12.5 | 59.6 | 12.4 |
| Beside the appends | 16.1 | 11.2 | 26.8 | 14.0 | 25.3 | 12.3 |
| Beside 4,096 open lists | 440 | 158 | 440 | 118 | 383 | 125 |
| The median then | 189 | 12.9 | 199 | 7.2 | 161 | 6.0 |

| Aim | Result |
|---|---|
| Cached p99 within twice that alone, even while cold calls are refused | 1.7 to 2.2 times beside 256 cold calls. **Missed beside a flood,** at 17 to 25 times. |
| Two reads for a cold page | Met, at 1.75, for an inbox that lies in one run |
| About 50 us for it | **Missed,** at 122 to 147. That is more than the release takes. |
| Three times the release's rate, or 80% of the disk's 122,000 reads a second | **Missed:** 2.0 to 2.7 times, and 21% |

With reads of 5 ms, 1,000 cold keys of `Store.own` in one partition take 0.4 s. Beside 1,000 cold range deletes a warm key waits 0.15 s, where it was 1.8.

Since those runs, a get's fetch also brings the group's last rows if the method's last cold call descended, so a list runs twice and not three times. On a very busy machine, in one run each, a list then took 173 to 220 us against 291 to 331.
Of the other changes only direct reads were timed apart, on that machine too: 188 us a list before, and 160 to 165 after. Letting only a few fetched calls at the worker (`FetchedCalls`) took the cached median in a flood from 38 ms to 12 to 18, in runs whose rates differed by half.

## What stands in the way

- **The processor, not the disk.** In a profile the read threads had 46% of the node, mostly in the kernel: sleeping, waking, and the virtual disk's doorbell. The loop had 23% and the worker 21%, and the rest is flat. Java 17 has no way to submit reads in batches, as io_uring would, without native code.
- **A flood's first runs.** Nothing tells a cold call from a cached one until it has run, so a burst of 4,096 stands in the worker's queue before any is refused. I take that for the flood's p99, since its median stays low, but did not trace it. A phase of 5 s begins with such a burst.
- **Cassandra was not run.** Its rig starts three servers with 4 GiB of heap each and has no memory limit. Ten times that memory would need over 120 GB of disk.

## Compression at the peak

`checks/bench/compression/at-peak` samples three nodes that take appends of 250 bytes as fast as they can, so the share does not depend on what else the machine does. One run of 130 s each, at about 35,000 appends a second and up to 1.5 GB a node:

| Bodies | Of the nodes' processor time in zstd | Aim |
|---|---|---|
| Random letters | 0.5% | Under 5% |
| Made-up chat | **9.4%** | Missed |

That is both directions: a merge unpacks each cold block and packs it again. A larger store merges each row more often, so expect more there. Copying untouched blocks through a merge would be the next step.

## Full disks

`checks/bugs/store/disk-85-percent-full` fills 85% of a disk of 2.5 GB with live rows, and overwrites them all. Every write went through, and deleting half gave the space back. But 342 attempts for 4,276 writes were refused first, since so small a disk's reserve is a tenth of it, and parity takes a twentieth. [Copies now reserve their room](bugs/copies-take-the-whole-reserve.md).
