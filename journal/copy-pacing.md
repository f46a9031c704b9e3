# Full copies: resuming, and keeping out of the writers' way

## The problem

A lost rack makes 135 GB of copies due at once. They share links, disks and threads with live writes, each of which waits
for its slowest replica. And a 2 GB copy takes long enough that its sender or receiver may die on the way.

The aim is a write p99 within 2 times on real processes, with 60% of the link in use, and within 1.5 times in the emulator.

## Resuming by content

Resuming at an offset needs the same snapshot, and a RocksDB snapshot does not outlive its process. Resuming at a key
mixes rows of two log positions, which logical writes cannot repair. Neither was built.

Instead the receiver keeps what has arrived in a file, the spool. On a later attempt both ends cut their bytes into chunks whose
ends depend on the content, and the sender replaces those that the receiver has with references. That works from any
replica, at any later index and for both stores, and neither store has any code for it. A first attempt hashes nothing.
The price is that a resumed attempt reads and imports from the start.

Twice, with writes going on, the sender of a 2,005 MB copy was killed at a third and the receiver at two thirds. The restarted
receiver fetched 635 MB the first time, which is just what was missing, and 983 MB the second. Chunks are cut within
blocks of 224 KB, so rows that were added meanwhile can shift every block's ends. A model with rows of 10 KB lost 31 to 33% of
the chunks that way, and none without the shift. Ending blocks by content too would mend it; that was not built.

## First answer: a rate

Copies move in 32 KB pieces, evenly spaced, against the receiver's credit. Each node has one rate. In windows of at
least 100 ms it compares the 97th percentile of its own commits with a baseline, taken from windows in which copies were
idle or at their floor of 4 MB/s. A window was *high* if it was over 1.3 times the baseline plus 0.1 ms.

`sim scenarios/rebuild-a-rack.toml`, seed 1, one run each. Without the fault the p99 was 3.33 ms.

| Rule | Write p99 | Ratio | Whole after |
|---|---|---|---|
| No pacing | 6.24 ms | 1.88 | 130 s |
| A: fall 20% after each high window, else rise 10%; the baseline is a median | 3.87 ms | 1.16 | 273 s |
| B: fall 15% after two high windows, else rise; the baseline is an upper value | 4.83 ms | 1.45 | 214 s |
| B with 1.2 in place of 1.3 | 4.86 ms | 1.46 | 243 s |
| **C: B, but hold after the first high window** | 4.48 ms | 1.35 | 245 s |
| C, rising 5% | 4.35 ms | 1.31 | 281 s |

On real processes no rule helped much. On a busy machine the p99 stayed at 25 to 28 ms under all three, with 31% of the link in use or
85%. On an idle one, with 4 GB, rule C took it from 2.4 to 12.9 ms, and to 275 ms just after the rebuild. So the rate was
not what set it.

## Second answer: take the copy off the writer's path

| Where a writer met a copy | Change |
|---|---|
| Each copy could have 256 KB on its way, which for four is 8 ms at 1 Gbit/s. A probe of the round trip to the receiver had a p90 of 7.7 ms, against 2.5 elsewhere. A rate finds the link's limit only by passing it. | A window for each copy follows the round trip from credit to piece. It shrinks when that is twice the quickest, or 0.5 ms more if that is larger. |
| Blocks were read and imported on the worker, which also answers writes. | They have a thread of their own. |
| Rows went through the memtable and every compaction. The receiver wrote 350 to 420 MB/s to take in about 80. | They are written once, as table files that RocksDB links in. It now writes 95 to 160 MB/s to take in about 100. |
| The spool was synced for each block. | A copy that should end within 10 s is not synced, so its spool is deleted before it reaches the disk. |
| The receiver copied each byte on the heap about seven times. | Four times. Collections took under 20 ms in 10 s afterwards, and under 40 before. |
| After the rebuild, 75 primaries were handed to the cold JVM at once. That is most likely the spike that had gone unexplained. | Each round hands over one, and one more for every 16 that the node leads. The longest wait of that period fell from 110 ms to 22. |

The first five went in together, so the runs below do not say what each is worth. Two faults of the rate showed afterwards:

- It fell to its floor in each gap between two copies, and had to climb again. It now fades over 5 s.
- Copies begin just as the receiver's JVM starts. A log of the windows showed that they set a baseline of 16 ms where 3 was right, which
  turned pacing off for the whole rebuild. The baseline now takes 20 s to double, and the tolerance is 1.5.

## Four machines, 20 GB

The set-up is in [the earlier figures](earlier-figures.md#rebuilding-a-node). The link and the load were fixed beforehand: 1 Gbit/s is
the link of the fleet's scenarios, and 2,000 writes/s on three nodes is nearly twice a fleet node's share. Three nodes are the hard case, as every
write crosses both senders and the receiver.

The machines' network stalls by itself: a probe between two that held no node saw 66 ms. That sets the p99 of a whole period, and
would let anything pass, as the first row shows. So the p99 of the median second is the figure to read. Every run is here, but for one that a
scripting mistake gave two loads and a restart of all nodes at once.

| Build | p99 before / during, ms | Median second before / during, ms | Ratio | Link used |
|---|---|---|---|---|
| The first answer | 33.4 / 35.8 | 6.4 / 16.2 | 2.5 | 57% |
| The table's first five changes | 17.6 / 9.8 | 7.0 / 7.8 | 1.1 | 61% |
| Everything, with the log of windows on | 14.8 / 9.0 | 6.8 / 8.2 | 1.2 | 78% |
| Everything, with a sender and then the receiver killed | 7.2 / 20.1 | 6.4 / 9.5 | 1.5 | 52% |
| Everything, while some 200 other machines started on that network; stopped at 19 GB | 13.3 / not kept | 7.5 / 8.3 | 1.1 | 48% |
| Everything, on a cluster that had just been filled | 41.9 / 10.5 | 16.5 / 9.0 | 1.1 of the 8.1 ms afterwards | 63% |

So the median second held in every run with the changes. The link's use fell short when the network was disturbed, probably because
copies take any delay for their own doing, and yield.

The run with kills includes two failovers. It also had four stalls of 140 to
261 ms, 3 to 8 s after the receiver had compacted 2.5 GB at 550 MB/s. A loaded file can land above the lowest level, and be merged later. Writing and
deleting as many zeros by hand stalled nothing, so the cause is not established.

## One machine, 4 GB

To get a network without stalls, the same three nodes, a manager and the load ran in network namespaces of one machine, with
`tc tbf` at 1 Gbit/s. They shared its four cores and its disk. The big partition was again 2 GB.

| Build | p99 before / during, ms | Median second's ratio | Link used | Longest wait in the next 30 s |
|---|---|---|---|---|
| The first answer | 5.5 / 16.0 | 2.8 | 42% | 147 ms |
| The table's first five changes | 3.8 / 14.0 | 2.4 | 43% | 110 ms |
| Also the slow handovers and the fading rate | 3.6 / 12.5 | 2.6 | 75% | 22 ms |
| Everything | 8.8 / 11.3 | 1.2 | 45% | 34 ms |

**Here the aim is missed.** The last ratio owes everything to a noisy first period. The p99 was already 15 to 25 ms while the wiped node's JVM started and nothing was
being copied, so shared cores are much of it. Separate machines with a quiet network and a p99 of 2 ms have not been measured.

## The emulator again

The same scenario and seed, with all of the above and the emulator's newer prices for CPU. Without the fault the p99 is 3.55 ms.

| | Write p99 | Ratio | Whole after |
|---|---|---|---|
| Windows and the rate | 4.26 ms | 1.20 | 159 s |
| Windows alone (`--set pacing=false`) | 4.51 ms | 1.27 | 130 s |

So the windows do most of the work: they take the unpaced ratio from 1.88 to 1.27, and cost no time.

## Wrong guesses

- Rule A looked best in the emulator, whose latencies hardly vary. On a busy machine a window is often high by chance,
  and A left two thirds of the link idle for no gain.
- A lower tolerance was expected to lower B's p99. It only made the rebuild slower. The tail came from the queue that each
  probe for more bandwidth built.
- Collector pauses were a suspect, and were too small to matter.

## Small partitions

A wiped node with 30,000 small partitions got 15 a second, whatever their size: 893 in the emulator's minute. A small copy is nearly all waiting, for the managers to name it, for a flush of the store
and for its admission, and four waited at a time. With the memory store, which has no flush to wait for, it was 260 a second.

The managers do not know a partition's size. So each of their limits grows to the number of copies that passed it in the last second, which leaves large copies at four. On the node a copy gives up its place once its bytes are in,
and a small one is charged its size and not four pieces of 32 KB. The three went in together. All 30,000 then took 32 s in the emulator with the disk store and 36 s with the memory store, and 27 s on real processes, counted from the wipe.

## A receiver that wrote each byte five times

A wiped node of two cores took in 2.4 GB on 225 partitions at 103 to 113 MB/s, on a busy machine, and wrote 12.1 GB for it. Compactions took 3.8 of its 11 s of processor time in a profile, and flushes 1.2.
A copy's first rows went through the memtable. The tables that compactions made of those spanned the keys of the loads behind them, so no load fitted into the lowest level, and each few were merged into the whole store.

| One run each | Written, GB | Compactions and flushes, s in 8 s |
|---|---|---|
| The first 16 MB as batches | 12.5 | 5.0 |
| The first 1 MB | 12.1; 10.4 | 3.7 |
| **A copy is one batch or one load** | 5.1, of which 2.5 are the spool and never reached the disk | 0.15 |

It helps most while partitions arrive in ascending order. A table that spans the gap still sends a load to the top level.

The pace also no longer yields while the tail is under 5 ms, since any copy stretches a lightly loaded node's tail by half. That was not timed by itself. A floor of 2 MB for the windows gave 105 MB/s with pacing, beside 113 without either, and was not kept.

## At the hardware's speed

With the store of runs, the receiver's profile had under a seventh of its time in turning rows into a run. Shipping blocks as they lie would save little, and lose one format for both stores, so it was not built. The limits were waits:

- A window allowed 0.5 ms of queue, less than a busy loop's turn. It now allows a quarter of the tail of the sender's writes, or 1 ms.
- A late timer made up for only 1 ms, so a busy loop fell short of its pace, which then fell to match.
- Each block took a trip to the bulk worker and one to the disk. Now a megabyte shares them.
- The spool wrote each byte a second time. A first attempt that should end within a minute, at the rate measured, keeps none.
- A high tail at the floor, which no copy causes, ended the quick climb. Tails under 8 ms now count as harmless.

They went in together. Three nodes of two cores on one quiet machine and one disk held 4 to 5 GB of 380-byte messages in 225 partitions. A node was wiped under each load, and its first 9 to 19 s of copying count. No call failed; answers were not checked.

| MB/s (write p99 of the median and the worst second, ms) | 54dc39f7 | 7a1f460c's changes |
|---|---|---|
| 2,400 calls/s | 239 (7, 10); 247 (7, 11); 284 (7, 9) | 351 (11, 15); 374 (10, 13); 367 (11, 16) |
| 60,000 calls/s, of a peak of 120,000 to 160,000 | 157 (16, 30); 185 (12, 17); 49 (13, 19) | 199 (19, 111); 166 (13, 41); 170 (16, 74) |

So most of the gain over RocksDB's 110 is the store's, and the rest is paid for in the tail. Only two runs had settled before the wipe, at a p99 of 11 to 12 ms; both then had 13.
`rebuild-a-rack.toml` gave 4.19 ms and 156 s, before the last of these changes.

## At size, with checked answers

`checks/bench/stores/kept copy` wipes one of three nodes under a checked load. Afterwards it kills the other two, and reads every twentieth inbox whole from the rebuilt one. Rates count from the start of its process until all partitions are whole.

| One run each | Copied, GB | MB/s | The median second's p99 before and during, ms | The worst second's |
|---|---|---|---|---|
| da9c46ad, 2,000 writes/s | 13.1 | 412 | 4.2, 10.3 | 26 |
| da9c46ad, 16,084 writes/s | 13.1 | 149 | 18.0, 26.5 | 66 |

The 16,084 were meant as half of the peak. But that peak was taken just after 4.5 GB had been added, and the host was busy for part of these runs. The script now takes the rate as an option and adds 7 GB, but has not been run at that size.

## Limits

- Only a primary measures latency. A node that leads nothing, such as one that was just wiped, is paced by its senders and its windows.
