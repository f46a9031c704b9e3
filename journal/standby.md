# A standby cluster

**Problem.** A second region meant a cold restore, which lost 374 of 8,020 acknowledged writes. A live cluster could not get more partitions.

## Who carries the entries

| Option | Verdict |
|---|---|
| A process between the clusters, like the archive | One machine's link and cores for the whole fleet, and one more thing to keep alive. It could have kept messages consistent, by holding back a delivery until it has its sending write. |
| The source's primaries push | The source would hold state for the standby, and pay for its failovers. |
| **The standby's primaries pull** | Chosen. It grows with the standby, and a new primary goes on from a row. Each child of a divided partition reads all of its parent's log, so k times the partitions send k times the bytes. |

A primary learns that it has such work from the mode that its state already reported for restores. A cluster without a standby has no new hook on its write path, and no read at the start of a term.

## What is logged

| Option | Verdict |
|---|---|
| Each source entry as an entry of its own | No new way to apply, but the position would have to be stored with each, and a divided partition would log foreign writes. |
| The source's bytes as the command, with an effect that quotes them | No copying, but the largest write would outgrow a frame. |
| **One step for each poll, with the ids in its command and the changes in its effect** | Chosen. The changes are cut out of the command before it is logged, so nothing is stored twice. |

The parent's outbox waits unchanged in a group of its own, and is divided at the promotion. A settlement names only a parcel's first stamp, which does not say into which parcels it would have been cut.

## The switch

Close the source, wait for the standby, make the closing final, open the standby. The first plan sent clients away with the closing, which saves a round trip. But a standby that failed in that moment would have left them with no cluster, and the source could not have taken them back.
Each step names the partition's attempt, so a delayed closing cannot follow its own reopening.

## Falling behind

Streaming a copy straight into the partition needs no file. But after a long cut many partitions copy in turn, and losing the source then would always leave some with half their rows. So the copy goes to disk first. Half a partition now takes the loss of the source and of the standby's primary together.

## What the exploration found

`TwoRegionsTest` runs two clusters 80 ms apart, with kills, power losses, pauses, cuts of up to 10 s against logs that last about 3 s, and an operator who is killed.

A settlement that came while a transition was pending was refused, and its sender never tried again. The parcel stayed in the outbox until the next term (2 of 24 forced seeds). Before, only a restore had closed a partition, and nothing was settled during one. The sender now queues a refused settlement again.

## Messages in a forced switch

Each partition is cut at its own point, so the standby can have a settlement and lack its delivery. At first that was only stated. Now each step puts the parcels that it removes into one row, kept for a minute, and a forced promotion sends them again. The targets' marks drop the repeats.
Merely deferring the removals would write less, but a planned switch would then have to remove a minute's parcels one by one while callers wait.

The first version lost them all the same: the sender took the promotion's parcels from the log in the order written, so an unsettled one went first and raised the mark over the older ones. It now reads them from the store, as after a restore.

A delivery whose sending write is lost cannot be mended without a common cut, and `promote` says so.

## Figures

Busy machine, one run each, `checks/bench/standby`: three nodes of two cores in each region, 225 partitions, the memory store, and relays that add 80 ms.

| Run | Lag p50 | Lag p99 | Longest write |
|---|---|---|---|
| 20,000 writes/s, then a switch to 450 partitions | 268 ms | 301 ms | 1,780 ms |
| Closed loop, 194,000 writes/s, no switch | 276 ms | 523 ms | 597 ms |

In the second, 6 of 451 Java samples of a source's node were in the code that serves readers. That leaves out the kernel and the collector.

Later, on a quiet machine at 100,000 writes/s, three switches to twice the partitions cost 1,256, 1,300 and 1,148 ms, and the lag's p99 was 283, 291 and 289 ms.

## The cost to the source

Peaks in thousands of writes/s, alone and followed in turn.

| The standby's files | Alone | Followed | Cost |
|---|---|---|---|
| On the source's disk (757b2252) | 383, 203, 233 | 225, 180, 221 | 41% in the only quiet round |
| In memory (460212fb) | 307, 406, 395 | 273, 342, 340 | 11, 16 and 14% |

The first row measured the shared disk, so the benchmark now keeps the standby off it. The first run of the second row had a busy host, which flatters its 11%.

Serving readers has about 3% of a source node's samples, and the whole collector 2%. Of the 3, 1.4 is the search for each run in `EntryCache`, whose runs have left the processor's cache by then. A walk along the ring would save that, and was not tried.
The rest is not explained. The standby and the relays share the machine's caches and memory with the source, which two real regions would not.
