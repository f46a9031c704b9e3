# Giving the loop less to do

## The problem

The aims were twice the 105,000 to 116,000 writes/s of `many-users.toml`, and 1.3 times the rate with 225 partitions. **The loop's own work gave only a few percent of that**: see [the result](#the-result).

At the peak a loop runs for 62 to 70% of its time and waits for a core for about 20%, so the rate follows it. These are profiles of 4ad75f803 on a busy machine, in % of a node:

| The loop's part | 225 partitions | 7,200 in 48 streams | In 225 streams |
|---|---|---|---|
| Taking requests, and reading ahead for them | 6 | 8 | 9 |
| The workers' outcomes | 3 | 4 | 4 |
| Making entries | 2 | 2 | 3 |
| Commits and answers | 3 | 2 | 3 |
| Handing committed entries to the workers | 2 | 6 | 9 |
| The log, with waking its thread | 5 | 3 | 4 |
| Sockets | 7 | 7 | 5 |
| Peers' messages, batches for the workers, ticks and the rest | 9 | 7 | 9 |
| In all | 37 | 39 | 46 |

No method of ours takes over 1.1% of a node by itself. On a fleet of 18 nodes the loop took a third of a node's samples, and a sixth of its four cores.

## The limit

A bare prototype does a write's whole work on a node in 2.2 to 2.9 µs ([the roofline](cost-of-a-write.md#the-roofline)). Here the loop alone takes 3.5 to 7, of which a quarter is the kernel's.
The first aim leaves two cores 9 µs for a write if they never idle, and 8 if they idle as they do. With streams a node takes 11.4, so the loop would have to lose half to three quarters of its time.

## Method

Runs differ by a fifth, so every node drew the same random switches anew each 0.3 s, and a regression gave each switch's own effect. Each column is one run of 90 s of 4ad75f803, with four clusters side by side on an idle machine of 32 cores and the data on tmpfs.
Figures are the change in the loop's processor time for a write, in %. The standard error is 0.6 to 0.9.

| Switch | 225 partitions | 7,200 alone | 48 streams | 225 streams | |
|---|---|---|---|---|---|
| A partition's stream is found by blocks, and its place by a subtraction | | | -2.7 | -2.2 | Kept |
| No reading of replicas ahead for requests | -1.5 | 1.8 | -0.8 | -0.2 | Kept for loops with under 500 replicas |
| Nor for peers' messages and syncs | 0.6 | 6.3 | -2.2 | -1.8 | The same |
| Nor for appending and committing | -0.5 | 1.2 | -0.6 | -1.2 | The same |
| No reading of a stream's partitions ahead for requests | | | 0.2 | -1.4 | Kept |
| No reading ahead of the workers' outcomes | -1.8 | -2.0 | 0.1 | -0.5 | Kept |
| No reading ahead in the log's batches | -0.9 | -0.9 | 0.6 | 0.3 | Kept |
| A stream's partitions are read ahead from flat lists | | | -0.8 | -0.3 | |
| Entries and their partitions are read ahead across streams, before they are applied | | | 1.1 | 1.4 | |
| Backups hear of commits only every 15 ms | | | -1.4 | -0.4 | |
| A primary's runs wait in pages, as a backup's do | -0.3 | 2.8 | 2.4 | 3.3 | |

So reading ahead on the loop pays only among thousands of lone partitions, which keep it. Where between 225 and 7,200 it begins to pay was not measured, and neither was the memory store.
Reading a stream's partitions ahead for a commit changed nothing in two runs on a busy machine (0.0 and -0.1, with 225 streams). The primary's half of that is gone. `PartitionStates.expect` stays, since it was not measured with fewer and longer entries.

The last row saves the workers more than it costs the loop, 1 to 3% of both. But the rate changed by -2.9 to 1.5%, and the prototype left 14 calls unanswered, probably reads that were held behind a run that joined a page.

## Also tried

| Try | Result |
|---|---|
| A partition logs its next entry only when the last has committed | **7% fewer writes** in two runs on a busy machine, and the loop saved 0.4 and 1.4%. |
| [Reads pass uncommitted writes](early-reads.md) | 5% more writes with 225 partitions. Kept. |
| A longer reach for the allocator's prefetch | Nothing that showed. |
| The parallel collector, to price G1's barriers; the JVM's own traps | 8 and 7% less for a write, in one run. |

The last two rows ran as different nodes of one cluster, where equal nodes differed by 5%.

## Wrong guesses

- That the loop's cost is for each entry. Entries held only two or three writes, but making them longer saved nothing. Probably the loop spends what it saves on shorter turns.
- That the misses on a stream's own objects, a fifth of the loop in 225 streams, could be made to overlap. A better read-ahead was worse than the one that we had, which was no better than none. Fewer streams do help, and the default is now 32 for each loop.
- That a profile shows what a read-ahead costs. It took 2.3% of a node before requests. Without it, the same misses show in the steps behind it.

## The result

4ad75f803 and 22e56cfe1 ran in turn on an idle machine of 32 cores, three clusters side by side, with inboxes of 5, for 15 s after 25 s, and with every answer checked. **The later build has all of that day's changes:** streams by default, the store's, the sockets' and these. The switches above are the only measure of these by themselves, and sum to 4 to 7% of the loop with streams or 225 partitions.

| Thousands of writes/s | 4ad75f803 | 22e56cfe1 | Ratio of the medians | Aim |
|---|---|---|---|---|
| `many-users peak` | 96; 101; 108 | 157; 156; 150 | 1.54 | 2 |
| `many-users few` | 143; 159; 171 | 181; 181; 185 | 1.14 | 1.3 |
| `peak` with `streams=0` | 94; 122; 111 | 116; 112; 111 | 1.01 | No less |

The first and last rows of 4ad75f803 are the same case, so clusters side by side differed by up to a fifth. With 225 partitions the reads' p99 went from 26, 20 and 18 ms to 17, 15 and 15, and the writes' from 27, 21 and 19 to 22, 21 and 20.
With no fault, three of the earlier build's nine runs reconfigured 4 to 762 partitions, and one of the later build's 34. That was not traced.

## What stands in the way

A call to a stream's partition still visits a dozen of that partition's objects on the loop, three times, and each is cold. Each miss is 0.2 to 0.5% of a node, and the largest whole step, handing a stream's sections to the workers, is 6%.
Giving a worker whole entries would remove most of that step. But the loop would then no longer know how far each partition is applied, which reads, copies, checkpoints and takeovers all ask it. That was not built.
