# The shared log

## The problem

A node holds 225 replicas and each takes about 5 writes a second, so only a batch across partitions can share a sync.
The same log must also carry half a million writes a second on two cores, recover within seconds, and say exactly what
it has lost when its disk is damaged.

## Measurements

`checks/bench/log/run`: the log alone, 225 partitions, 200-byte commands, 2,048 entries in flight, ext4 on a virtual disk. The
32-core machine was shared with other builds (load average about 15). Two runs; the second had a profiler on.

| | Run 1 | Run 2 |
|---|---|---|
| 4 KB and fdatasync, growing file: p50 / p99 | 0.41 / 0.83 ms | 0.30 / 1.49 ms |
| The same into a file filled with zeros | 0.16 / 0.35 ms | 0.22 / 1.34 ms |
| Entries a second | 1,064,000 | 962,000 |
| Loop time for each, the driver included | 481 ns | 551 ns |
| Age of the oldest unsynced entry: p99 / longest | 4.6 / 21 ms | 5.9 / 32 ms |
| Largest size while checkpoints are answered | 313 MB | 309 MB |
| Recovery from the page cache | 768 MB in 1.07 s | 785 MB in 1.75 s |
| Reading one partition back (14,400 entries among 3.2 million) | 0.06 s | 0.07 s |
| Reading all 225 back at once | 1.30 s | 1.45 s |

In the profile, encoding and checksums took 56% of the samples, and the driver about 35%. So the log's own share is a
little over 0.3 us an entry. Recovery from a cold disk was not measured: it reads every segment, so at 200 MB/s it
takes 1.5 s at the usual size and 5 s at the limit.

## Choices

Only the first was measured both ways. The rest were decided by reasoning, and checked by the tests.

**Files are filled with zeros or recycled.** A sync that lengthens a file also commits the file system's journal, which
cost 1.4 to 2.6 times as much above. Segments start at 64 KB and double, because thousands of nearly idle nodes share
a machine. If the next segment is late, the current one grows, so writers never wait for it.

**A batch stores states, not operations.** Entries wait in their partition, and the batch takes whatever differs from
the disk. A failed batch then needs no buffer kept: it is encoded again into a new segment. Entries come out grouped by
partition, so the index needs 16 bytes for each group and no object.

**The shape of a log is kept apart from the place of its entries.** Manifests and shape records say which (index, term)
positions a partition should have. Any stored entry with that index and term will do, since a position never has two
values. This one rule covers entries carried forward, files that outlive their deletion, missing segments and damage:
recovery lays what it found over what should be there, and a hole beyond the checkpoint flags that partition. Replaying
operations in order would have needed a special case for each.

**Recovery reads everything.** A stored index for each segment would make it lazy, but needs the full scan as well, for
when the index is damaged. One path is fast enough at the sizes above.

**A torn tail is the last batch, and nothing else.** Only one batch is written at a time, so a bad batch before a good
one was synced. Each batch lists the partitions of the one before it, which traces a loss. The last batch cannot be
judged, so an idle log writes an empty one after 100 ms.

**An untraced loss gives the disk a new id.** A flag would have to stay set until a manager had stored it, across any
number of crashes. A new id needs no clearing.

**The last batch is written again at boot, not synced again.** After a failed fsync Linux marks the pages clean, so a
restarted process can read a batch that a second sync will never write.

**Checkpoints are asked for by cost.** A memory checkpoint rewrites the whole partition. The log asks for one only when
the partition has logged twice as many bytes as it would write, until the log nears its limit. A partition with few live
entries has them carried forward instead, within a quarter of the replay size for all of them together.

**Reads sweep.** Waiting requests are served in rounds over a 4 MB window that starts at the oldest data wanted, so
readers fall into step. The table shows the effect: 225 partitions take 21 times as long as one, not 225 times.

## Wrong guesses

- The first trimmer carried a partition that cannot checkpoint only if all live data was under half of the log. But
  the other partitions are asked for checkpoints only when they pin the oldest segment, which the stuck one never let
  them do. A scenario test grew a 2 MB log to 10.7 MB. It now counts only the partitions in that segment.
- `stalledNanos` returned 0 for a change made in the same instant, which the model test (seed 2170) read as "all
  durable". It is now at least 1 while anything waits.
